package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A moment is a time on the history's clock.
type moment time.Duration

const (
	second = moment(time.Second)
	// never is later than any event, with room to add to it.
	never = moment(math.MaxInt64 / 2)
)

func millis(ms int64) moment { return moment(ms) * second / 1000 }

// A record is a history, indexed for the rules, together with the result that they report to.
type record struct {
	*history.Begin
	began, healed, finished moment

	nodes    map[string]node
	programs map[string]*history.Program // by ID
	shipped  map[string]string           // a program's ID, by build
	ran      map[string]string           // the ID that a build's programs logged, by build
	badMarks map[string]bool             // of settings and secrets
	merges   []merge
	// changes caches changesIn.
	changes    map[string]map[int]bool
	asides     []aside
	commits    []shownCommit
	canaryRuns []*canaryRun
	faults     []*fault
	tasks      []task
	lost       []window // to restores
	calls      []*call  // in order of return
	readings   []reading
	copies     []history.Event
	exits      []history.Event
	instances  []*instance
	rollouts   []*rollout // in order of acceptance
	unlisted   []*rollout // were lost to the restore that ends the era, before any call had shown them
	goals      map[string][]goal
	numbers    map[string]uint32 // by host
	ticks      []tick

	result  *result.Result
	counts  map[string]int
	excuses map[excuse]bool // that have been used
}

type node struct {
	scenario.Node
	booted moment
}

type merge struct {
	*history.Merge
	at moment
}

type aside struct{ *history.Aside }

type reading struct {
	*history.Reading
	at moment
}

// A call is one attempt. Its request and response are nil if no rule reads that method.
type call struct {
	*history.Call
	invoked, returned moment
	request, response proto.Message
}

// A goal is an answer of GetService.
type goal struct {
	*api.GetServiceResponse
	*call
}

// An instance is one service on one host.
type instance struct {
	node
	service   string
	processes []*process // in order of start
	probes    []probe
	last      *history.Probe
}

// A process is one start of a program. The time of an event that it never logged is never.
type process struct {
	*history.Process
	forked, started, ready moment
	// failed is when it crashed or became unhealthy, and signalled is when it got SIGTERM.
	failed, signalled moment
	// crashed is when it exited by itself, and crashedIn the kind of outage that made it, if one did.
	crashed   moment
	crashedIn string
	// orphaned is when it ended and left a child behind, and lastSeen when the lab last saw it or that child alive.
	orphaned, lastSeen       moment
	badPayload, changedBuild *history.Event
	// serving is when a client was first answered by it.
	serving moment
}

type probe struct {
	*history.Probe
	at moment
	// by is the process that answered, if one did.
	by *process
}

// messages has the methods that some rule reads.
var messages = map[string][2]proto.Message{
	"ApplyService": {&api.ApplyServiceRequest{}, &api.ApplyServiceResponse{}},
	"SetSecret":    {&api.SetSecretRequest{}, &api.SetSecretResponse{}},
	"GetService":   {&api.GetServiceRequest{}, &api.GetServiceResponse{}},
	"GetBuild":     {&api.GetBuildRequest{}, &api.Build{}},
	"StartRollout": {&api.StartRolloutRequest{}, &api.Rollout{}},
	"GetRollout":   {&api.GetRolloutRequest{}, &api.Rollout{}},
	"ListRollouts": {&api.ListRolloutsRequest{}, &api.ListRolloutsResponse{}},
	"Rollback":     {&api.RollbackRequest{}, &api.Rollout{}},
	"LiftBar":      {&api.LiftBarRequest{}, &api.Done{}},
	"Approve":      {&api.ApproveRequest{}, &api.Rollout{}},
	"Steer":        {&api.SteerRequest{}, &api.Rollout{}},
	"ListCommits":  {&api.ListCommitsRequest{}, &api.ListCommitsResponse{}},
	"ListHosts":    {&api.ListHostsRequest{}, &api.ListHostsResponse{}},
}

// parse returns an empty message for text that is missing or damaged, so that rules need no error handling.
func parse(text []byte, like proto.Message) proto.Message {
	m := like.ProtoReflect().New().Interface()
	_ = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, m)
	return m
}

