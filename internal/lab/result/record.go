package result

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Forever is later than any event.
const Forever = time.Duration(math.MaxInt64)

// verifiedBefore is how long before a start the product may have read the build. Damage since then is not its fault.
const verifiedBefore = 3 * time.Second

// A Record is a history, arranged for the figures that come from what programs and clients saw.
type Record struct {
	Begin *history.Begin
	// Began is the time of Begin.
	Began time.Duration

	nodes     map[string]scenario.Node
	programs  map[string]*history.Program
	faults    []*span
	probes    map[client][]history.Event
	processes map[client][]history.Event
	exits     []history.Event
}

type client struct{ host, service string }

// A span is a fault, from when the lab began to apply it until it was wholly undone.
type span struct {
	*history.Fault
	from, placed, until time.Duration
}

// NewRecord takes the events of history.Read, up to the finish.
func NewRecord(events []history.Event) *Record {
	r := &Record{
		Begin: events[0].Begin, Began: events[0].At,
		nodes: map[string]scenario.Node{}, programs: map[string]*history.Program{},
		probes: map[client][]history.Event{}, processes: map[client][]history.Event{},
	}
	spans := map[int]*span{}
	for _, e := range events {
		switch {
		case e.Phase == history.Finished:
			return r
		case e.Node != nil:
			r.nodes[e.Node.Name] = *e.Node
		case e.Program != nil:
			r.programs[e.Program.ID] = e.Program
		case e.Fault != nil && !e.Fault.Undone:
			spans[e.Fault.ID] = &span{e.Fault, e.Fault.Began, e.At, Forever}
			r.faults = append(r.faults, spans[e.Fault.ID])
		case e.Fault != nil && spans[e.Fault.ID] != nil:
			spans[e.Fault.ID].Fault, spans[e.Fault.ID].until = e.Fault, e.At
		case e.Probe != nil:
			c := client{e.Probe.Host, e.Probe.Service}
			r.probes[c] = append(r.probes[c], e)
		case e.Process != nil:
			c := client{e.Process.Host, e.Process.Service}
			r.processes[c] = append(r.processes[c], e)
		case e.Exit != nil:
			r.exits = append(r.exits, e)
		}
	}
	return r
}

// Judge adds to a result what the record shows by itself: failed requests, damaged programs, nodes that crashed, and
// faults that were not the real thing.
func (r *Record) Judge(into *Result) {
	var first *history.Event
	for _, c := range slices.SortedFunc(maps.Keys(r.probes), compareClients) {
		excused, unexcused := r.failures(c)
		into.ProbeFailuresExcused += excused
		into.ProbeFailures += len(unexcused)
		if len(unexcused) > 0 && (first == nil || unexcused[0].At < first.At) {
			first = &unexcused[0]
		}
	}
	if first != nil {
		into.Violations = append(into.Violations, fmt.Sprintf("P3: %d requests failed with no excuse, the first on %s at t=%d: %s",
			into.ProbeFailures, first.Probe.Host, first.At, first.Probe.Error))
	}
	for _, e := range r.allProcesses() {
		if p := e.Process; p.What == history.BadPayload && !r.corrupted(p.Host, p.Forked-verifiedBefore, e.At) {
			into.Violations = append(into.Violations, fmt.Sprintf("P2: %s started %s with a wrong payload: %s", p.Host, p.Program, p.Detail))
		}
	}
	crashed := map[string]bool{}
	for _, e := range r.exits {
		if !crashed[e.Exit.Node] {
			crashed[e.Exit.Node] = true
			text := fmt.Sprintf("%s ended by itself (%s) and was started again: see its log", e.Exit.Node, e.Exit.Status)
			// Stopping is a fair answer to a disk that is full or damaged.
			if r.struck(e.Exit.Node, 0, e.At, scenario.Corrupt, scenario.DiskFull) {
				into.Notes = append(into.Notes, text)
			} else {
				into.Violations = append(into.Violations, text)
			}
		}
	}
	for _, f := range r.faults {
		if f.Note != "" && !slices.Contains(into.Notes, f.Note) {
			into.Notes = append(into.Notes, f.Note)
		}
	}
}

