package hostdriver

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
)

// A data service has no supervisor. The driver stands in for one, so that its machine is the same as a program's:
//
//	start    offers a release to the services that read it, whose machines then reload or replace their programs
//	serving  each of those serves on that release
//	healthy  and all of them are healthy
//	fault    one of them has failed, and blame.go has put that down to this data
//
// Nothing is saved. An agent that starts finds the activation in its readers' programs, or else activates the release again.

// quietFor is how long a data service waits for its readers before its report says so.
const quietFor = 5 * time.Second

var (
	errChanging   = errors.New("it is being changed")
	errStoodAside = errors.New("its new version stands aside, to show what caused a failure")
)

// A dataHolder is the stand-in for one data service's supervisor.
type dataHolder struct {
	adopted bool
	// latest is the last activation, and program is that as the machine sees it, until the machine stops it.
	latest  *api.DataVersion
	program *api.Program
	// fresh is that of reconcile.Offer, and failed says that the latest activation has had a fault.
	fresh, failed bool
	standsAside   bool
	// isOrdered says that the latest activation came with its assignment's turn. The host has decided on any other by itself: a fallback, a
	// second look, or a return after standing aside. turnSpentOn is the release whose turn was last used, or given back.
	isOrdered   bool
	turnSpentOn *api.Release

	done uint64
	// ping is an order that is done once the readers' supervisors have done those in awaited.
	ping    uint64
	awaited map[*service]uint64
	streaks map[*service]streak
	// waitsFor names a reader that lacks the latest activation, or is not healthy on it.
	waitsFor string
	meters   []*api.ReleaseTraffic
	told     *api.SupervisorState
}

// A streak is the time for which a reader has been healthy, through any number of its programs.
type streak struct {
	program          uint64
	programSince, ns int64
}

// followKind gives a service a stand-in while its goal has data and no program is left, and takes that away when it has programs again.
func (a *Agent) followKind(s *service) {
	if s.isData == (s.data != nil) || len(s.state.GetPrograms()) > 0 || s.data != nil && s.data.program != nil {
		return
	}
	if s.isData {
		s.data = &dataHolder{done: s.lastOrder}
	} else if s.data = nil; s.state != nil {
		s.state.Done = s.lastOrder
		s.touch().Supervisor(s.state)
	}
	a.hasData = slices.ContainsFunc(a.services, func(s *service) bool { return s.data != nil })
	a.dataIsStale = true
}

func (s *service) noteKind(goal *api.Goal) {
	if releases := fleet.Releases(goal); len(releases) > 0 {
		s.isData = fleet.IsDataService(releases[0].Run)
	}
}

// allowedReaders returns the services that may have a data service's latest activation, in order.
func (s *service) allowedReaders() []string {
	if s.data.latest == nil {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.data.latest.Release.Run.Readers, s.machine.PresentReaders()))))
}

// offerTo says what a reader may have of a data service.
func (a *Agent) offerTo(reader, dataService string) reconcile.Offer {
	s := a.service(dataService)
	if s == nil || s.data == nil || s.data.latest == nil {
		return reconcile.Offer{Trouble: reconcile.ErrNoData}
	}
	d := s.data
	if !slices.Contains(s.allowedReaders(), reader) {
		return reconcile.Offer{Trouble: fmt.Errorf("its readers do not include %s", reader)}
	}
	o := reconcile.Offer{Version: d.latest, Fresh: d.fresh, InTurn: d.isOrdered && !s.machine.IsToWait(), Data: s.machine}
	switch {
	case d.program == nil && s.machine.Wants() == nil:
		o.Trouble = errors.New("it has nothing for this host now")
	case d.program == nil || d.failed:
		o.Trouble = errChanging
	case d.standsAside && s.machine.OnTrial(d.latest.Release):
		o.Trouble = errStoodAside
	}
	return o
}

// orderData carries out an order for a data service's supervisor.
func (a *Agent) orderData(s *service, order *api.SupervisorOrder) {
	d, now := s.data, a.Env.Now()
	a.dataIsStale = true
	switch o := order.Order.(type) {
	case nil:
		d.ping, d.awaited = order.Number, map[*service]uint64{}
		for _, reader := range a.readersOf(s) {
			ping := reader.machine.Ping()
			d.awaited[reader] = ping.Number
			a.order(reader, ping)
		}
		return
	case *api.SupervisorOrder_Start:
		if now < time.Duration(o.Start.ByNs) {
			d.fresh = d.failed
			d.noteWhetherOrdered(o.Start.Release, s.machine.AssignedRelease())
			d.activate(s.name, o.Start.Program, o.Start.Release, now)
			d.program.Candidate, d.program.Home = o.Start.Candidate, o.Start.Home
			a.noteDataInUse(s)
		}
	case *api.SupervisorOrder_Stop:
		if inTime := order.MakeWay == nil || now < time.Duration(order.MakeWay.ByNs); inTime && d.program.GetId() == o.Stop {
			d.program = nil
		}
	case *api.SupervisorOrder_Accept:
		if d.program.GetId() == o.Accept {
			d.program.Candidate = false
		}
	}
	d.done, d.ping = order.Number, 0
}

