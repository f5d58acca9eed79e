package play

import (
	"context"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	hostsPage = 1000
	meterPoll = 20 * time.Millisecond
	listPoll  = 200 * time.Millisecond
)

// A meter measures one step's traffic and CPU time, until the last reachable host holds the step's build. It stops sooner if
// the next step starts.
type meter struct {
	*step
	ctx    context.Context
	cancel context.CancelFunc
	done   chan struct{}

	// hosts are those that the service had when the step began.
	hosts     []scenario.Node
	traffic   network.Traffic
	cpu       result.CPUTimes
	allStaged time.Duration
	stopped   time.Duration
}

func newMeter(ctx context.Context, st *step) *meter {
	m := &meter{step: st, done: make(chan struct{}), cpu: st.CPUTimes()}
	m.ctx, m.cancel = context.WithCancel(ctx)
	for _, n := range st.service.CountedHosts() {
		m.hosts = append(m.hosts, n.Node)
	}
	m.traffic = m.readTraffic()
	return m
}

func (m *meter) readTraffic() network.Traffic {
	traffic, err := m.Network.Traffic()
	if err != nil && m.Network.Shaped() {
		m.abort(err)
	}
	return traffic
}

func (m *meter) run() {
	defer close(m.done)
	before, ended := m.traffic, func() bool { return m.ended() > 0 }
	if m.spec.Rollback != nil {
		testbed.Await(m.ctx, ended)
		m.traffic = m.readTraffic().Since(before)
	}
	// A host that was cut off, and is back before the ending, is reachable after all.
	for again := m.spec.Ship != nil; again; {
		var holders []string
		m.allStaged, holders = m.awaitAllStaged()
		m.traffic = m.readTraffic().Since(before)
		again = false
		for holders != nil && !again && !ended() && wait.Sleep(m.ctx, meterPoll) {
			again = len(m.reachable()) > len(holders)
		}
	}
	m.cpu = m.CPUTimes().Since(m.cpu)
}

// stop gives the meter the time grace to finish by itself, and then ends it.
func (m *meter) stop(grace time.Duration) {
	if m == nil || m.stopped > 0 {
		return
	}
	defer time.AfterFunc(grace, m.cancel).Stop()
	<-m.done
	m.cancel()
	m.stopped = clock.Boot()
}

func (m *meter) holdings() []testbed.Holding {
	if builds := m.builds(); len(builds) > 0 {
		return m.service.Holdings(builds[0], m.began())
	}
	return nil
}

func (m *meter) reachable() (hosts []string) {
	for _, n := range m.service.CountedHosts() {
		if !m.Faults.CutOff(n.Node) {
			hosts = append(hosts, n.Name)
		}
	}
	return hosts
}

// awaitAllStaged returns when every reachable host held the build, and which those were; or nothing, if the meter was
// stopped first.
func (m *meter) awaitAllStaged() (at time.Duration, hosts []string) {
	for since, more := m.allStaged, true; more; {
		// Look once more after the meter is stopped, so that a count that arrived just before is included.
		more = wait.Sleep(m.ctx, meterPoll)
		hosts = m.reachable()
		holdings := m.holdings()
		i := slices.IndexFunc(holdings, func(h testbed.Holding) bool { return h.Hosts >= max(len(hosts), 1) })
		if i < 0 {
			continue
		}
		if len(hosts) == len(m.service.CountedHosts()) {
			return holdings[i].At, hosts
		}
		// The count may include a host that has since been cut off, in the place of one that is still fetching.
		asked := clock.Boot()
		if m.allHold(hosts) {
			return max(since, holdings[i].At), hosts
		}
		since = asked + listPoll
		wait.Sleep(m.ctx, listPoll)
	}
	return 0, nil
}

func (m *meter) allHold(hosts []string) bool {
	leader, err := m.Leader(m.ctx)
	if err != nil {
		return false
	}
	holds := map[string]bool{}
	for after := uint32(0); ; {
		page, err := leader.Local.ListHosts(m.ctx,
			&api.ListHostsRequest{Service: m.service.Name, AfterNumber: after, Limit: hostsPage})
		if err != nil {
			return false
		}
		for _, h := range page.Hosts {
			after = h.Node.Number
			holds[h.Node.Name] = slices.ContainsFunc(h.Services, func(s *api.HostService) bool {
				return slices.Contains(s.HeldBuilds, m.builds()[0])
			})
		}
		if len(page.Hosts) == 0 || len(holds) >= int(page.Total) {
			return !slices.ContainsFunc(hosts, func(name string) bool { return !holds[name] })
		}
	}
}

func (m *meter) figures(sizeBytes int64) *result.Transfer {
	t := &result.Transfer{SizeBytes: sizeBytes}
	var finished []time.Duration
	for _, h := range m.holdings() {
		for h.At <= m.stopped && len(finished) < h.Hosts {
			finished = append(finished, h.At-m.began())
		}
	}
	if m.Network.Shaped() {
		t.SetTraffic(m.traffic, &m.Scenario.Fleet, m.hosts)
	}
	if m.spec.Rollback != nil || m.outcome() == scenario.Refused {
		return t
	}
	// A host that joins adds to the count of holders, so it must add to the count of hosts.
	t.SetFinished(finished, max(len(m.hosts), len(finished)))
	t.SetCPU(m.cpu.Total(), len(finished))
	if m.allStaged > 0 {
		t.AllStaged = result.Seconds(m.allStaged - m.began())
	}
	return t
}

// work says what the step gave the nodes to do.
func (st *step) work(sizeBytes int64, builds int, deliveries float64) result.Work {
	plain := func(nodes []*testbed.Node) (all []scenario.Node) {
		for _, n := range nodes {
			all = append(all, n.Node)
		}
		return all
	}
	return result.Work{
		SizeBytes: sizeBytes, Builds: float64(builds), Deliveries: deliveries,
		Hosts: plain(st.service.CountedHosts()), Stores: plain(st.Nodes(scenario.Store)), Builders: plain(st.Nodes(scenario.Builder)),
	}
}
