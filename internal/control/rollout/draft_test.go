package rollout_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func draft(by, word string) *api.Command {
	return &api.Command{By: by, Kind: &api.Command_RegisterBuild{
		RegisterBuild: &api.RegisterBuildRequest{Build: statetest.BuildID(word), Draft: true},
	}}
}

// wantDraft checks who is told to fetch a draft, and whether hosts are told to keep it.
func (r *rig) wantDraft(word string, stores, hosts, kept bool) {
	r.T.Helper()
	r.runFor(time.Second)
	id := statetest.BuildID(word)
	got := [3]bool{
		slices.ContainsFunc(r.Catalogue().Builds, func(e *api.CatalogueEntry) bool { return e.Stage.Build == id }),
		slices.ContainsFunc(r.goal.Stage, func(s *api.Stage) bool { return s.Build == id }),
		slices.Contains(r.goal.Drafts, id),
	}
	if want := [3]bool{stores, hosts, kept}; got != want {
		r.T.Fatalf("that stores fetch %s, that hosts do, and that they keep it is %v, want %v", word, got, want)
	}
}

func TestDraftsAreStagedAndThenKeptUntilTheirRolloutEnds(t *testing.T) {
	r := newRig(t, 3, &api.Policy{BakeMs: 60_000})
	r.Must(draft("ann", "ninth"))
	r.wantDraft("ninth", true, true, true)
	r.Must(draft("ann", "third"))
	r.wantDraft("ninth", false, false, true)
	r.wantDraft("third", true, true, true)
	if r.Do(draft("bob", "other")).Err == nil {
		t.Fatal("one publisher's draft pushed out another's")
	}
	rollout := r.ship("v1")
	r.wantDraft("third", false, false, true)
	r.ending(rollout)
	r.wantDraft("third", false, false, false)
}

func TestADraftCannotBeReadyOrRolledOut(t *testing.T) {
	r := newRig(t, 3, nil)
	r.Must(draft("ann", "third"))
	id := statetest.BuildID("third")
	r.leader.Inventory("store-a", &api.Inventory{Builds: []string{id}})
	r.leader.Inventory("store-b", &api.Inventory{Builds: []string{id}})
	r.wantDraft("third", true, true, true)
	if b, _ := r.FindBuild(id); b != nil || r.Do(statetest.Start("third")).Err == nil {
		t.Fatal("a draft was taken for a build")
	}
}

func TestADraftLastsAsLongAsItsPublisherWhoeverLeads(t *testing.T) {
	r := newRig(t, 3, nil)
	for range 3 {
		r.Must(draft("ann", "third"))
		r.elect()
		r.runFor(fleet.DraftLife - 2*time.Second)
		r.wantDraft("third", true, true, true)
	}
	r.runFor(time.Second)
	r.wantDraft("third", false, false, false)
	r.Must(draft("bob", "other"))
}

func TestADraftLeavesARunningRolloutAndAFrozenServiceAlone(t *testing.T) {
	r := newRig(t, 3, &api.Policy{WavesPercent: []float64{100}, BakeMs: 50_000})
	rollout := r.ship("v1")
	r.runFor(5 * time.Second)
	goal := r.goal
	r.Must(draft("ann", "third"))
	r.wantDraft("third", true, false, false)
	r.runFor(fleet.DraftLife)
	if r.wantDraft("third", false, false, false); r.goal != goal {
		t.Fatal("a draft changed the goal of a running rollout")
	}

	r.Must(draft("ann", "third"))
	r.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "holiday"}}})
	r.ending(rollout)
	r.wantDraft("third", true, false, false)
	r.Must(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	r.wantDraft("third", true, true, true)
}
