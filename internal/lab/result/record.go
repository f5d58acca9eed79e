package result

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// Forever is later than any event.
const Forever = time.Duration(math.MaxInt64)

// A Record is a history, arranged for the figures that come from what programs and clients saw.
type Record struct {
	Begin *history.Begin
	// Began is the time of Begin.
	Began time.Duration

	nodes  map[string]scenario.Node
	faults []*span
	probes map[client][]history.Event
	starts []history.Event
	// unsound has the IDs of the programs that were made to fail.
	unsound map[string]bool
}

type client struct{ host, service string }

// A span is a fault, from when the lab began to apply it until it was wholly undone.
type span struct {
	*history.Fault
	from, until time.Duration
}

// NewRecord takes the events of history.Read, up to the finish.
func NewRecord(events []history.Event) *Record {
	r := &Record{
		Begin: events[0].Begin, Began: events[0].At,
		nodes:   map[string]scenario.Node{},
		probes:  map[client][]history.Event{},
		unsound: map[string]bool{},
	}
	spans := map[int]*span{}
	for _, e := range events {
		switch {
		case e.Phase == history.Finished:
			return r
		case e.Node != nil:
			r.nodes[e.Node.Name] = *e.Node
		case e.Program != nil:
			r.unsound[e.Program.ID] = !e.Program.Behaviour.Sound()
		case e.Fault != nil && !e.Fault.Undone:
			spans[e.Fault.ID] = &span{e.Fault, e.Fault.Began, Forever}
			r.faults = append(r.faults, spans[e.Fault.ID])
		case e.Fault != nil && spans[e.Fault.ID] != nil:
			spans[e.Fault.ID].Fault, spans[e.Fault.ID].until = e.Fault, e.At
		case e.Probe != nil:
			c := client{e.Probe.Host, e.Probe.Service}
			r.probes[c] = append(r.probes[c], e)
		case e.Process != nil && e.Process.What == history.Started:
			r.starts = append(r.starts, e)
		}
	}
	return r
}

// Exposed lists the hosts that started a build within a range of time.
func (r *Record) Exposed(service, build string, from, until time.Duration) []string {
	hosts := map[string]bool{}
	for _, e := range r.starts {
		if p := e.Process; p.Service == service && p.Build == build && from <= e.At && e.At < until {
			hosts[p.Host] = true
		}
	}
	return slices.Sorted(maps.Keys(hosts))
}

// MeasureHosts fills in what a stream of commits did to a service's hosts, other than its canaries, within a range of time.
func (r *Record) MeasureHosts(out *Commits, service string, from, until time.Duration) {
	hosts, switches := 0, 0
	for c, events := range r.probes {
		if c.service != service || r.nodes[c.host].CanaryOf != "" {
			continue
		}
		hosts++
		serving := ""
		for _, e := range events {
			if e.Probe.Build == "" || e.Probe.Build == serving {
				continue
			}
			if serving != "" && from <= e.At && e.At <= until {
				switches++
			}
			serving = e.Probe.Build
		}
	}
	onBad := map[string]bool{}
	for _, e := range r.starts {
		p := e.Process
		if p.Service == service && r.nodes[p.Host].CanaryOf == "" && (r.unsound[p.Program] || p.Made != nil) &&
			from <= e.At && e.At <= until {
			onBad[p.Host] = true
		}
	}
	out.SwitchesPerHost, out.HostsOnBadBuilds = Of(float64(switches)/float64(hosts)), len(onBad)
}

// RollbackTime returns the time from an order or a verdict until the last reachable host that served the build answered
// successfully with another. A host that was cut off at any time meanwhile is left out. The result is nil if some host never
// got back.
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
