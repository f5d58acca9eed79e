package supervisor

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// claims is the service's entry in the host's table of ports, which keeps other services' programs from binding them. Where the
// host has no such table its methods do nothing, and only the checks in port.go are left.
type claims struct {
	mu      sync.Mutex
	table   *portguard.Table
	service string
	fixed   []int // the ports that the settings of the latest programs name
	drawn   []int // the ports that have been drawn for programs that have not ended
}

// claimFixedPorts claims the ports that the settings of the programs name. They stay claimed while no program runs.
func (s *supervisor) claimFixedPorts() error {
	s.claiming.Lock()
	defer s.claiming.Unlock()
	s.mu.Lock()
	live := slices.DeleteFunc(slices.Clone(s.programs), func(p *program) bool { return p.status.Phase == api.Program_PHASE_ENDED })
	s.mu.Unlock()
	if len(live) == 0 {
		return nil
	}
	return s.claims.claimFixed(live[len(live)-1], live)
}

// claimFixed claims the fixed ports of the newest program, and of some others.
func (c *claims) claimFixed(p *program, others []*program) (err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if dir := p.order.GetPortsDir(); c.table == nil && dir != "" {
		if c.table, err = portguard.Open(dir); err != nil {
			return err
		}
	} else if c.table != nil {
		err = c.table.Reopen()
	}
	c.service, c.fixed = p.order.GetEnv()["FLEETWAVE_SERVICE"], p.fixedPorts()
	for _, other := range others {
		c.fixed = append(c.fixed, other.fixedPorts()...)
	}
	slices.Sort(c.fixed)
	c.fixed = slices.Compact(c.fixed)
	return errors.Join(err, c.publish())
}

func (c *claims) add(port int) { c.change(func() { c.drawn = append(c.drawn, port) }) }

func (c *claims) remove(port int) {
	c.change(func() { c.drawn = slices.DeleteFunc(c.drawn, func(drawn int) bool { return drawn == port }) })
}

// giveUp is for a service that leaves the host.
func (c *claims) giveUp() { c.change(func() { c.fixed, c.drawn = nil, nil }) }

func (c *claims) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
	_ = c.publish() // claimFixed has reported what is wrong with the table.
}

func (c *claims) publish() error {
	if c.table == nil {
		return nil
	}
	return c.table.Claim(c.service, c.fixed, c.drawn)
}

// filterFor returns the filter that keeps a program to its own ports and those that nobody has claimed. It may be nil. A program that
// runs as root gets none, since it could remove it.
func (c *claims) filterFor(p *program) (portguard.Filter, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.order.GetPortsDir() == "" || p.template.uid() == 0 {
		return nil, nil
	}
	if c.table == nil {
		return nil, errors.New("the host's table of ports cannot be opened")
	}
	own := p.fixedPorts()
	for _, port := range p.ports() {
		own = append(own, port.number)
	}
	return c.table.Filter(c.service, own)
}

// applyFilter does nothing without a filter.
func applyFilter(filter portguard.Filter, pid int) error {
	if filter == nil {
		return nil
	}
	cgroup := contain.CgroupV2Of(pid)
	if cgroup == "" {
		return errors.New("keeping it from other services' ports: it has no cgroup of version 2")
	}
	if err := filter.Attach(cgroup); err != nil {
		return fmt.Errorf("keeping it from other services' ports: %w", err)
	}
	return nil
}

// fixedPorts returns the ports that the program's settings name, in order.
func (p *program) fixedPorts() []int {
	ports := portguard.PortsOf(append(slices.Collect(maps.Values(p.order.GetPortListens())), p.order.GetListen())...)
	ports = append(ports, int(p.run.GetPort()))
	for _, named := range p.run.GetPorts() {
		ports = append(ports, int(named.GetPort()))
	}
	slices.Sort(ports)
	return slices.DeleteFunc(ports, func(port int) bool { return port == 0 })
}