func newRecord(events []history.Event) *record {
	r := &record{
		Begin: events[0].Begin, began: moment(events[0].At), healed: never,
		nodes: map[string]node{}, programs: map[string]*history.Program{}, shipped: map[string]string{},
		goals: map[string][]goal{}, numbers: map[string]uint32{}, ran: map[string]string{}, badMarks: map[string]bool{},
		excuses: map[excuse]bool{},
	}
	instances := map[[2]string]*instance{}
	on := func(host, service string) *instance {
		key := [2]string{host, service}
		if instances[key] == nil {
			instances[key] = &instance{node: r.nodes[host], service: service}
			r.instances = append(r.instances, instances[key])
		}
		return instances[key]
	}
	faults := map[int]*fault{}
	for _, e := range events {
		at := moment(e.At)
		r.finished = at
		if e.Phase == history.Finished {
			break
		}
		switch {
		case e.Phase == history.Healed:
			r.healed = at
		case e.Node != nil:
			r.nodes[e.Node.Name] = node{*e.Node, at}
			for _, s := range r.Scenario.Services {
				if s.Includes(*e.Node) {
					on(e.Node.Name, s.Name)
				}
			}
		case e.Program != nil:
			r.programs[e.Program.ID], r.shipped[e.Program.Build] = e.Program, e.Program.ID
		case e.Merge != nil:
			r.merges = append(r.merges, merge{e.Merge, at})
		case e.Aside != nil:
			r.asides = append(r.asides, aside{e.Aside})
		case e.Settings != nil:
			r.badMarks[e.Settings.Mark] = e.Settings.Bad
		case e.Commit != nil:
			r.addCommit(e.Commit, at)
		case e.Call != nil:
			r.addCall(e.Call, at)
		case e.Reading != nil && e.Reading.Error == "":
			r.readings = append(r.readings, reading{e.Reading, at})
		case e.Fault != nil && !e.Fault.Undone:
			faults[e.Fault.ID] = &fault{e.Fault, moment(e.Fault.Began), at, never, never}
			r.faults = append(r.faults, faults[e.Fault.ID])
		case e.Fault != nil && faults[e.Fault.ID] != nil:
			f := faults[e.Fault.ID]
			f.Fault, f.lifting, f.gone = e.Fault, moment(e.Fault.Began), at
		case e.Maintenance != nil:
			r.tasks = append(r.tasks, task{e.Maintenance, moment(e.Maintenance.Began), at})
		case e.Process != nil:
			if made := e.Process.Made; made != nil && r.programs[made.ID] == nil {
				r.programs[made.ID] = made
			}
			r.ran[e.Process.Build] = cmp.Or(r.ran[e.Process.Build], e.Process.Program)
			on(e.Process.Host, e.Process.Service).logged(e)
		case e.Probe != nil:
			on(e.Probe.Host, e.Probe.Service).answered(e.Probe, at)
		case e.Last != nil:
			on(e.Last.Host, e.Last.Service).last = e.Last
		case e.Copies != nil:
			r.copies = append(r.copies, e)
		case e.Exit != nil:
			r.exits = append(r.exits, e)
		}
	}
	r.gatherRollouts()
	r.addMaintenanceFaults()
	if len(r.calls) > 0 {
		r.computeTicks()
	}
	return r
}

func (r *record) addCall(recorded *history.Call, at moment) {
	c := &call{Call: recorded, invoked: moment(recorded.Invoked), returned: at}
	r.calls = append(r.calls, c)
	like, known := messages[c.Method]
	if !known {
		return
	}
	if c.request = parse(c.Request, like[0]); c.Fate != history.OK {
		return
	}
	c.response = parse(c.Response, like[1])
	switch answer := c.response.(type) {
	case *api.GetServiceResponse:
		name := c.request.(*api.GetServiceRequest).Service
		r.goals[name] = append(r.goals[name], goal{answer, c})
	case *api.ListHostsResponse:
		for _, h := range answer.Hosts {
			r.numbers[h.Node.GetName()] = h.Node.GetNumber()
		}
	}
}

// process finds the newest process with a PID. A host reuses PIDs after a reboot.
func (h *instance) process(pid int) *process {
	for _, p := range slices.Backward(h.processes) {
		if p.PID == pid {
			return p
		}
	}
	return nil
}

func (h *instance) logged(e history.Event) {
	at, p := moment(e.At), h.process(e.Process.PID)
	switch what := e.Process.What; {
	case what == history.Started:
		h.processes = append(h.processes, &process{
			Process: e.Process, forked: moment(e.Process.Forked), started: at, ready: never, failed: never, signalled: never,
			crashed: never, orphaned: never, serving: never,
		})
	case p == nil:
	case what == history.Ready:
		p.ready = at
	case what == history.Crashed:
		p.failed, p.crashed, p.crashedIn = min(p.failed, at), at, e.Process.Outage
	case what == history.Unhealthy:
		p.failed = min(p.failed, at)
	case what == history.Terminated:
		p.signalled = min(p.signalled, at)
	case what == history.BadPayload && p.badPayload == nil:
		p.badPayload = &e
	case what == history.ChangedBuild:
		p.changedBuild = &e
	case what == history.Orphaned:
		p.orphaned = at
	case what == history.Alive:
		p.lastSeen = at
	}
}

func (h *instance) answered(recorded *history.Probe, at moment) {
	p := probe{Probe: recorded, at: at}
	if p.PID != 0 {
		p.by = h.process(p.PID)
	}
	if p.by != nil {
		p.by.serving = min(p.by.serving, at)
	}
	h.probes = append(h.probes, p)
}

// seenAt returns the host's latest probe at some moment, or an empty probe before the first answer.
func (h *instance) seenAt(t moment) probe {
	after, _ := slices.BinarySearchFunc(h.probes, t+1, func(p probe, t moment) int { return cmp.Compare(p.at, t) })
	if after == 0 {
		return probe{Probe: &history.Probe{}}
	}
	return h.probes[after-1]
}

// hostsOf lists a service's instances.
func (r *record) hostsOf(service string) []*instance {
	return slices.DeleteFunc(slices.Clone(r.instances), func(h *instance) bool { return h.service != service })
}

// programOf is what the lab made for a release, or nil if it made none.
func (r *record) programOf(release *api.Release) *history.Program {
	if a := r.asideOf(release); a != nil {
		return r.programs[a.Program]
	} else if i := r.position(release.GetCommit()); i >= 0 {
		return r.programs[r.merges[i].Program]
	} else if release.GetBuild() == "" {
		return nil
	}
	return r.programs[r.shipped[release.Build]]
}

// position returns a commit's index in the merges, or -1.
func (r *record) position(commit string) int {
	return slices.IndexFunc(r.merges, func(m merge) bool { return m.Commit == commit })
}

// badOn reports whether a program was made to fail on a host.
func badOn(p *history.Program, h *instance) bool {
	return p != nil && !p.Behaviour.Sound() && program.Applies(p.Behaviour, p.Hosts, h.Name, h.Region)
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }
