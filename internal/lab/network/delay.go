package network

import (
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// etherTypeAt is where an Ethernet frame says what it carries.
const etherTypeAt = 12

// A delayLine is spliced into a node's link the first time that the node is delayed. It stays there afterwards, because
// taking it out would lose the frames that are on their way.
//
//	node ── port ── line's bridge ── TAP ~ delay ~ TAP ── segment's bridge
type delayLine struct {
	bridge       end
	inner, outer device
	// roundTrip is the sum of the delays that are in place, as a time.Duration.
	roundTrip atomic.Int64
}

func (n *shaped) Delay(node string, roundTrip time.Duration) (func() error, error) {
	return n.change(node, func(p *port) (err error) {
		if p.line == nil {
			err = p.spliceLine()
		}
		p.line.roundTrip.Add(int64(roundTrip))
		return err
	}, func(p *port) error {
		p.line.roundTrip.Add(-int64(roundTrip))
		return nil
	})
}

// spliceLine sets p.line even if it fails, so that closing the network closes whatever was made.
func (p *port) spliceLine() (err error) {
	router, name, line := p.onBridge.ns, p.onBridge.Attrs().Name, new(delayLine)
	p.line = line
	if line.bridge, err = router.bridge(name + "b"); err != nil {
		return err
	}
	if line.inner, err = router.device(name+"i", unix.IFF_TAP); err != nil {
		return err
	}
	if line.outer, err = router.device(name+"o", unix.IFF_TAP); err != nil {
		return err
	}
	err = errors.Join(router.LinkSetMaster(line.inner, line.bridge), router.LinkSetMaster(line.outer, p.bridge))
	if err != nil {
		return err
	}
	go line.carry(line.inner, line.outer)
	go line.carry(line.outer, line.inner)
	p.bridge = line.bridge
	return p.connect()
}

// carry holds frames back for half the round trip. ARP passes at once: the kernel gives up on a neighbour after three
// seconds and drops what was waiting for it, and a real slow link lies beyond the first router.
func (l *delayLine) carry(from, to device) {
	from.forward(to, func(frame []byte) (time.Duration, bool) {
		if binary.BigEndian.Uint16(frame[etherTypeAt:]) == unix.ETH_P_ARP {
			to.file.Write(frame)
			return 0, false
		}
		return time.Duration(l.roundTrip.Load()) / 2, true
	})
}

func (l *delayLine) close() {
	l.inner.file.Close()
	l.outer.file.Close()
}