func (d *dataHolder) noteWhetherOrdered(r, assigned *api.Release) {
	isSpent := r.Id == d.turnSpentOn.GetId() && r.Rollout == d.turnSpentOn.GetRollout()
	if d.isOrdered = r.Id == assigned.GetId() && !isSpent; d.isOrdered {
		d.turnSpentOn = r
	}
}

func (d *dataHolder) activate(name string, id uint64, r *api.Release, now time.Duration) {
	d.latest, d.failed, d.streaks = &api.DataVersion{Service: name, Release: r, Activation: id}, false, map[*service]streak{}
	d.program = &api.Program{Id: id, Release: r, Phase: api.Program_PHASE_STARTING, StartedNs: int64(now), Home: api.Run_HOME_READ_ONLY}
}

func (a *Agent) noteDataInUse(s *service) {
	if a.DataInUse != nil {
		a.DataInUse(s.name, s.data.latest.Release.Build)
	}
}

// fail ends the activation. It counts as one that never got ready, so the host returns to the fallback at once, and later tries this
// release once more. To go back costs less than the further tries that a program gets.
func (d *dataHolder) fail(now time.Duration, why string) {
	if p := d.program; p != nil && !d.failed {
		d.failed = true
		p.Phase, p.Fault, p.Why, p.FaultNs = api.Program_PHASE_ENDED, api.Program_FAULT_NEVER_READY, why, int64(now)
		p.Healthy, p.HealthySinceNs, p.ReadyNs = false, 0, 0
	}
}

// readersOf returns the services whose health is the data's: those that serve on it, and those that serve nothing and need it.
func (a *Agent) readersOf(data *service) (readers []*service) {
	for _, name := range data.allowedReaders() {
		s := a.service(name)
		if s == nil || s.data != nil {
			continue
		}
		if p := serving(s.state); p == nil && s.machine.WantsData(data.name, data.machine) || len(a.versionsOf(p, data)) > 0 {
			readers = append(readers, s)
		}
	}
	return readers
}

// versionsOf returns what a program has under the names that stand for a data service on this host.
func (a *Agent) versionsOf(p *api.Program, data *service) (versions []*api.DataVersion) {
	for _, v := range p.GetData() {
		if fleet.DataServiceOn(p.Release.Run.Reads[v.Name], a.node) == data.name {
			versions = append(versions, v)
		}
	}
	return versions
}

func serving(state *api.SupervisorState) *api.Program {
	for _, p := range state.GetPrograms() {
		if p.Phase == api.Program_PHASE_SERVING {
			return p
		}
	}
	return nil
}

// stepData brings the stand-ins up to date with the readers. It must come before the machines' steps, so that they count no failure
// before it has been put down to something.
func (a *Agent) stepData(now time.Duration) (wake time.Duration) {
	if !a.dataIsStale && (a.dataWake == 0 || now < a.dataWake) {
		return a.dataWake
	}
	a.dataIsStale = false
	if slices.ContainsFunc(a.services, func(s *service) bool { return s.state == nil && s.data == nil && s.isFromEarlierAgent }) {
		return 0
	}
	for _, s := range a.services {
		if s.data != nil && !s.data.adopted {
			a.adoptData(s)
		}
	}
	for _, s := range a.services {
		wake = earliest(wake, a.reviewBlame(s, now))
	}
	for _, s := range a.services {
		if s.data != nil {
			a.standAside(s)
			wake = earliest(wake, a.reviewReaders(s, now))
			a.tellMachine(s, now)
		}
	}
	a.dataWake = wake
	return wake
}

// adoptData finds the latest activation that an earlier agent gave to a program which still runs.
func (a *Agent) adoptData(s *service) {
	d := s.data
	d.adopted = true
	for _, reader := range a.services {
		for _, p := range reader.state.GetPrograms() {
			for _, v := range a.versionsOf(p, s) {
				isRunning := p.Phase != api.Program_PHASE_DRAINING && p.Phase != api.Program_PHASE_ENDED
				if isRunning && v.Service == s.name && v.Activation > d.latest.GetActivation() {
					d.activate(s.name, v.Activation, v.Release, time.Duration(p.StartedNs))
				}
			}
		}
	}
	if d.latest != nil {
		d.turnSpentOn = d.latest.Release
		d.program.Candidate = true // Its machine accepts it if it has succeeded.
		a.noteDataInUse(s)
	}
}

