package explore

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// What runs with data count.
const (
	DataReloads     = "changes of data in place"
	DataRestarts    = "restarts for data"
	BadDataBarred   = "bad data barred"
	BadCodeBarred   = "bad code barred"
	BadNotBarred    = "bad builds rolled back without a bar"
	SoundRolledBack = "sound builds rolled back, not by an order"
)

// dataChecks is what a dataRun has seen.
type dataChecks struct {
	hasFaults bool
	// lossAt has the times at which a fault killed a program. Two of those can make any release look bad.
	lossAt     []time.Duration
	acceptedAt map[string]time.Duration // by rollout
	ended      map[string]bool          // by rollout
	succeeded  map[string]bool          // by build
	// usedAt is when each host last had a healthy program serving on each build, and offAt when it last had no barred one.
	usedAt  map[[2]string]time.Duration
	offAt   map[string]time.Duration
	recalls map[string]dataRecall // by build
}

func newDataChecks() dataChecks {
	return dataChecks{
		acceptedAt: map[string]time.Duration{}, ended: map[string]bool{}, succeeded: map[string]bool{},
		usedAt: map[[2]string]time.Duration{}, offAt: map[string]time.Duration{}, recalls: map[string]dataRecall{},
	}
}

func (w *dataRun) Elected(t *world.Term, _ int)                    { w.counts[Elections]++; w.note("%s leads", t.Name) }
func (w *dataRun) Proposed(*world.Term, *api.Command)              {}
func (w *dataRun) GoalPublished(*api.Goal)                         {}
func (w *dataRun) Shown(*world.Term, *state.Service)               {}
func (w *dataRun) EndingShown(*api.Rollout)                        {}
func (w *dataRun) AgentStarting(*world.Host) hostdriver.Tracer     { return nil }
func (w *dataRun) Ordered(*world.Supervisor, *api.SupervisorOrder) {}

func (w *dataRun) Rejected(by *world.Process, err error) {
	w.violate("bug", "%s rejected a message: %v", by.Name, err)
}

func (w *dataRun) Committed(cmd *api.Command, result state.Result) {
	svc := w.truth(cmd.Service)
	if svc == nil {
		w.followLabels()
		return
	}
	w.note("commit %T of %s; error %v", cmd.Kind, cmd.Service, result.Err)
	w.followDataTurns(svc, cmd)
	w.checkDataTryouts(svc)
	for _, r := range svc.Rollouts {
		if _, seen := w.acceptedAt[r.Id]; !seen {
			w.acceptedAt[r.Id] = w.now()
		}
		if r.Ending != nil && !w.ended[r.Id] {
			w.ended[r.Id] = true
			w.checkEnding(svc, r)
		}
	}
}

// checkEnding requires that only a bad build is barred, and that only a sound one which programs have used succeeds.
func (w *dataRun) checkEnding(svc *state.Service, r *api.Rollout) {
	build, cause := r.Release.Build, r.Ending.Cause
	w.note("rollout %s of %s, of build %s, ends: %v %v: %s", r.Id, r.Service, fleet.Short(build), r.Ending.Outcome, cause, r.Ending.Reason)
	_, isBad := w.behaviours[build]
	if r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		w.counts[Successes]++
		if w.succeeded[build] = true; isBad {
			w.violate("P6", "build %s of %s is bad, and has succeeded", fleet.Short(build), r.Service)
		}
		w.noteUse()
		for _, h := range w.dataHosts {
			used := w.usedAt[[2]string{h.Name, build}]
			isCounted := fleet.Selects(svc.Spec.Hosts, h.Node) && !svc.Pinned().Contains(h.Number)
			if fleet.IsDataService(svc.Spec.Run) && h.movedAt >= w.acceptedAt[r.Id] {
				continue // A rollout does not count a host that joins while it runs.
			}
			if r.Previous != nil && isCounted && w.now()-used > freshWithin+maxFaultLength*time.Duration(min(w.counts[Faults], 1)) {
				w.violate("P6", "build %s of %s has succeeded, and %s was not healthy on it", fleet.Short(build), r.Service, h.Name)
			}
		}
		return
	}
	losses := slices.DeleteFunc(slices.Clone(w.lossAt), func(at time.Duration) bool { return at < w.acceptedAt[r.Id] })
	switch byOrder := cause == api.Cause_CAUSE_OPERATOR || cause == api.Cause_CAUSE_OVERTAKEN; {
	case byOrder:
	case cause == api.Cause_CAUSE_VERDICT && !isBad && len(losses) >= 2:
		w.excuses["programs were killed twice"]++
	case cause == api.Cause_CAUSE_VERDICT && !isBad:
		w.violate("P9", "build %s of %s is sound, and has been barred: %s", fleet.Short(build), r.Service, r.Ending.Reason)
	case !isBad && !w.hasFaults && !fleet.TimedOut(cause):
		w.violate("P9", "build %s of %s is sound, and has been rolled back: %s", fleet.Short(build), r.Service, r.Ending.Reason)
	case !isBad:
		w.counts[SoundRolledBack]++
	case cause != api.Cause_CAUSE_VERDICT:
		w.counts[BadNotBarred]++
	case r.Service == leafService:
		w.counts[BadCodeBarred]++
	default:
		w.counts[BadDataBarred]++
	}
}

