package aggregate

import (
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// Machines that were copied from an enrolled host share its identity, and so its preferred relay, where they keep replacing each
// other's connection. An agent that restarts never comes back as its earlier run. So a run that is heard again, well after a later
// one began, shows that two are alive.
const (
	// lateReport is how long a dead agent's last connection may take to deliver its report.
	lateReport = 10 * time.Second
	// cloneMemory outlasts the time for which a displaced agent stays away from its preferred relay.
	cloneMemory = 10 * time.Minute
	// maxRuns bounds what is remembered of one host.
	maxRuns = 16
)

// A run is one agent process.
type run struct {
	id         uint64
	machine    string
	firstHeard time.Duration
}

// runs is what a relay remembers of the agents that have used one host's identity, across their connections.
type runs struct {
	node  *api.Node
	heard []run // oldest first

	// finding is what the leader is being told, or nil. It lapses cloneMemory after foundAt.
	finding *api.ServiceReport
	foundAt time.Duration
}

// noteRun takes the first report of a connection.
func (r *Relay) noteRun(now time.Duration, h *Host, report *api.Report) {
	if report.Run == 0 {
		return
	}
	known := r.runs[h.node.Number]
	if known == nil {
		known = &runs{node: h.node}
		r.runs[h.node.Number] = known
	}
	i := slices.IndexFunc(known.heard, func(old run) bool { return old.id == report.Run })
	if i < 0 {
		if len(known.heard) == maxRuns {
			// The older ones stay, or among very many copies none would be recognised when it returns.
			known.heard = slices.Delete(known.heard, maxRuns/2, maxRuns/2+1)
		}
		machine := strings.Clone(fleet.Line(report.Machine, maxSubjectBytes))
		known.heard = append(known.heard, run{id: report.Run, machine: machine, firstHeard: now})
		return
	}
	if concurrent := known.heard[i:]; len(concurrent) > 1 && now-concurrent[1].firstHeard > lateReport {
		known.foundAt, r.cloned[h.node.Number] = now, known
		if known.finding == nil {
			r.setFinding(known, cloneFinding(h.node, concurrent))
		}
	}
}

func cloneFinding(host *api.Node, concurrent []run) *api.ServiceReport {
	var machines []string
	for _, run := range concurrent {
		machines = append(machines, run.machine)
	}
	slices.Sort(machines)
	subject := host.Name + ": " + strings.Join(slices.Compact(machines), ", ")
	return &api.ServiceReport{Facts: []*api.Fact{{Kind: api.Fact_KIND_CLONED, Subject: fleet.Clip(subject, fleet.MaxTroubleBytes)}}}
}

func (r *Relay) expireClones(now time.Duration) {
	for number, known := range r.cloned {
		if now-known.foundAt > cloneMemory {
			r.setFinding(known, nil)
			delete(r.cloned, number)
		}
	}
}

func (r *Relay) setFinding(known *runs, finding *api.ServiceReport) {
	r.replaceHostFacts(known.node, known.finding, finding)
	known.finding = finding
}
