package explore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has the feature Hotfixes. It plays their operators, their builder and their authors, and checks that the train undoes none.

// A hotfix is what has become of one outside the controllers.
type hotfix struct {
	build *build
	// merges are the commits with which its author has brought it to the branch. They do so again if one is dropped or reverted.
	merges []*commit
	ended  bool
}

func (p *people) orderHotfix() {
	order := &api.HotfixRequest{Ref: fmt.Sprint("fix-", p.orders), ReplaceLive: p.chance(0.5)}
	if known := p.service().Hotfixes; len(known) > 0 && p.chance(0.4) { // A repeat, or its end.
		order = &api.HotfixRequest{Ref: pick(p.run, known).Ref, End: p.chance(0.5)}
	}
	p.order(&api.Command{Kind: &api.Command_Hotfix{Hotfix: order}})
}

// tendHotfix takes the next step that the controllers are waiting for.
func (w *run) tendHotfix(mergeChance float64) {
	if len(w.Log.Truth.Services()) == 0 {
		return
	}
	listed := w.service().HotfixForBuilders()
	if listed == nil {
		return
	}
	h := w.hotfixes[listed.Id]
	if h == nil {
		var d *defect
		if w.chance(0.2) {
			d = w.people.drawDefect()
		}
		h = &hotfix{build: w.source.buildByHand(d)}
		w.hotfixes[listed.Id] = h
	}
	report := &api.HotfixReport{Hotfix: listed.Id, Commit: listed.Ref, Base: listed.Live, BaseIsLive: true, OnTop: listed.OnTopOf != ""}
	stands := func(c *commit) bool { return slices.Contains(w.source.tree().changes, c) }
	switch i := slices.IndexFunc(h.merges, stands); {
	case listed.Commit == "":
	case listed.Build == "" && len(w.service().Build(h.build.id).GetStores()) == 0:
		w.people.publish(&api.RegisterBuildRequest{Build: h.build.id})
		return
	case listed.Build == "":
		report.Build = h.build.id
	case i >= 0 && w.service().CommitByID(h.merges[i].id).GetRevertedBy() == "":
		report.Carriers = []string{h.merges[i].id}
	case w.chance(mergeChance):
		h.merges = slices.Insert(h.merges, 0, &commit{})
		w.people.push("the author of a hotfix", h.merges[0])
		return
	default:
		return
	}
	w.people.send(&api.Command{Kind: &api.Command_ReportHotfix{ReportHotfix: report}})
}

// prepareHotfixes takes the chance that an author merges theirs in any one second.
func (w *run) prepareHotfixes(mergeChance float64) {
	w.hotfixes = map[string]*hotfix{}
	w.every(time.Second, func() { w.tendHotfix(mergeChance) })
}

// checkHotfixes follows each command that has been carried out.
func (c *checker) checkHotfixes(cmd *api.Command) {
	w, svc := c.w, c.w.service()
	if !w.has[Hotfixes] || svc.ChangedIndex != w.Log.Truth.Index() {
		return
	}
	if cmd.GetStartHotfix() != "" && svc.Running() != nil {
		w.counts[HotfixesShipped]++
	}
	for _, record := range svc.Hotfixes {
		if h := w.hotfixes[record.Id]; h != nil && cmd.GetHotfix().GetEnd() && cmp.Or(cmd.GetHotfix().Ref, record.Ref) == record.Ref {
			h.ended = record.EndedBy != ""
		}
	}
	for _, r := range svc.Rollouts[max(0, len(svc.Rollouts)-2):] {
		overtaken := r.Ending.GetCause() == api.Cause_CAUSE_OVERTAKEN && r.Ending.Ended.FleetMs == w.Log.Truth.Now().FleetMs
		if overtaken && r.ChosenBecause == "" && (cmd.GetHotfix() != nil || cmd.GetStartHotfix() != "") {
			w.violate("P4", "a hotfix overtakes rollout %s, which an operator had ordered", r.Id)
		}
	}
	for _, h := range w.hotfixes {
		if cmd.GetDepart() == nil || h.ended || svc.Stable().GetBuild() != h.build.id {
			continue
		}
		w.counts[HotfixesReplaced]++
		carried := w.source.buildOf[svc.Running().Release.Build].changes
		if !slices.ContainsFunc(h.merges, func(merge *commit) bool { return slices.Contains(carried, merge) }) {
			w.violate("P4", "the train replaces the hotfix %s with a build that lacks its change", fleet.Short(h.build.id))
		}
	}
}
