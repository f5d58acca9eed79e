package check

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A window is the time from a backup to its restore. What was decided before it must stay, and what was decided in it is
// undone.
type window struct{ backup, restore chore }

// eras splits a history at each restore. An era is the whole past as the fleet then knew it, and is judged as if the
// controllers had been down through the windows that it has lost.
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
	var backup chore
	for _, c := range r.chores {
		if c.What == history.Backup {
			backup = c
		} else if c.What == history.Restore {
			end := slices.IndexFunc(events, func(e history.Event) bool { return moment(e.At) >= c.began })
			eras, lost = append(eras, era(events[:end])), append(lost, window{backup, c})
		}
	}
	if lost == nil {
		return []*record{r}
	}
	return append(eras, era(events))
}

// without takes out of a history what clients were told in a window.
func (r *record) without(events []history.Event, w window) (kept []history.Event) {
	// A relay shows what was undone until it hears of the restore, which raises every epoch.
	anew := map[string]uint64{}
	for service, goals := range r.goals {
		if i := slices.IndexFunc(goals, func(g goal) bool { return g.invoked > w.restore.began }); i >= 0 {
			anew[service] = goals[i].Goal.GetEpoch()
		}
	}
	ran := map[string]bool{}
	for _, e := range events {
		at := moment(e.At)
		within := w.backup.began <= at && at < w.restore.began
		switch c := e.Call; {
		case e.Process != nil && within:
			ran[e.Process.Build] = true
		case e.Reading != nil && at >= w.backup.began && (within || e.Reading.Epoch < anew[e.Reading.Service]),
			c != nil && within && moment(c.Invoked) > w.backup.done,
			// Such a build has to become ready a second time.
			c != nil && c.Method == "GetBuild" && ran[parse(c.Request, &api.GetBuildRequest{}).(*api.GetBuildRequest).Build]:
			continue
		case c != nil && within && c.Fate == history.OK:
			inDoubt := *c
			inDoubt.Fate, e.Call = history.Unknown, &inDoubt
		case e.Chore == w.backup.Chore:
			// The fault is lifted as it is placed, so that it excuses much and demands nothing.
			kept = append(kept, history.Event{At: e.At, Fault: r.outage(w, false)})
		case e.Chore == w.restore.Chore:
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

// ofLostGoal reports whether an activation may be of a goal that was undone later: it fell in a window, where the era
// before judges it, or it is a cut-off host's return to a build that it ran there.
func (r *record) ofLostGoal(h *instance, a activation) bool {
	return slices.ContainsFunc(r.lost, func(w window) bool {
		within := func(from, until moment) bool { return until >= w.backup.began && from <= w.restore.began }
		return within(a.from, a.until) || a.from > w.restore.began && r.alone(h, a) &&
			slices.ContainsFunc(h.processes, func(p *process) bool { return p.Build == a.Build && within(p.forked, p.told) })
	})
}

// lostAfter is the start of the first window that is not over at a moment, or never.
func (r *record) lostAfter(t moment) moment {
	if i := slices.IndexFunc(r.lost, func(w window) bool { return w.restore.began > t }); i >= 0 {
		return r.lost[i].backup.began
	}
	return never
}
