package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A world is a host's disk, supervisor and controllers, all of which answer at once unless they are told otherwise.
type world struct {
	t         *testing.T
	m         *Machine
	now, wake time.Duration
	readTakes time.Duration
	set       map[string]string // disk, controllers, supervisor

	holdings   map[string]Holding
	damaged    map[string]bool
	saved      *api.HostMemory
	saving     *api.HostMemory
	noted      *api.HostMemory
	supervisor *api.SupervisorState
	habits     map[string]string // by build
	lastAsk    *api.Ask
	nonces     int

	roundTrip time.Duration
	slowAsks  []slowAsk

	lines  []string
	report string
}

type slowAsk struct {
	*api.Ask
	due time.Duration
}

func newWorld(t *testing.T) *world {
	w := &world{
		t: t, now: time.Hour, set: map[string]string{}, supervisor: &api.SupervisorState{},
		holdings: map[string]Holding{}, damaged: map[string]bool{}, habits: map[string]string{},
	}
	w.restart()
	return w
}

func (w *world) restart() {
	var goal *api.Goal
	memory := cmp.Or(w.noted, w.saved)
	if memory != nil {
		goal = new(api.Goal)
		_ = proto.Unmarshal(memory.Goal.Body, goal)
	}
	w.m = New(w.now, Config{
		Host: &api.Node{Name: "h", Number: 1}, ProofKey: []byte("key"),
		Nonce:        func() []byte { w.nonces++; return fmt.Append(nil, w.nonces) },
		Holding:      func(build string) Holding { return w.holdings[build] },
		KeepsFolders: w.set["home"] != "",
	}, memory, goal)
	w.m.Searched(true)
	w.supervisor.Done, w.saving = 0, nil
	w.tell()
}

// play does events separated by semicolons, and returns what came of them. After "quietly", it returns only the report.
func (w *world) play(events string) string {
	w.lines = nil
	events, quiet := strings.CutPrefix(strings.TrimSpace(events), "quietly ")
	for event := range strings.SplitSeq(events, ";") {
		w.do(strings.Fields(event))
		w.settle()
	}
	if quiet {
		w.lines = nil
	}
	if report := describe(w.m.Report()); report != w.report {
		w.report = report
		w.say("= %s", report)
	}
	var text strings.Builder
	for i := 0; i < len(w.lines); {
		n := 1
		for i+n < len(w.lines) && w.lines[i+n] == w.lines[i] {
			n++
		}
		if text.WriteString("    " + w.lines[i]); n > 1 {
			fmt.Fprintf(&text, " (%d times)", n)
		}
		text.WriteString("\n")
		i += n
	}
	return text.String()
}

func (w *world) say(format string, args ...any) {
	w.lines = append(w.lines, fmt.Sprintf(format, args...))
}

