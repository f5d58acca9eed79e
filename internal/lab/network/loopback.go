package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// ErrUnshaped is the answer to what loopback cannot do.
var ErrUnshaped = errors.New("this needs network namespaces, and the run is on plain loopback: run the lab as root")

// Each lab takes a block of ports below the range that the kernel hands out.
const (
	firstPort     = 20_000
	portsPerBlock = 128
	portBlocks    = 96
)

type loopback struct {
	// claim holds the block's first port on 127.0.0.1, which tells other labs to take another.
	claim    net.Listener
	first    uint16
	attached atomic.Uint32
}

// Loopback returns a network with no limits and no delays, in which each node has a 127.x address of its own.
func Loopback() (Network, error) {
	for _, block := range rand.Perm(portBlocks) {
		first := uint16(firstPort + block*portsPerBlock)
		if claim, err := net.Listen("tcp4", fmt.Sprintf("127.0.0.1:%d", first)); err == nil {
			return &loopback{claim: claim, first: first}, nil
		}
	}
	return nil, fmt.Errorf("none of the %d blocks of ports from %d is free", portBlocks, firstPort)
}

func (l *loopback) Attach(scenario.Node) (Endpoint, error) {
	n := l.attached.Add(1)
	ip := netip.AddrFrom4([4]byte{127, 70, byte(n / 250), byte(n%250 + 1)})
	return Endpoint{IP: ip, Loopback: ip}, nil
}

func (l *loopback) Port(i int) uint16      { return l.first + 1 + uint16(i) }
func (l *loopback) Shaped() bool           { return false }
func (l *loopback) SetSpeed(float64) error { return nil }
func (l *loopback) Close()                 { l.claim.Close() }

func (l *loopback) Slow(string, float64) (func() error, error)        { return nil, ErrUnshaped }
func (l *loopback) Delay(string, time.Duration) (func() error, error) { return nil, ErrUnshaped }
func (l *loopback) Isolate(string) (func() error, error)              { return nil, ErrUnshaped }
func (l *loopback) Partition([][]string, bool) (func() error, error)  { return nil, ErrUnshaped }
func (l *loopback) Traffic() (Traffic, error)                         { return Traffic{}, ErrUnshaped }
