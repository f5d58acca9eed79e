package consensus

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// simNet is a network in virtual time. As with TCP, what is sent into a cut is not lost but late: it arrives when the
// cut heals, unless either end has given up.
type simNet struct {
	mu      sync.Mutex
	oneWay  func(from, to string) time.Duration
	cuts    map[route]bool
	changed chan struct{}
}

// A route with no protocol stands for all.
type route struct{ from, to, protocol string }

func (n *simNet) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	close(n.changed)
	n.changed = make(chan struct{})
}

func (n *simNet) delay(r route) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.oneWay(r.from, r.to)
}

// open waits until the route is not cut.
func (n *simNet) open(ctx context.Context, r route) bool {
	for {
		n.mu.Lock()
		cut, changed := n.cuts[r] || n.cuts[route{r.from, r.to, ""}], n.changed
		n.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

type simConn struct {
	ctx     context.Context
	close   context.CancelFunc
	net     *simNet
	route   route
	power   context.Context // once this ends, nothing more leaves: not even word that the connection is closed
	in, out chan packet
}

type packet struct {
	body []byte
	due  time.Time
}

func (n *simNet) connect(r route, fromPower, toPower context.Context) (caller, callee *simConn) {
	end := func(r route, power context.Context) *simConn {
		c := &simConn{net: n, route: r, power: power, in: make(chan packet), out: make(chan packet, 1024)}
		c.ctx, c.close = context.WithCancel(context.Background())
		return c
	}
	caller, callee = end(r, fromPower), end(route{r.to, r.from, r.protocol}, toPower)
	go caller.carry(callee)
	go callee.carry(caller)
	return caller, callee
}

func (c *simConn) carry(to *simConn) {
	for {
		var p packet
		select {
		case p = <-c.out:
		case <-c.ctx.Done():
			select {
			case p = <-c.out:
			default:
				if c.power.Err() == nil && wait.Sleep(to.ctx, c.net.delay(c.route)) && c.net.open(to.ctx, c.route) {
					to.close()
				}
				return
			}
		}
		if early := time.Until(p.due); early > 0 && !wait.Sleep(to.ctx, early) || !c.net.open(to.ctx, c.route) {
			return
		}
		select {
		case to.in <- p:
		case <-to.ctx.Done():
		}
	}
}

func (c *simConn) Send(m proto.Message) error {
	if c.ctx.Err() != nil || c.power.Err() != nil {
		return io.ErrClosedPipe
	}
	select {
	case c.out <- packet{must(proto.Marshal(m)), time.Now().Add(c.net.delay(c.route))}:
		return nil
	case <-c.ctx.Done():
		return io.ErrClosedPipe
	}
}

func (c *simConn) Receive(m proto.Message, maxBytes int) error {
	select {
	case p := <-c.in:
		if len(p.body) > maxBytes {
			return errors.New("too large")
		}
		return proto.Unmarshal(p.body, m)
	case <-c.ctx.Done():
		return io.EOF
	}
}

func (c *simConn) Close() error { c.close(); return nil }