func (w *world) do(words []string) {
	verb, args := words[0], append(words[1:], "", "")
	switch verb {
	case "goal": // goal EPOCH [stable=A] [fallback=A] [candidate=A] [wave] [bake=10s] [stage=A,B] [stage-large=A]
		// [older=A,B] [withdrawn=A] [leaving=A] [follows=A] [canary] [stop-first=SEQUENCE] [deleted] [unshared] [data-home=SEQUENCE]
		// [former-home=SEQUENCE] [stop-first-here=A]
		goal := parseGoal(words[1:])
		if body, _ := proto.Marshal(goal); !w.m.Goal(&api.Signed{Body: body}, goal) {
			w.say("(ignored)")
		}
	case "holds", "counts", "lacks": // BUILD...
		for _, build := range words[1:] {
			w.holdings[build], w.damaged[build] = Holding{Whole: verb == "holds", Scanning: verb == "counts"}, false
		}
	case "cannot-fetch":
		w.holdings[args[0]] = Holding{Trouble: errors.New("no space")}
	case "damage":
		w.damaged[args[0]] = true
	case "reads-take": // DURATION, all of which passes in the event that sets one off
		w.readTakes = w.duration(args[0])
	case "habit": // BUILD is slow | needs-room | crashes | never-ready | port-in-use | loses-port | late-once | fine, when it is started
		w.habits[args[0]] = args[1]
	case "disk", "controllers", "supervisor": // disk slow | full | fine; controllers down | holding | revoking | empty | up; supervisor frozen | unresponsive | fine
		w.set[verb] = args[0]
	case "withdrawing": // RELEASE, which controllers that are revoking name too
		w.set[verb] = args[0]
	case "home": // empty | used. From the next restart on, the agent keeps folders, and what it finds is as version 0.4.0 left it.
		w.set[verb] = args[0]
	case "drains": // slowly | quickly. A program that drains slowly is listed until it exits.
		w.set[verb] = args[0]
	case "exit":
		gone := w.program(args[0])
		w.supervisor.Programs = slices.DeleteFunc(w.supervisor.Programs, func(p *api.Program) bool { return p == gone })
	case "ready":
		w.ready(w.program(args[0]))
	case "prepared": // BUILD, whose permit has run out meanwhile
		w.program(args[0]).AwaitsPermit = true
	case "preparing", "executed": // BUILD
		w.program(args[0]).Preparing = verb == "preparing"
	case "crash":
		w.end(w.program(args[0]), api.Program_FAULT_CRASHED, "crashed")
	case "panic": // BUILD, which crashes by itself
		w.program(args[0]).ByItself = true
		w.end(w.program(args[0]), api.Program_FAULT_CRASHED, "panicked")
	case "starve": // BUILD, for whose health command there has been no thread
		w.end(w.program(args[0]), api.Program_FAULT_HOST, "could not be checked in time")
	case "kill-supervisor":
		w.supervisor.Programs, w.supervisor.Exiting = nil, false
	case "terminate-supervisor": // which refuses to start anything until kill-supervisor ends it
		w.supervisor.Exiting = true
		w.do([]string{"stop-supervisor"})
	case "replace-supervisor": // and the next one adopts the serving program
		w.supervisor.Programs = slices.DeleteFunc(w.supervisor.Programs, func(p *api.Program) bool { return p.Phase != api.Program_PHASE_SERVING })
		w.supervisor.Programs[0].AdoptedNs = int64(w.now)
	case "hand-over":
		w.do([]string{"replace-supervisor"})
		w.supervisor.Programs[0].HandedOver = true
	case "stop-supervisor":
		for _, p := range w.supervisor.Programs {
			p.Phase, p.Healthy = api.Program_PHASE_DRAINING, false
		}
	case "sicken":
		p := w.program(args[0])
		p.Healthy, p.HealthySinceNs = false, 0
		p.Fault, p.Why, p.FaultNs = api.Program_FAULT_UNHEALTHY, "failed its checks", int64(w.now)
	case "recover":
		p := w.program(args[0])
		p.Healthy, p.HealthySinceNs = true, int64(w.now)
	case "grant": // the last ask is answered: grant [replayed | other-epoch]
		w.grant(w.lastAsk, args[0])
	case "round-trip": // DURATION, for asks from now on
		w.roundTrip = w.duration(args[0])
	case "search": // unfinished | done
		w.m.Searched(args[0] == "done")
	case "among": // HOSTS at its relay
		fanIn, _ := strconv.Atoi(args[0])
		w.m.SetFanIn(uint32(fanIn))
	case "grant-after": // the last ask is answered, but the host is frozen for a while first
		w.now += w.duration(args[0])
		w.grant(w.lastAsk, "")
	case "challenge": // RELEASE DURATION [CANARY RUN in which it must never have failed]
		w.m.Challenge(&api.Challenge{
			Release: args[0], Nonce: []byte("n"), HealthyForMs: w.duration(args[1]).Milliseconds(), NoFailureIn: args[2],
		})
		return
	case "challenge-failure": // RELEASE DURATION within which it must have failed [first]
		w.m.Challenge(&api.Challenge{
			Release: args[0], Nonce: []byte("n"), FailedIn: args[0], HealthyForMs: w.duration(args[1]).Milliseconds(), FirstFailure: args[2] != "",
		})
		return
	case "challenge-traffic": // RELEASE worse | no-worse [by-errors]
		c := &api.Challenge{Release: args[0], Nonce: []byte("n"), ByTraffic: true, IgnoreLatency: args[2] != "", NoFailureIn: args[0]}
		if args[1] == "worse" {
			c.FailedIn, c.NoFailureIn = args[0], ""
		}
		w.m.Challenge(c)
		return
	case "challenge-traffic-since": // RELEASE NONCE [by-errors]
		w.m.Challenge(&api.Challenge{Release: args[0], Nonce: []byte(args[1]), FailedIn: args[0], ByTraffic: true, IgnoreLatency: args[2] != "", Dated: true})
		return
	case "requests": // BUILD fine | slow | PERCENT that fail, of 200 more, [TIMES]
		times, _ := strconv.Atoi(args[2])
		for range max(times, 1) {
			w.serveRequests(w.program(args[0]).Release, args[1])
		}
	case "wait":
		for end := w.now + w.duration(args[0]); w.now < end; w.settle() {
			w.now = min(end, cmp.Or(w.wake, end))
			if len(w.slowAsks) > 0 {
				w.now = min(w.now, w.slowAsks[0].due)
			}
			w.answerSlowAsks()
		}
	case "freeze":
		w.now += w.duration(args[0])
	case "reboot":
		w.now, w.supervisor.Programs, w.noted = time.Second, nil, nil
		w.restart()
	case "restart":
		w.restart()
	case "builds":
		keeps, _ := w.m.Keeps()
		var wants []string
		for _, s := range w.m.Wants() {
			wants = append(wants, strings.TrimSuffix(s.Build+"<"+s.Base, "<"))
		}
		w.say("wants %v, keeps %v", wants, keeps)
	default:
		w.t.Fatalf("unknown event %q", verb)
	}
	w.tell()
}

