package explore

import (
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/hostdriver"
	"github.com/fleetwave/fleetwave/internal/lab/told"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// A dayObserver is the world's Observer on an ordinary day. After each entry of the log it tells the model what the API would show.
type dayObserver struct{ *dayRun }

func (d dayObserver) Committed(cmd *api.Command, result state.Result) {
	if cmd.Kind == nil {
		return
	}
	d.busyFor(0)
	view := d.view()
	d.note("commit %T by %q with key %q; rollout %q; error %v", cmd.Kind, cmd.By, cmd.Key, result.Rollout, result.Err)
	d.noteRollouts(view)
	if o, ordered := d.orderOf(cmd); !ordered {
		d.model.Changed(view)
	} else if result.Err != nil {
		d.counts[OrdersRefused]++
		d.model.Answered(o, told.Answer{Refusal: result.Err.Error()}, view)
	} else {
		d.counts[OrdersConfirmed]++
		d.model.Answered(o, told.Answer{Rollout: result.Rollout}, view)
	}
	d.reportViolations()
}

// noteRollouts traces each rollout that has begun, ended or been withdrawn.
func (d *dayRun) noteRollouts(view told.View) {
	for _, r := range view.Rollouts {
		what := RolloutsBegun
		switch {
		case r.Withdrawal != nil:
			what = Withdrawals
		case r.Ending.GetOutcome() == api.Outcome_OUTCOME_SUCCEEDED:
			what = Successes
		case r.Ending != nil:
			what = Rollbacks
		}
		if d.counted[r.Id] != what {
			d.counted[r.Id] = what
			d.counts[what]++
			d.note("ROLLOUT %s in stage %d is among the %s: build %.12s of %q without %v, with %v and %s. %s", r.Id, r.StageIndex, what,
				r.Release.Build, r.Release.Commit, r.Release.Without, r.Release.Run.Env, secretsOf(r.Release), r.Ending.GetReason())
		}
	}
}

func (d dayObserver) GoalPublished(goal *api.Goal) {
	d.lastGoal = goal
	d.checker.GoalPublished(goal)
}

func (d dayObserver) Elected(t *world.Term, lost int) { d.checker.Elected(t, lost) }
func (d dayObserver) AgentStarting(h *world.Host) hostdriver.Tracer {
	return d.checker.AgentStarting(h)
}
func (d dayObserver) Rejected(by *world.Process, err error) { d.checker.Rejected(by, err) }

func (dayObserver) Proposed(*world.Term, *api.Command)              {}
func (dayObserver) Shown(*world.Term, *state.Service)               {}
func (dayObserver) EndingShown(*api.Rollout)                        {}
func (dayObserver) Ordered(*world.Supervisor, *api.SupervisorOrder) {}
func (dayObserver) ProgramChanging(world.ProgramEvent)              {}

// view is what the API would show, if every entry of the log were durable.
func (d *dayRun) view() told.View {
	view := told.View{FleetFreezes: d.Log.Truth.FleetFreezes(), Secrets: d.Log.Truth.Secrets()}
	if len(d.Log.Truth.Services()) == 0 {
		return view
	}
	svc := d.service()
	view.Rollouts, view.Restart = svc.Rollouts, svc.Restart
	view.Service = &api.GetServiceResponse{
		Service: svc.Spec, ActiveRollout: svc.Running().GetId(), FrozenBecause: svc.FrozenBecause, AwaitsKeep: svc.Loss != nil,
		Head: svc.Head, AcceptedTip: svc.AcceptedTip, Hotfixes: svc.Hotfixes,
		FileVersion: svc.FileVersion, PendingSettings: svc.PendingSettings(), EarlierReleases: svc.EarlierReleases(), Freeze: svc.FreezeID(),
	}
	for _, t := range svc.Tryouts {
		view.Service.Tryouts = append(view.Service.Tryouts, t.Tryout)
	}
	for _, bar := range svc.Bars {
		view.Service.Barred = append(view.Service.Barred, &api.BarredBuild{Build: bar.Build, Bar: svc.BarID(bar.Build)})
	}
	for _, c := range svc.Commits {
		if c.HoldOrder != nil {
			view.Service.Held = append(view.Service.Held, &api.Change{Commit: c.Id})
		}
	}
	for stage := range max(1, len(svc.Spec.Stages)) {
		h := d.hosts[slices.IndexFunc(d.hosts, func(h *host) bool { return h.stage() == stage })]
		view.Stages = append(view.Stages, told.GoodFor(svc.Goal, func(a *api.Assignment) bool {
			return !strings.HasPrefix(a.Group, fleet.PinGroupPrefix) && fleet.Hosts(a.Hosts).Contains(h.Number)
		}))
	}
	view.Drained = map[string]bool{}
	for _, name := range d.Log.Truth.HostNames(svc.Drained()) {
		view.Drained[name] = true
	}
	view.Pinned = map[string]*api.Release{}
	for _, h := range d.hosts {
		if r := pinnedTo(svc.Goal, h); r != nil {
			view.Pinned[h.Name] = r
		}
	}
	return view
}

// A trueRepository is the told.Repository of a run.
type trueRepository struct{ *run }

// seenWithin is how long it may take builders to report a force push, even with an election meanwhile.
const seenWithin = 15 * time.Second

func (r trueRepository) Changes(build string) (commits []string, known bool) {
	if b := r.source.buildOf[build]; b != nil && !b.byHand {
		return idsOf(b.changes), true
	}
	return nil, false
}

func (r trueRepository) Needs(id string) []string { return idsOf(r.source.commits[id].needs) }
func (r trueRepository) Reverted(id string) bool  { return r.checker.wasReverted(r.source.commits[id]) }

func (r trueRepository) Stands(id string) bool {
	return slices.Contains(r.source.tree().changes, r.source.commits[id])
}

func (r trueRepository) Gone(id string) bool {
	at := r.source.commits[id].droppedAt
	return at > 0 && r.now() > at+seenWithin
}
