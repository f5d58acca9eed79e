package state_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestBugOR61AnAbortInALaterStageBringsTheOldSecretBack(t *testing.T) {
	l := New(t, 3, nil)
	onlyFor := func(regions ...string) {
		hosts := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: regions}}}
		applyRun(l, false, func(run *api.Run) {
			run.Overrides = []*api.Override{{Hosts: hosts, Secrets: map[string]*api.SecretRef{"PASSWORD": {Name: "main"}}}}
		})
	}
	holdSecret(l, "old")
	onlyFor("a", "b", "c")
	shipped(l, "v1")
	inStages(l, 2)
	onlyFor("a", "b")
	holdSecret(l, "new")
	shipped(l, "v2")
	running := entered(l, 1, l.Svc().Stable().Sequence)
	l.Must(reach(running, 0))
	if l.Do(abortOrder(running)).Err == nil && l.Svc().StableIn(1).Run.Overrides[0].Secrets["PASSWORD"].Id != "new" {
		t.Error("region b has the old value again")
	}
}