func (w *world) serveRequests(r *api.Release, how string) {
	i := slices.IndexFunc(w.supervisor.Traffic, func(t *api.ReleaseTraffic) bool { return t.Rollout == r.Rollout })
	if i < 0 {
		i = len(w.supervisor.Traffic)
		counts := &api.RequestCounts{ByLatency: make([]uint64, 31)}
		w.supervisor.Traffic = append(w.supervisor.Traffic, &api.ReleaseTraffic{
			Release: r.Id, Rollout: r.Rollout, Contents: fleet.ReleaseID(r.Build, r.Run), Total: counts, Recent: counts,
		})
	}
	counts, bucket := w.supervisor.Traffic[i].Total, 10
	if how == "slow" {
		bucket = 30
	}
	percent, _ := strconv.Atoi(strings.TrimSuffix(how, "%"))
	counts.ByLatency[bucket] += 200
	counts.Failed += 2 * uint64(percent)
}

func (w *world) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	if err != nil {
		w.t.Fatal(err)
	}
	return d
}

// A release is written as its build, "A", or "A/2" for the same release under another rollout, or "A+2" for another
// release of the same build. A build whose name ends in "!" is run stop-first, and one that ends in "@" has data.
// A "#3" at the end gives a release its sequence.
func parseGoal(words []string) *api.Goal {
	epoch, _ := strconv.ParseUint(words[0], 10, 64)
	goal := &api.Goal{Service: "s", Epoch: epoch, Traffic: &api.TrafficPolicy{WarmUpMs: 1000}}
	for _, word := range words[1:] {
		key, value, _ := strings.Cut(word, "=")
		value, number, _ := strings.Cut(value, "#")
		sequence, _ := strconv.ParseUint(number, 10, 64)
		id, _, _ := strings.Cut(value, "/")
		build, _, _ := strings.Cut(id, "+")
		release := &api.Release{
			Id: id, Build: build, Rollout: value, Sequence: sequence, Run: &api.Run{Health: &api.Health{StartTimeoutMs: 60_000}},
		}
		if strings.HasSuffix(build, "!") {
			release.Run.Replace = api.Run_REPLACE_STOP_FIRST
		} else if strings.HasSuffix(build, "@") {
			release.Run.Data = "db"
		} else if strings.HasSuffix(build, "~") { // It states a read-only home.
			release.Run.Home = api.Run_HOME_READ_ONLY
		}
		switch key {
		case "stable":
			goal.Stable = release
		case "fallback":
			goal.Fallback = release
		case "stable-of": // ROLLOUT, whose release has got other secrets
			goal.Stable.Rollout = value
		case "pinned":
			goal.Assignments = []*api.Assignment{{AllHosts: true, Group: fleet.PinGroupPrefix + "1", Release: release, Good: &api.GoodReleases{Stable: release}}}
		case "candidate":
			goal.Assignments = []*api.Assignment{{Release: release, Fallback: goal.Stable}}
		case "leaving":
			goal.Assignments = []*api.Assignment{{AllHosts: true, Release: goal.Stable, Leaving: []string{release.Id}, LeaveWithinMs: 60_000}}
		case "older":
			goal.OlderGood = strings.Split(value, ",")
		case "wave":
			goal.Assignments[0].AllHosts = true
		case "bake":
			bake, _ := time.ParseDuration(value)
			goal.Assignments[0].BakeMs = bake.Milliseconds()
		case "follows":
			goal.Assignments[0].Follows = release.Id
		case "canary":
			goal.Assignments[0].AllHosts, goal.Assignments[0].Group = true, fleet.CanaryPermitGroup(1)
		case "stop-first":
			goal.StopFirstThrough, _ = strconv.ParseUint(value, 10, 64)
		case "unshared":
			goal.ForbidsSharing = true
		case "data-home":
			goal.DataHomeThrough, _ = strconv.ParseUint(value, 10, 64)
		case "former-home":
			goal.FormerHomeThrough, _ = strconv.ParseUint(value, 10, 64)
		case "stop-first-here":
			goal.StopFirstHosts = map[string][]byte{release.Id: fleet.EncodeHosts(roaring.BitmapOf(1))}
		case "deleted":
			goal.Deleted = true
		case "withdrawn":
			goal.Withdrawn = strings.Split(value, ",")
		case "stage-large":
			goal.Stage = append(goal.Stage, &api.Stage{Build: value, SizeBytes: 10e9})
		case "stage":
			for build := range strings.SplitSeq(value, ",") {
				goal.Stage = append(goal.Stage, &api.Stage{Build: build})
			}
		}
	}
	return proto.CloneOf(goal) // As after a journey over the network, no two of its releases are the same object.
}

