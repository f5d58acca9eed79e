package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func withTwoProcessors(t *testing.T) *Log {
	l := New(t, 3, nil)
	l.MixProcessors("h3")
	shippedBundle(l, "a1", "b1")
	return l
}

func shippedBundle(l *Log, amd64, arm64 string) {
	l.T.Helper()
	id := l.Must(l.PublishBundle(amd64, arm64)).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
}

func TestABundleIsReadyOnlyWhileEachVariantIsInTwoRegions(t *testing.T) {
	l := withTwoProcessors(t)
	id := l.Must(l.PublishBundle("a2", "b2")).Rollout
	l.Register("b2", "store-a", "store-a2")
	rejected(l, open(id, 0), "two regions")
	l.Publish("b2")
	l.Must(open(id, 0))
}

func TestStoresAndHostsGetVariantsAgainstTheirOwnBases(t *testing.T) {
	l := withTwoProcessors(t)
	l.Must(l.PublishBundle("a2", "b2"))
	bases := map[string]string{}
	for _, entry := range l.Catalogue().Builds {
		bases[entry.Stage.Build] = entry.Stage.Base
	}
	if len(bases) != 4 || bases[BuildID("a2")] != BuildID("a1") || bases[BuildID("b2")] != BuildID("b1") {
		t.Errorf("the stores are to fetch %v", bases)
	}
	own := fleet.GoalFor(l.Svc().Goal, "arm64")
	if own.Stable.Build != BuildID("b1") || own.Stable.Id != l.Svc().Stable().Id || own.Stage[0].Build != BuildID("b2") || own.Stage[0].Base != BuildID("b1") {
		t.Errorf("an arm64 host follows %v", own)
	}
}

func TestVariantsAreKeptExactlyAsLongAsTheirBundles(t *testing.T) {
	l := withTwoProcessors(t)
	for i := range 30 {
		l.PublishBundle(fmt.Sprint("next", i), "b2")
	}
	bundles, variants := 0, map[string]bool{}
	for _, b := range l.Svc().Builds {
		bundles += min(1, len(b.Variants))
		for _, v := range b.Variants {
			if variants[v.Build] = true; l.Svc().Build(v.Build) == nil {
				t.Errorf("bundle %s has lost its variant for %s", b.Id, v.Processor)
			}
		}
	}
	// Those are the stable one and nine spares: a variant on its way into a bundle has taken the tenth place.
	if bundles != 10 || len(l.Svc().Builds) != bundles+len(variants) || !variants[BuildID("b1")] {
		t.Errorf("%d builds are kept, of which %d are bundles and %d their variants", len(l.Svc().Builds), bundles, len(variants))
	}
}

func TestABarHoldsForEachVariantThatNoGoodReleaseHas(t *testing.T) {
	l := withTwoProcessors(t)
	earlier := l.PublishBundle("a3", "b2")
	shippedBundle(l, "a1", "b2")
	l.Must(rollback())
	for _, start := range []*api.Command{earlier, l.PublishBundle("a4", "b2"), Start("b2")} {
		rejected(l, start, "barred")
	}
	shippedBundle(l, "a1", "b3")

	lift := liftBar("")
	lift.GetLiftBar().Build = Bundle("a1", "b2").Id
	if l.Must(lift); len(l.Svc().Bars) > 0 {
		t.Errorf("these bars are left: %v", l.Svc().Bars)
	}
}

func TestLiftingASharedBarLeavesTheOtherVariantBarred(t *testing.T) {
	l := withTwoProcessors(t)
	shippedBundle(l, "a2", "b2")
	l.Must(rollback())
	fixed, lift := l.PublishBundle("a2", "b3"), liftBar("")
	lift.GetLiftBar().Build = Bundle("a2", "b3").Id
	l.Must(lift)
	l.Must(fixed)
	rejected(l, l.PublishBundle("a2", "b2"), "barred")
	rejected(l, l.PublishBundle("a3", "b2"), "barred")
}

