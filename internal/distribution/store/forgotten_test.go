package store

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAnEmptyStoreFetchesAndKeepsWhatAnotherHasOfAForgottenService(t *testing.T) {
	s, c := &retentionRun{retention: retention{grace: fleet.UnlistedGrace}}, restored(catalogue(5))
	c.Forgotten = []*api.CatalogueEntry{{Service: "newer", Stage: &api.Stage{Build: "a", Stored: true}, Held: true}}
	s.leads(1, c, 2*fleet.UnlistedGrace)
	lacking := newBacklog()
	lacking.list(s.toFetch(), false, s.now)
	if saved := s.toSave(); lacking.behind(&api.Inventory{}, s.now) != 1 || !slices.Equal(saved.Forgotten, []string{"a"}) || saved.Services["a"][0] != "newer" {
		t.Errorf("it fetches %v, and saves %v", s.toFetch().Builds, saved)
	}

	s.now += keepForgottenFor
	s.leads(2, c, 2*fleet.UnlistedGrace)
	if s.leads(3, c, 0); len(s.kept()) > 0 || len(s.toFetch().Builds) > 0 {
		t.Error("the stores keep each other's copies for ever")
	}
}

func TestNoBuildIsRemovedForADecisionThatMayBeLost(t *testing.T) {
	s := &retentionRun{retention: retention{grace: fleet.UnlistedGrace}}
	s.leads(1, catalogue(5, "a"), 0)
	s.leads(1, catalogue(6), 0)
	for range 4 {
		s.doubtCatalogue(s.now)
		s.leads(1, nil, fleet.UnlistedGrace/2)
	}
	if len(s.dropped) > 0 {
		t.Fatal("it is removed while the decision is not durable")
	}
	if s.leads(1, nil, fleet.UnlistedGrace); len(s.dropped) != 1 {
		t.Error("it is never removed")
	}
}

func TestBarsOutlastAStoresRestartAndAreOfferedOnlyAfterALoss(t *testing.T) {
	path := filepath.Join(t.TempDir(), barsName)
	bars := openBars(path)
	bars.take([]*api.ServiceBars{{Service: "search", Digests: fleet.BarDigest("a"), History: "first"}})
	must(t, bars.save())
	if bars = openBars(path); len(bars.ofOtherHistories("first")) != 0 || len(bars.ofOtherHistories("restored")) != 1 {
		t.Errorf("it has %v", bars.byService)
	}
}