func (w *dataRun) ProgramChanging(e world.ProgramEvent) {
	h := w.dataHosts[e.Host.Number-1]
	w.note("%s: program %d of build %s %v", h.Name, e.Program.Pid, fleet.Short(e.Program.Release.Build), e.Change)
	w.noteUse()
	if e.Service == leafService && fleet.BoundsSwitching(w.truth(leafService).Spec.Policy) {
		w.checkDataReplica(h, e)
	}
	switch e.Change {
	case world.Starts:
		given := e.Order.GetStart().Data
		if len(given) != len(e.Program.Release.Run.Reads) {
			w.violate("P3", "%s started a program without all of its data", h.Name)
		}
		for _, v := range given {
			w.checkGiven(h, e.Program.Program, v)
		}
		if h.Serving(leafService).GetRelease().GetId() == e.Program.Release.Id {
			w.counts[DataRestarts]++
		}
	case world.IsGivenData:
		w.counts[DataReloads]++
		w.checkGiven(h, e.Program.Program, e.Order.GetChangeData().To)
	}
}

// checkGiven looks at data as a program gets it.
func (w *dataRun) checkGiven(h *dataHost, p *api.Program, v *api.DataVersion) {
	build := v.Release.Build
	w.note("%s: it gets build %s of %s", h.Name, fleet.Short(build), v.Service)
	assigned := fleet.Assign(w.truth(v.Service).Goal, h.Node)
	switch {
	case v.Service != fleet.DataServiceOn(p.Release.Run.Reads[v.Name], h.Node) || w.truth(v.Service).Build(build) == nil && !w.succeeded[build]:
		w.violate("P4", "%s gave a program build %s as its %s, which is another service's", h.Name, fleet.Short(build), v.Name)
	case !h.builds[build]:
		w.violate("P2", "%s gave a program build %s of %s, which is not on its disk", h.Name, fleet.Short(build), v.Service)
	case !w.succeeded[build] && assigned.Release.GetBuild() != build:
		w.violate("P5", "%s gave a program build %s of %s, which the goal does not assign to it", h.Name, fleet.Short(build), v.Service)
	}
}

func (w *dataRun) noteUse() {
	for _, h := range w.dataHosts {
		if p := h.Serving(neighbourService); p.GetHealthy() {
			w.usedAt[[2]string{h.Name, p.Release.Build}] = w.now()
		}
		if p := h.Serving(leafService); p.GetHealthy() {
			w.usedAt[[2]string{h.Name, p.Release.Build}], h.upAt = w.now(), w.now()
			for _, v := range p.Data {
				if !v.Loading && v.Failure == "" {
					w.usedAt[[2]string{h.Name, v.Release.Build}] = w.now()
				}
			}
		}
	}
}

// checkDataInUse runs once a second. A program's files stay on the disk, and it does not go on serving on data that is barred.
func (w *dataRun) checkDataInUse() {
	w.noteUse()
	w.checkListing()
	for _, h := range w.dataHosts {
		for _, p := range h.LivePrograms(leafService) {
			for _, build := range fleet.DataBuilds(p.Program) {
				if !h.builds[build] && p.ReadyNs != 0 {
					w.violate("P2", "%s has removed build %s, which a program is using", h.Name, fleet.Short(build))
				}
			}
		}
		isBarred := func(v *api.DataVersion) bool { return w.truth(v.Service).Barred(v.Release.Build) != nil }
		if data := h.Serving(leafService).GetData(); w.activeFaults > 0 || !slices.ContainsFunc(data, isBarred) {
			w.offAt[h.Name] = w.now()
		} else if within := 3 * backWithin; w.now()-max(w.offAt[h.Name], w.calmSince) > within {
			w.violate("P5", "%s still serves on barred data, after %v", h.Name, within)
		}
	}
}
