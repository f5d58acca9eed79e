package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

// hashRate is the bytes a second that a machine cuts or verifies: four cores, each as measured in journal/deltas.md.
const hashRate = 4 * 1300e6

// A host is an agent, which drives reconcile.Machines as internal/host/agent does, and the supervisors that outlive it.
type host struct {
	*process
	node *api.Node
	site *site
	// programs is the process of the supervisors and all that they run.
	programs    *process
	supervisors map[string]*supervisor
	saved       map[string]*api.HostMemory
	diskRate    float64 // MB a second, or zero for no limit

	parts   []*part
	link    *hostLink
	sure    bool // that the link works, until the next fault
	reports uint64
}

// A part is the agent's work for one service.
type part struct {
	*reconcile.Machine
	host    *host
	service string
	wakeAt  time.Duration
	wants   []*api.Stage
	keeps   []string
	report  *api.ServiceReport
}

func newHost(p *process) *host {
	w := p.w
	h := &host{
		process: p, node: w.state.Node(p.Name), site: w.site(p), programs: w.newProcess(p.Node),
		supervisors: map[string]*supervisor{}, saved: map[string]*api.HostMemory{}, diskRate: w.Fleet.DiskMBPerS,
	}
	h.programs.bytes = nil
	h.programs.start = func() {
		for _, svc := range w.services {
			if svc.Includes(p.Node) {
				h.supervisors[svc.Name] = &supervisor{process: h.programs, host: h, service: svc.Name}
			}
		}
	}
	h.programs.start()
	for _, svc := range w.services {
		if svc.Includes(p.Node) {
			svc.hosts = append(svc.hosts, h)
		}
	}
	p.start = h.startAgent
	p.gained = func(b *build) {
		b.gains[p.Region].add(p.now())
		for _, part := range h.parts {
			part.later(0, func() {})
		}
	}
	return h
}

func (h *host) startAgent() {
	h.parts = nil
	for _, svc := range h.w.services {
		k := h.supervisors[svc.Name]
		if k == nil {
			continue
		}
		var goal *api.Goal
		if memory := h.saved[svc.Name]; memory != nil {
			goal = &api.Goal{}
			must(open(memory.Goal, goal))
		}
		k.part, k.done = &part{host: h, service: svc.Name}, 0
		k.part.Machine = reconcile.New(h.now(), reconcile.Config{
			Host: h.node, ProofKey: fleet.ProofKey(fleetSecret, h.node), Nonce: h.nonce,
			Holding: func(build string) reconcile.Holding { return reconcile.Holding{Whole: h.bytes.Holds(build)} },
		}, h.saved[svc.Name], goal)
		k.part.Searched(true) // The simulator gives a host a working relay whenever there is one.
		h.parts = append(h.parts, k.part)
		k.announce()
	}
	h.after(time.Duration(h.site.random.Int64N(int64(fleet.ReportEvery))), func() {
		h.while(fleet.ReportEvery, func() bool { h.report(); return true })
	})
}

func (h *host) nonce() []byte {
	nonce := make([]byte, fleet.NonceBytes)
	entropy{h.site.random}.Read(nonce)
	return nonce
}

func (h *host) reconnected() {
	for _, p := range h.parts {
		p.do(p.Reconnected)
	}
	h.report()
}

func (h *host) say(m *api.HostToRelay) {
	if h.link != nil && h.link.down.life == h.life {
		h.link.say(m)
	}
}

func (h *host) report() {
	h.reports++
	report := &api.Report{Number: h.reports}
	for _, p := range h.parts {
		if p.report != nil {
			report.Services = append(report.Services, p.report)
		}
	}
	h.say(&api.HostToRelay{Report: report})
}

func (h *host) hear(m *api.RelayToHost) {
	for _, place := range m.Neighbourhoods {
		h.bytes.SetNeighbourhood(place)
	}
	for _, p := range h.parts {
		for _, signed := range m.Goals {
			if goal := h.w.goal(signed); goal.Service == p.service {
				p.do(func() { p.Goal(signed, goal) })
			}
		}
		if m.Permit != nil {
			grant := &api.Grant{}
			must(open(m.Permit.Grant, grant))
			p.do(func() { p.Granted(m.Permit, grant) })
		}
		if m.Challenge.GetService() == p.service {
			p.do(func() { p.Challenge(m.Challenge) })
		}
	}
}

func (w *world) goal(signed *api.Signed) *api.Goal {
	known, ok := w.goals.Load(signed)
	if !ok {
		goal := &api.Goal{}
		must(open(signed, goal))
		known, _ = w.goals.LoadOrStore(signed, goal)
	}
	return known.(*api.Goal)
}

func (p *part) later(d time.Duration, event func()) { p.host.after(d, func() { p.do(event) }) }

// do lets something happen, and then lets the machine decide.
func (p *part) do(event func()) {
	h := p.host
	event()
	actions, wake := p.Step(h.now())
	for _, action := range actions {
		p.carryOut(action)
	}
	if wake != 0 && (p.wakeAt <= h.now() || wake < p.wakeAt) {
		p.wakeAt = wake
		p.later(wake-h.now(), func() {})
	}
	p.tendBuilds()
	if report := p.Report(); !proto.Equal(report, p.report) {
		p.report = report
		h.report()
	}
}

func (p *part) carryOut(action reconcile.Action) {
	h := p.host
	switch {
	case action.Save != nil:
		p.later(syncTime, func() {
			h.saved[p.service] = action.Save
			p.Saved(h.now(), nil)
		})
	case action.Verify != "":
		p.later(readTime(h.w.builds[action.Verify].size, h.diskRate), func() { p.Verified(h.now(), action.Verify, nil) })
	case action.Recheck != "":
		p.later(0, func() { p.Rechecked(action.Recheck, true) })
	case action.Order != nil:
		h.supervisors[p.service].take(p, action.Order)
	case action.Ask != nil:
		h.say(&api.HostToRelay{Ask: action.Ask})
	case action.Proof != nil:
		h.say(&api.HostToRelay{Proof: action.Proof})
	}
}

// readTime is how long it takes to read and hash so many bytes. Nothing is assumed to be in memory.
func readTime(bytes int64, diskMBPerS float64) time.Duration {
	rate := hashRate
	if diskMBPerS > 0 {
		rate = min(rate, diskMBPerS*1e6)
	}
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (p *part) tendBuilds() {
	h := p.host
	same := func(a, b *api.Stage) bool { return a.Build == b.Build && a.Base == b.Base }
	if wants := p.Wants(); !slices.EqualFunc(wants, p.wants, same) {
		p.wants = wants
		h.bytes.WantStages(p.service, wants)
	}
	// A first build is put on the disk before any goal names it.
	if keeps, ok := p.Keeps(); ok && len(keeps) > 0 && !slices.Equal(keeps, p.keeps) {
		p.keeps = keeps
		h.bytes.Keep(func(b *swarmsim.Build) bool {
			return h.w.builds[b.ID].service != p.service || slices.Contains(keeps, b.ID)
		})
	}
}
