package network

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A tunnel is a router's end of the link to another region. What the router sends passes the end's queue first, and
// is then carried across by this process.
type tunnel struct {
	device
	mbit float64
	// cuts counts the partitions that lose what is sent here.
	cuts atomic.Int32
}

func (ns *namespace) tunnel(name string, mbit float64) (*tunnel, error) {
	d, err := ns.device(name, unix.IFF_TUN)
	return &tunnel{device: d, mbit: mbit}, err
}

// carry delivers what is sent into t at the other end, until t is closed.
func (t *tunnel) carry(to *tunnel, delay time.Duration, lossPercent float64, rng *rand.Rand) {
	t.forward(to.device, func([]byte) (time.Duration, bool) {
		lost := t.cuts.Load() > 0 || lossPercent > 0 && rng.Float64()*100 < lossPercent
		return delay, !lost
	})
}
