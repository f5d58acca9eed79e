package explore

import (
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the feature Tryouts. It plays their operators and their builder, and checks that unmerged code stays on its own hosts.

func (p *people) orderTryout() {
	order := &api.TryRequest{Ref: fmt.Sprint("pr-", p.Random.IntN(3)), End: p.chance(0.2)}
	if !order.End {
		order.Count, order.DurationMs = uint32(p.Random.IntN(4)), pick(p.run, []int64{1000, 5000, 30_000})
	}
	p.order(&api.Command{Kind: &api.Command_Try{Try: order}})
}

func (w *run) prepareTryouts() {
	w.tryouts = map[string]*build{}
	w.every(time.Second, w.buildTryouts)
}

// buildTryouts takes the next step for each that waits for a builder.
func (w *run) buildTryouts() {
	if len(w.Log.Truth.Services()) == 0 {
		return
	}
	for _, t := range w.service().TryoutsToBuild() {
		if w.tryouts[t.Id] == nil {
			var d *defect
			if w.chance(0.3) {
				d = w.people.drawDefect()
			}
			w.tryouts[t.Id] = w.source.buildByHand(d)
		}
		if id := w.tryouts[t.Id].id; len(w.service().Build(id).GetStores()) == 0 {
			w.people.publish(&api.RegisterBuildRequest{Build: id})
		} else {
			w.people.send(&api.Command{Kind: &api.Command_ReportTryout{ReportTryout: &api.TryoutReport{Tryout: t.Id, Commit: t.Id, Build: id}}})
		}
	}
}

// checkTryouts follows each command that has been carried out.
func (c *checker) checkTryouts(cmd *api.Command) {
	w, svc := c.w, c.w.service()
	if w.tryouts == nil {
		return
	}
	taken := 0
	for _, h := range w.hosts {
		a := fleet.Assign(svc.Goal, h.Node)
		if fleet.IsTryoutGroup(a.Group) {
			h.orderedOut, taken = true, taken+1
		}
		for id, tried := range w.tryouts {
			if slices.ContainsFunc(svc.Rollouts, func(r *api.Rollout) bool { return r.Release.Build == tried.id && r.ChosenBecause == "" }) {
				continue // An operator has uploaded the same bytes, and shipped them by hand.
			}
			t := svc.Tryout(id).GetTryout()
			mayRun := t.GetState() == api.Tryout_STATE_RUNNING && slices.Contains(t.Hosts, h.Name) && h.stage() == 0
			if a.Release.GetBuild() == tried.id && !mayRun || a.Fallback.GetBuild() == tried.id || svc.Barred(tried.id) != nil {
				w.violate("P4", "the build of tryout %s is barred, or is meant for %s", id, h.Name)
			}
		}
	}
	if 2*taken > len(w.hosts) {
		w.violate("P4", "tryouts have %d of %d hosts", taken, len(w.hosts))
	}
	for _, r := range svc.TryoutRollouts() {
		if r.Ending == nil {
			c.watching(r.Id).isTryout = true
		}
	}
	if cmd.Tryout == "" {
		return
	}
	switch r := svc.Rollout(cmd.Tryout); {
	case cmd.GetFail().GetCause() == api.Cause_CAUSE_VERDICT:
		w.counts[TryoutsFailed]++
	case cmd.GetSucceed() != nil:
		w.counts[TryoutsPassed]++
		for _, name := range svc.Tryout(r.Id).Tryout.Hosts {
			if !slices.Contains(slices.Concat(r.Ending.Excluded, r.Ending.Left), name) && !c.hasBaked(w.hostNamed[name], r) {
				w.violate("P6", "tryout %s has passed, and %s was not healthy on it throughout", r.Id, name)
			}
		}
	}
}

// unconvergedTryout names one that has yet to end or to give back its hosts, or is empty.
func (c *checker) unconvergedTryout() string {
	for _, t := range c.w.service().Tryouts {
		if !fleet.TryoutHasEnded(t.Tryout) || c.w.service().PinOf(t) != nil {
			return "tryout " + t.Tryout.Id + " of " + fleet.DescribeTryout(t.Tryout)
		}
	}
	return ""
}