// settle steps the machine until it has nothing more to do at this moment.
func (w *world) settle() {
	for range 100 {
		if w.saving != nil && w.set["disk"] != "slow" {
			w.saved, w.saving, w.noted = w.saving, nil, nil
			w.m.Saved(w.now, nil)
		}
		var actions []Action
		if actions, w.wake = w.m.Step(w.now); len(actions) == 0 {
			return
		}
		for _, a := range actions {
			w.carryOut(a)
		}
	}
	w.t.Fatalf("the machine does not settle:\n%s", strings.Join(w.lines, "\n"))
}

func (w *world) carryOut(a Action) {
	if a.Save == nil && (a.Order == nil || a.Order.Order != nil) {
		w.say("%s", a.Why)
	}
	switch {
	case a.Save != nil && w.set["disk"] == "full":
		w.m.Saved(w.now, errors.New("no space"))
	case a.Save != nil:
		w.saving = a.Save
	case a.Note != nil:
		w.noted = proto.CloneOf(a.Note)
		w.noted.Unsaved = true
	case a.Verify != "":
		var err error
		if w.damaged[a.Verify] {
			w.holdings[a.Verify], err = Holding{}, errors.New("a chunk is damaged")
		}
		w.now += w.readTakes
		w.m.Verified(w.now, a.Verify, err)
	case a.FindFolders != nil:
		w.m.FoundFolders(w.now, *a.FindFolders, w.set["home"] == "used" || a.FindFolders.Home == api.Run_HOME_DATA, nil)
	case a.Ask != nil:
		w.lastAsk = a.Ask
		switch {
		case w.set["controllers"] == "down":
		case w.roundTrip > 0:
			w.slowAsks = append(w.slowAsks, slowAsk{a.Ask, w.now + w.roundTrip})
		default:
			w.grant(a.Ask, w.set["controllers"])
		}
	case a.Proof != nil:
		if strings.HasPrefix(a.Why, "prove") == (a.Proof.Mac == nil) {
			w.t.Errorf("%q comes with the MAC %x", a.Why, a.Proof.Mac)
		}
	case a.Order != nil:
		w.obey(a.Order)
	}
}

