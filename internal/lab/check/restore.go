package check

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// longestPermit is how long an extended permit can outlast the majority that gave it.
const longestPermit = 51 * second / 10

// A window is the time from a backup to its restore. The restore keeps what was decided before the window, and undoes what
// was decided in it.
type window struct {
	backup, restore task
	before          *record // the era that ends as the restore begins
}

// eras splits a history at each restore. Each era starts at the beginning of the history, but leaves out the windows that
// earlier restores undid. It is checked as if the controllers had been down during those windows.
func (r *record) eras(events []history.Event) (eras []*record) {
	var lost []window
	era := func(events []history.Event) *record {
		for _, w := range lost {
			events = r.without(events, w)
		}
		era := newRecord(events)
		era.lost = lost
		return era
	}
	var backup task
	for _, c := range r.tasks {
		if c.What == history.Backup {
			backup = c
		} else if c.What == history.Restore {
			end := slices.IndexFunc(events, func(e history.Event) bool { return moment(e.At) >= c.began })
			before := era(events[:end])
			before.unlisted = before.rolloutsOnlyInReadings(backup.began)
			eras, lost = append(eras, before), append(lost, window{backup, c, before})
		}
	}
	if lost == nil {
		return []*record{r}
	}
	return append(eras, era(events))
}

// without returns a history without the answers that clients got during a window.
func (r *record) without(events []history.Event, w window) (kept []history.Event) {
	// A relay goes on showing undone state until it learns of the restore, which raises every epoch. Readings below the
	// first epoch after the restore are therefore dropped.
	restoredEpoch := map[string]uint64{}
	for service, goals := range r.goals {
		if i := slices.IndexFunc(goals, func(g goal) bool { return g.invoked > w.restore.began }); i >= 0 {
			restoredEpoch[service] = goals[i].Goal.GetEpoch()
		}
	}
	ran := map[string]bool{}
	for _, e := range events {
		at := moment(e.At)
		within := w.backup.began <= at && at < w.restore.began
		switch c := e.Call; {
		case e.Process != nil && within:
			ran[e.Process.Build] = true
		case e.Reading != nil && at >= w.backup.began && (within || e.Reading.Epoch < restoredEpoch[e.Reading.Service]),
			c != nil && within && moment(c.Invoked) > w.backup.done,
			e.Commit != nil && within,
			// A build that first ran in the window has to become ready again after the restore.
			c != nil && c.Method == "GetBuild" && ran[parse(c.Request, &api.GetBuildRequest{}).(*api.GetBuildRequest).Build]:
			continue
		case c != nil && within && c.Fate == history.OK:
			inDoubt := *c
			inDoubt.Fate, e.Call = history.Unknown, &inDoubt
		case e.Maintenance == w.backup.Maintenance:
			// The outage starts to lift as soon as it is placed. It is then possible throughout but never certain, so it
			// excuses delays and no rule expects refusals because of it.
			kept = append(kept, history.Event{At: e.At, Fault: r.outage(w, false)})
		case e.Maintenance == w.restore.Maintenance:
			kept = append(kept, history.Event{At: e.At, Fault: r.outage(w, true)})
		}
		kept = append(kept, e)
	}
	return kept
}

func (r *record) outage(w window, undone bool) *history.Fault {
	f := &history.Fault{
		ID: -int(w.backup.began), Began: time.Duration(w.backup.began), Undone: undone,
		Spec: scenario.Fault{Do: scenario.Kill, Target: scenario.Target{Role: scenario.Controller}},
	}
	for _, n := range r.role(scenario.Controller) {
		f.Nodes = append(f.Nodes, n.Name)
	}
	return f
}

// ofLostGoal reports whether an activation may follow a goal that a restore undid. Either it happened in a window, and the
// previous era checks it, or it ran on into the restore and the previous era's goal allows it, or a cut-off host returned to a
// build that it ran in a window.
func (r *record) ofLostGoal(h *instance, a activation) bool {
	return slices.ContainsFunc(r.lost, func(w window) bool {
		within := func(from, until moment) bool { return until >= w.backup.began && from <= w.restore.began }
		if within(a.from, a.until) && a.until < w.restore.began {
			return true
		}
		// A program on a shared socket begins to answer when it is ready, with no further step by its host. If it was started in
		// the window, when it may have had a permit, the old goal covers that until the restore is sure to have taken effect.
		answersByItself := r.Scenario.Service(h.service).Front == "inherit" && within(a.forked, a.started) && a.from <= w.restore.done &&
			w.before.ever(a.forked-longestPermit, a.forked, func(t moment) bool { return !w.before.tickAt(t).leaderless })
		// A permit outlasts the controllers that gave it, even if their restore has begun meanwhile.
		outlasted := a.verb == "started" && w.restore.began < a.forked && a.forked <= w.restore.done && w.before.tickAt(w.restore.began).leaderless &&
			w.before.ever(a.forked-longestPermit, w.restore.began, func(t moment) bool { return !w.before.tickAt(t).leaderless })
		if within(a.from, a.until) || answersByItself || outlasted {
			if _, why := w.before.whyForbidden(h, a); why == "" {
				return true
			}
		}
		return a.from > w.restore.began && r.mayBeIsolated(h, a) &&
			slices.ContainsFunc(h.processes, func(p *process) bool { return p.Build == a.Build && within(p.forked, p.signalled) })
	})
}

