package network

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxInFlight is packets on the way, in one direction. 10 Gbit/s for 40 ms is 5,600.
const maxInFlight = 8192

// A tunnel is a router's end of the link to another region. What the router sends passes the end's queue first, and
// is then carried across by this process.
type tunnel struct {
	end
	file *os.File
	mbit float64
	// cuts counts the partitions that lose what is sent here.
	cuts atomic.Int32
}

func (ns *namespace) tunnel(name string, mbit float64) (*tunnel, error) {
	t := &tunnel{mbit: mbit}
	err := ns.do(func() error {
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		request, _ := unix.NewIfreq(name)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
			unix.Close(fd)
			return err
		}
		t.file = os.NewFile(uintptr(fd), name)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("making a TUN device: %w", err)
	}
	if t.end, err = ns.end(name); err != nil {
		return nil, err
	}
	if err := ns.LinkSetMTU(t, mtu); err != nil {
		return nil, err
	}
	// Packets must wait, not drop, while this process is short of a core.
	return t, ns.LinkSetTxQLen(t, maxInFlight)
}

type packet struct {
	due  time.Time
	size int
	data [mtu]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// carry delivers what is sent into t at the other end, until t is closed.
func (t *tunnel) carry(to *tunnel, delay time.Duration, lossPercent float64, rng *rand.Rand) {
	flight := make(chan *packet, maxInFlight)
	defer close(flight)
	go func() {
		for p := range flight {
			time.Sleep(time.Until(p.due))
			// A packet that the router refuses is a lost packet.
			to.file.Write(p.data[:p.size])
			packets.Put(p)
		}
	}()
	for {
		p := packets.Get().(*packet)
		var err error
		if p.size, err = t.file.Read(p.data[:]); err != nil {
			return
		}
		if t.cuts.Load() > 0 || lossPercent > 0 && rng.Float64()*100 < lossPercent {
			packets.Put(p)
			continue
		}
		p.due = time.Now().Add(delay)
		flight <- p
	}
}