func TestBundlesAndTheirBarsOutlastARestore(t *testing.T) {
	l := withTwoProcessors(t)
	last := restoredAfter(l, func() {
		shippedBundle(l, "a2", "b2")
		l.Must(rollback())
		shippedBundle(l, "a3", "b3")
	})
	l.Must(keepOf(last, &api.KeepRequest{}))
	isNeeded := func(entry *api.CatalogueEntry) bool { return entry.Stage.Build == BuildID("b3") }
	if own := fleet.GoalFor(l.Svc().Goal, "arm64"); own.Stable.Build != BuildID("b3") || !slices.ContainsFunc(l.Catalogue().Builds, isNeeded) {
		t.Errorf("an arm64 host follows %v, and the stores keep %v", own, l.Catalogue())
	}
	rejected(l, l.PublishBundle("a4", "b2"), "barred")
}

func TestABundleIsRefusedWhileAgentsCannotChoose(t *testing.T) {
	l := New(t, 3, nil)
	rejected(l, l.PublishBundle("a1", "b1"), "fleetwave upgrade")
}

func TestAHostGetsNoSecretByChangingItsProcessor(t *testing.T) {
	l := withPasswords(t)
	err := applyChanged(l, func(s *api.Service) { s.Hosts, _ = fleet.ParseSelector("processor=arm64") })
	if err != nil {
		t.Fatal(err)
	}
	move := &api.Command{Kind: &api.Command_MoveNode{MoveNode: &api.Node{Name: "h1", Processor: "arm64"}}}
	rejected(l, move, "would get a secret")
	label := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
	label.GetChangeNode().SetLabels = map[string]string{"processor": "arm64"}
	l.Must(label)
	l.Must(move)
}

func registerFor(l *Log, word, processor, variantFor string) {
	request := &api.RegisterBuildRequest{Build: BuildID(word), Processor: processor, VariantFor: variantFor}
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: request}})
}

func TestRegisteringALiveBuildForOneProcessorTakesItFromNoHost(t *testing.T) {
	l := withTwoProcessors(t)
	shipped(l, "script")
	registerFor(l, "script", "amd64", "amd64")
	registerFor(l, "script", "amd64", "")
	if fleet.BuildFor(l.Svc().Goal.Bundles, BuildID("script"), "arm64") == "" {
		t.Errorf("the goal is %v", l.Svc().Goal)
	}
}

func TestTheFirstHostOfAProcessorIsToldWhatItCannotRunAndCommitsAreBuiltAgain(t *testing.T) {
	l := New(t, 3, nil)
	l.Publish("v1")
	registerFor(l, "v1", "amd64", "")
	id := l.Must(Start("v1")).Rollout
	l.Must(open(id, 0))
	l.Must(succeed(id, 3))
	l.Merge("c1")
	l.Built("c1")
	registerFor(l, "c1", "amd64", "")

	l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "new", Region: "a", Processor: "arm64"})
	if fleet.BuildFor(l.Svc().Goal.Bundles, BuildID("v1"), "arm64") != "" {
		t.Errorf("the goal is %v", l.Svc().Goal)
	}
	if l.MixProcessors("new"); !l.Svc().MayBuild(l.Svc().Commit(1)) {
		t.Errorf("the commit is %v", l.Svc().Commit(1))
	}
}

func TestBundlesThatAreWithdrawnTogetherEachGetTheirOwnBar(t *testing.T) {
	l := withTwoProcessors(t)
	back := rollback()
	back.GetRollback().To = l.Svc().Stable().Rollout
	shippedBundle(l, "a2", "b2")
	shippedBundle(l, "a3", "b2")
	l.Must(back)
	for _, amd64 := range []string{"a2", "a3"} {
		if !slices.Contains(l.Svc().Goal.Withdrawn, Bundle(amd64, "b2").Id) {
			t.Errorf("a host that is cut off may take the bundle with %s for a good one", amd64)
		}
		if l.Svc().Barred(BuildID(amd64)) == nil {
			t.Errorf("%s may come back in another bundle", amd64)
		}
	}
}
