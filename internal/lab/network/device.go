package network

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxInFlight is packets on the way, in one direction. 10 Gbit/s for 40 ms is 5,600.
const maxInFlight = 8192

// A device is an interface whose packets this process reads and writes: IP packets for TUN, Ethernet frames for TAP.
type device struct {
	end
	file *os.File
}

// device makes one of the kind unix.IFF_TUN or unix.IFF_TAP.
func (ns *namespace) device(name string, kind uint16) (d device, err error) {
	err = ns.do(func() error {
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		request, _ := unix.NewIfreq(name)
		request.SetUint16(kind | unix.IFF_NO_PI)
		if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
			unix.Close(fd)
			return err
		}
		d.file = os.NewFile(uintptr(fd), name)
		return nil
	})
	if err != nil {
		return d, fmt.Errorf("making a TUN or TAP device: %w", err)
	}
	if d.end, err = ns.end(name); err != nil {
		return d, err
	}
	if err := ns.LinkSetMTU(d, mtu); err != nil {
		return d, err
	}
	// Packets must wait, not drop, while this process is short of a core.
	return d, ns.LinkSetTxQLen(d, maxInFlight)
}

type packet struct {
	due  time.Time
	size int
	data [maxFrame]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

// forward passes what is sent into d on to another device, in order, until d is closed. For each packet, route says
// how long it is held back and whether it is passed on at all.
func (d device) forward(to device, route func(data []byte) (delay time.Duration, pass bool)) {
	flight := make(chan *packet, maxInFlight)
	defer close(flight)
	go func() {
		for p := range flight {
			time.Sleep(time.Until(p.due))
			// A packet that the kernel refuses is a lost packet.
			to.file.Write(p.data[:p.size])
			packets.Put(p)
		}
	}()
	for {
		p := packets.Get().(*packet)
		var err error
		if p.size, err = d.file.Read(p.data[:]); err != nil {
			return
		}
		delay, pass := route(p.data[:p.size])
		if !pass {
			packets.Put(p)
			continue
		}
		p.due = time.Now().Add(delay)
		flight <- p
	}
}