// reviewReaders works out whether the activation serves, and since when it has been healthy.
func (a *Agent) reviewReaders(s *service, now time.Duration) (wake time.Duration) {
	d, p := s.data, s.data.program
	if d.waitsFor = ""; p == nil || d.failed {
		return 0
	}
	passing, unchecked, since := true, "", p.StartedNs
	for _, reader := range a.readersOf(s) {
		program, offer := serving(reader.state), a.offerTo(reader.name, s.name)
		lacks := func(v *api.DataVersion) bool { return !offer.IsIn(program, v) || v.Loading || v.Failure != "" }
		if !program.GetHealthy() || slices.ContainsFunc(a.versionsOf(program, s), lacks) {
			d.waitsFor = reader.name
			delete(d.streaks, reader)
			continue
		}
		if program.Unchecked {
			unchecked = "its reader " + reader.name + " cannot be checked: " + program.WhyUnchecked
		}
		passing = passing && program.HealthySinceNs != 0
		since = max(since, d.extendStreak(reader, program, a.versionsOf(program, s)))
	}
	p.Healthy, p.HealthySinceNs, p.Unchecked, p.WhyUnchecked = d.waitsFor == "", 0, unchecked != "", unchecked
	if p.Healthy && p.Phase == api.Program_PHASE_STARTING {
		p.Phase, p.ReadyNs = api.Program_PHASE_SERVING, max(since, 1)
	}
	if p.Healthy && passing {
		p.HealthySinceNs = max(since, p.ReadyNs)
	}
	if speaksAt := time.Duration(p.StartedNs) + quietFor; d.waitsFor != "" && now < speaksAt {
		d.waitsFor = ""
		return speaksAt
	}
	return 0
}

// extendStreak returns since when a reader that is healthy on the data has been so. A switch to another healthy program is no break.
func (d *dataHolder) extendStreak(reader *service, p *api.Program, versions []*api.DataVersion) (sinceNs int64) {
	s, known := d.streaks[reader]
	switch {
	case p.HealthySinceNs == 0:
		return s.ns
	case !known || s.program == p.Id && s.programSince != p.HealthySinceNs:
		s.ns = p.HealthySinceNs
		for _, v := range versions {
			s.ns = max(s.ns, v.ConfirmedNs)
		}
	}
	s.program, s.programSince = p.Id, p.HealthySinceNs
	d.streaks[reader] = s
	return s.ns
}

// tellMachine gives a data service's machine the stand-in's state, if that has changed.
func (a *Agent) tellMachine(s *service, now time.Duration) {
	d := s.data
	answered := true
	for reader, number := range d.awaited {
		answered = answered && (reader.state.GetDone() >= number || reader.state.GetUnresponsive())
	}
	if answered && d.ping != 0 {
		d.done, d.ping, d.awaited = d.ping, 0, nil
	}
	state := &api.SupervisorState{Done: d.done, Traffic: d.meters, AtNs: d.told.GetAtNs()}
	if d.program != nil {
		state.Programs = []*api.Program{d.program}
	}
	if d.told != nil && proto.Equal(state, d.told) && d.waitsFor == s.saidToWaitFor {
		return
	}
	// It is only as recent as what the readers' supervisors have said.
	readers := a.readersOf(s)
	for _, reader := range readers {
		state.AtNs = max(state.AtNs, reader.state.GetAtNs())
	}
	if len(readers) == 0 {
		state.AtNs = int64(now)
	}
	d.told, s.saidToWaitFor = proto.CloneOf(state), d.waitsFor
	a.noteEvents(s, d.told)
	s.touch().Supervisor(d.told)
}

// afterStep passes on what one service's step means for the data services, or for their readers.
func (a *Agent) afterStep(s *service) {
	if a.followKind(s); s.data == nil {
		for _, data := range a.services {
			if data.data != nil && data.machine.PermitIsNewlyWanted() {
				data.touch()
			}
		}
		a.dataIsStale = true // It may have come to want a program that reads data.
		return
	}
	if s.report != nil && s.report.Trouble == "" && s.data.standsAside {
		s.report.Trouble = "keeps to the good version for now, to show what caused a reader's failure"
	} else if s.report != nil && s.report.Trouble == "" && s.data.waitsFor != "" {
		s.report.Trouble = fmt.Sprintf("waiting for %s to be healthy on build %s", s.data.waitsFor, fleet.Short(s.data.latest.Release.Build))
	}
	a.dataIsStale = true
	for _, name := range s.allowedReaders() {
		if reader := a.service(name); reader != nil && reader.data == nil {
			reader.touch()
		}
	}
}