func compareClients(a, b client) int {
	return slices.Compare([]string{a.host, a.service}, []string{b.host, b.service})
}

func (r *Record) allProcesses() (all []history.Event) {
	for _, c := range slices.SortedFunc(maps.Keys(r.processes), compareClients) {
		all = append(all, r.processes[c]...)
	}
	return all
}

func (r *Record) corrupted(host string, from, until time.Duration) bool {
	return r.struck(host, from, until, scenario.Corrupt)
}

// struck reports whether a fault of these kinds was being put in place on the node at some time in the range.
func (r *Record) struck(node string, from, until time.Duration, kinds ...string) bool {
	return slices.ContainsFunc(r.faults, func(f *span) bool {
		return slices.Contains(kinds, f.Spec.Do) && slices.Contains(f.Nodes, node) && f.from <= until && from <= f.placed
	})
}

// failures divides one client's failed requests. An excuse lasts from its cause until the host next answers well.
func (r *Record) failures(c client) (excused int, unexcused []history.Event) {
	var last *history.Probe // the last answer
	var lastGood time.Duration
	for i, e := range r.probes[c] {
		p := e.Probe
		if p.Program != "" {
			last = p
		}
		if p.Error == "" {
			continue
		}
		if i > 0 && r.probes[c][i-1].Probe.Error == "" {
			lastGood = p.PreviousSent
		}
		if r.stopped(c.host, lastGood, e.At) || r.failed(c, last, lastGood, e.At) {
			excused++
		} else {
			unexcused = append(unexcused, e)
		}
	}
	return excused, unexcused
}

func (r *Record) stopped(host string, from, until time.Duration) bool {
	return slices.ContainsFunc(r.faults, func(f *span) bool {
		return f.Spec.StopsHost() && slices.Contains(f.Nodes, host) && f.from <= until && from <= f.until
	})
}

// failed reports whether a bad build has failed after its switch, by its own log. One that lived too briefly for the
// client to be answered by it counts if it got ready since the last good answer.
func (r *Record) failed(c client, last *history.Probe, lastGood, now time.Duration) bool {
	switched := map[int]bool{}
	if last != nil {
		switched[last.PID] = true
	}
	for _, e := range r.processes[c] {
		switch p := e.Process; {
		case e.At > now:
			return false
		case p.What == history.Ready && e.At >= lastGood-time.Second:
			switched[p.PID] = true
		case (p.What == history.Crashed || p.What == history.Unhealthy) && switched[p.PID] && r.isBad(p):
			return true
		}
	}
	return false
}

func (r *Record) isBad(p *history.Process) bool {
	made := r.programs[p.Program]
	return made != nil && !made.Behaviour.Sound() && program.Applies(made.Behaviour, made.Hosts, p.Host, r.nodes[p.Host].Region)
}

// Exposed lists the hosts that started a build within a range of time.
func (r *Record) Exposed(service, build string, from, until time.Duration) []string {
	hosts := map[string]bool{}
	for _, e := range r.allProcesses() {
		if p := e.Process; p.What == history.Started && p.Service == service && p.Build == build && from <= e.At && e.At < until {
			hosts[p.Host] = true
		}
	}
	return slices.Sorted(maps.Keys(hosts))
}

// RollbackTime is from an order or a verdict until the last reachable host that served the build was answered well by
// another. A host that was cut off at any time on its way back is not reachable. It is nil if one never got back.
func (r *Record) RollbackTime(service, build string, from, until time.Duration) Number {
	last := from
	for c, events := range r.probes {
		if c.service != service {
			continue
		}
		back := time.Duration(0)
		for _, e := range events {
			switch {
			case e.At >= until:
			case e.Probe.Build == build:
				back = Forever
			case back == Forever && e.Probe.Error == "":
				back = e.At
			}
		}
		if back > last && !slices.ContainsFunc(r.faults, func(f *span) bool {
			return f.from <= back && from <= f.until && f.Spec.CutsOff(&r.Begin.Scenario.Fleet, f.Nodes, r.nodes[c.host])
		}) {
			last = back
		}
	}
	if last == Forever {
		return nil
	}
	return Seconds(last - from)
}