func (w *world) grant(ask *api.Ask, how string) {
	nonce := ask.Nonce
	if how == "replayed" {
		nonce = []byte("an earlier ask")
	}
	tree := fleet.NewNonceTree([][]byte{[]byte("another host"), nonce})
	grant := &api.Grant{Root: tree.Root()}
	for _, wanted := range []*api.Activation{ask.Activation, ask.StandIn} {
		if wanted == nil || how == "holding" || how == "revoking" || how == "empty" {
			continue
		}
		allowed := proto.CloneOf(wanted)
		allowed.Extended = wanted.Extended && fleet.MayExtend(w.m.goal, fleet.ScopeOf(wanted))
		allowed.Long = wanted.Long && allowed.Extended
		if how == "other-epoch" {
			allowed.Epoch--
		}
		grant.Allowed = append(grant.Allowed, allowed)
	}
	if how == "revoking" {
		grant.Revoking = slices.DeleteFunc([]*api.Activation{ask.Activation, ask.StandIn}, func(a *api.Activation) bool {
			return a == nil || a.Release != w.m.goal.Stable.Id && a.Release != w.m.assigned.Release.Id
		})
	}
	if how == "revoking" && w.set["withdrawing"] != "" {
		grant.Revoking = append(grant.Revoking, &api.Activation{Service: ask.Activation.Service, Release: w.set["withdrawing"]})
	}
	if how == "holding" || how == "revoking" {
		grant.Changing = []string{ask.Activation.Service}
	}
	w.m.Granted(&api.Permit{Nonce: ask.Nonce, Path: tree.Path(1)}, grant)
}

// answerSlowAsks delivers the answers that are due over a slow link.
func (w *world) answerSlowAsks() {
	for len(w.slowAsks) > 0 && w.slowAsks[0].due <= w.now {
		w.grant(w.slowAsks[0].Ask, w.set["controllers"])
		w.slowAsks = w.slowAsks[1:]
	}
}