// rolloutsOnlyInReadings returns the rollouts that a leader's status first showed after some moment, and that no call did. The lab asks for
// each that it sees there, but the controllers may be destroyed first. Only the build and the outcome of such a rollout are known.
func (r *record) rolloutsOnlyInReadings(since moment) (found []*rollout) {
	byID := map[string]*rollout{}
	for _, s := range r.readings {
		listed := slices.ContainsFunc(r.rollouts, func(o *rollout) bool { return o.Id == s.Rollout })
		if s.Rollout == "" || listed {
			continue
		}
		o := byID[s.Rollout]
		if o == nil {
			o = &rollout{Rollout: &api.Rollout{Id: s.Rollout, Service: s.Service}, seen: s.at, ended: never, withdrawn: never, recalled: never}
			o.ordered = o.seen - observationLag
			if byID[s.Rollout] = o; o.seen >= since {
				found = append(found, o)
			}
		}
		switch {
		case s.Outcome == "" && s.Build != "":
			o.Release = &api.Release{Build: s.Build}
		case s.Outcome == scenario.Succeeded:
			o.Ending, o.ended = &api.Ending{Outcome: api.Outcome_OUTCOME_SUCCEEDED}, min(o.ended, s.at)
		case s.Outcome == scenario.RolledBack:
			o.Ending, o.ended = &api.Ending{Outcome: api.Outcome_OUTCOME_ROLLED_BACK}, min(o.ended, s.at)
		}
		if s.Withdrawn {
			o.withdrawn, o.recalled = min(o.withdrawn, s.at), min(o.recalled, s.at)
		}
	}
	// A list that was asked for afterwards should have had it.
	return slices.DeleteFunc(found, func(o *rollout) bool {
		return slices.ContainsFunc(r.calls, func(c *call) bool {
			request, _ := c.request.(*api.ListRolloutsRequest)
			return request.GetService() == o.Service && c.invoked > o.seen && len(c.rollouts()) > 0
		})
	})
}

// unlistedAllows reports whether a rollout that is known only from readings justifies an activation. No other rule sees such a rollout,
// so this one also demands that its build was not barred, and had passed the stage before the host's.
func (r *record) unlistedAllows(h *instance, a activation, o *rollout) bool {
	if o.Service != h.service || o.build() != a.Build || o.ordered > a.until {
		return false
	}
	stages := r.Scenario.Service(h.service).Stages
	stage := slices.IndexFunc(stages, func(s scenario.Stage) bool { return s.Region == h.Region })
	mayEnter := stage <= 0 || h.CanaryOf != ""
	for _, same := range r.rolloutsOf(o.Service) {
		if same.build() != o.build() {
			continue
		}
		if same.rejected() < o.ordered && !r.isOfSettings(same) && !r.mayBeLifted(o.Service, o.build(), max(same.ordered, same.running), o.seen) {
			return false
		}
		mayEnter = mayEnter || int(same.StageIndex) == stage-1 && same.succeeded()
	}
	_, why := r.forbids(h, a, o, nil)
	return mayEnter && why == ""
}

// mayHaveRestoredBar reports whether a rollout of a build was rejected in time to be in a backup that has been restored. If that was during
// the backup, only the era before has the answers that show it, and the verdict is judged there.
func (r *record) mayHaveRestoredBar(service, build string) bool {
	return slices.ContainsFunc(r.lost, func(w window) bool {
		return slices.ContainsFunc(w.before.rolloutsOf(service), func(o *rollout) bool {
			if o.build() != build || o.rejected() == never {
				return false
			}
			stamp, after := o.Ending.GetEnded(), max(o.ordered, o.running)
			if o.Withdrawal != nil {
				stamp = o.Withdrawal.Committed
			}
			for _, s := range o.sightings {
				if o.Withdrawal != nil && s.isRead() && s.Withdrawal == nil {
					after = max(after, s.invoked)
				}
			}
			if at, trusted := r.momentOf(stamp); trusted {
				after = max(after, at-stampError)
			}
			return after <= w.backup.done
		})
	})
}

// startedInAWindow reports whether a process followed a goal that a restore has undone. Its host may have deleted the older builds.
func (r *record) startedInAWindow(p *process) bool {
	return p != nil && slices.ContainsFunc(r.lost, func(w window) bool { return w.backup.began <= p.forked && p.forked <= w.restore.began })
}

// lostAfter is the start of the first window that is not over at a moment, or never.
func (r *record) lostAfter(t moment) moment {
	if i := slices.IndexFunc(r.lost, func(w window) bool { return w.restore.began > t }); i >= 0 {
		return r.lost[i].backup.began
	}
	return never
}