func (w *world) obey(order *api.SupervisorOrder) {
	defer w.tell()
	w.supervisor.Done = order.Number
	if by := max(order.GetStart().GetByNs(), order.GetSwitch().GetByNs(), order.GetRenew().GetByNs()); by != 0 {
		if left := time.Duration(by) - w.now; left != fleet.PermitLife {
			w.say("(with %v of the permit left)", left)
		}
	}
	for _, p := range w.supervisor.Programs {
		p.AwaitsPermit = p.AwaitsPermit && p.Id != order.GetRenew().GetProgram()
	}
	if start := order.GetStart(); start != nil {
		p := &api.Program{Id: start.Program, Release: start.Release, Phase: api.Program_PHASE_STARTING, StartedNs: int64(w.now)}
		if p.Home = start.Home; w.m.KeepsFolders {
			w.say("(with %v)", p.Home)
		}
		w.supervisor.Programs = append(w.supervisor.Programs, p)
		if start.StartTimeoutMs != start.Release.Run.Health.StartTimeoutMs {
			w.say("(with %v to get ready)", fleet.Millis(start.StartTimeoutMs))
		}
		habit := w.habits[p.Release.Build]
		if w.supervisor.Exiting {
			habit = "refused"
		}
		switch habit {
		case "slow":
		case "late-once":
			delete(w.habits, p.Release.Build)
			w.now += 20 * time.Minute
			w.end(p, api.Program_FAULT_HOST, "was not started: its permit ran out")
		case "refused":
			w.end(p, api.Program_FAULT_HOST, "was not started: the supervisor is shutting down")
		case "needs-room":
			if slices.ContainsFunc(w.supervisor.Programs, func(other *api.Program) bool { return other != p && other.Phase != api.Program_PHASE_ENDED }) {
				w.end(p, api.Program_FAULT_CRASHED, "crashed")
			} else {
				w.ready(p)
			}
		case "crashes":
			w.end(p, api.Program_FAULT_CRASHED, "crashed")
		case "never-ready":
			w.end(p, api.Program_FAULT_NEVER_READY, "was not ready in time")
		case "loses-port":
			p.Ran = true
			w.end(p, api.Program_FAULT_HOST, "lost its port to another process")
		case "port-in-use":
			w.end(p, api.Program_FAULT_HOST, "was not started: port in use")
		default:
			w.ready(p)
		}
	}
	w.supervisor.Programs = slices.DeleteFunc(w.supervisor.Programs, func(p *api.Program) bool {
		if p.Id == order.GetSwitch().GetProgram() {
			p.Phase, p.HealthySinceNs = api.Program_PHASE_SERVING, int64(w.now)
			return false
		}
		stopped := p.Id == order.GetStop() || order.GetSwitch() != nil && p.Phase == api.Program_PHASE_SERVING
		if stopped && w.set["drains"] == "slowly" && p.Phase != api.Program_PHASE_ENDED {
			p.Phase, p.Healthy = api.Program_PHASE_DRAINING, false
			return false
		}
		return stopped
	})
}

func (w *world) tell() {
	switch w.set["supervisor"] {
	case "frozen":
	case "unresponsive":
		state := proto.CloneOf(w.supervisor)
		state.Unresponsive = true
		for _, p := range state.Programs {
			p.Healthy = false
		}
		w.m.Supervisor(state)
	default:
		w.supervisor.AtNs, w.supervisor.Version = int64(w.now), supervisorVersion
		w.m.Supervisor(proto.CloneOf(w.supervisor))
	}
}

func (w *world) ready(p *api.Program) {
	p.Phase, p.Healthy, p.ReadyNs = api.Program_PHASE_READY, true, int64(w.now)
}

func (w *world) end(p *api.Program, fault api.Program_Fault, why string) {
	p.Phase, p.Healthy, p.Fault, p.Why, p.FaultNs = api.Program_PHASE_ENDED, false, fault, why, int64(w.now)
}

func (w *world) program(build string) *api.Program {
	for _, p := range slices.Backward(w.supervisor.Programs) {
		if p.Release.Build == build {
			return p
		}
	}
	w.t.Fatalf("build %s is not running, after:\n%s", build, strings.Join(w.lines, "\n"))
	return nil
}

func describe(report *api.ServiceReport) string {
	if report == nil {
		return "nothing"
	}
	text := fmt.Sprint("epoch ", report.Epoch)
	for _, number := range slices.Sorted(maps.Keys(api.Fact_Kind_name)) {
		kind := api.Fact_Kind(number)
		var subjects []string
		for _, fact := range report.Facts {
			if fact.Kind == kind && fact.Count > 0 {
				subjects = append(subjects, fmt.Sprint(fact.Subject, ":", fact.Count))
			} else if fact.Kind == kind {
				subjects = append(subjects, fact.Subject)
			}
		}
		if subjects != nil {
			text += strings.TrimSpace(fmt.Sprintf(", %s %s", strings.ToLower(kind.String()[len("KIND_"):]), strings.Join(subjects, " ")))
		}
	}
	if report.Trouble != "" {
		text += "\n      trouble: " + report.Trouble
	}
	return text
}
