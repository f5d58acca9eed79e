package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func termBegins(begin *api.BeginTerm) *api.Command {
	return &api.Command{Kind: &api.Command_BeginTerm{BeginTerm: begin}}
}

func TestNoWallClockProvesThatABareMajorityHasShownNoRollback(t *testing.T) {
	l := New(t, 3, nil)
	opened(l, "v1")
	l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByStores: true}))
	if ending := l.Svc().Latest().Ending; ending.GetCause() != api.Cause_CAUSE_UNCONFIRMED {
		t.Errorf("on a clock that may have stood still, the ending is %v", ending)
	}
}

func TestTheMemberListCountsRetiredStores(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(change("h1", api.ChangeNodeRequest_ACTION_RETIRE))
	l.Must(change("store-b", api.ChangeNodeRequest_ACTION_RETIRE))
	l.Must(change("store-a", api.ChangeNodeRequest_ACTION_REVOKE))
	l.Must(&api.Command{Kind: &api.Command_RevokeTokens{}})
	if n := l.MemberList().StoreRetirements; n != 2 {
		t.Errorf("it counts %d", n)
	}
}

func TestARolloutThatSucceededAfterTheBackupKeepsItsEnding(t *testing.T) {
	for name, c := range map[string]struct {
		later    []string
		outage   time.Duration
		recorded bool
	}{
		"it is stable":        {},
		"it is the fallback":  {later: []string{"v3"}},
		"it is older":         {later: []string{"v3", "v4"}},
		"past its deadline":   {outage: 24 * time.Hour},
		"the record is asked": {recorded: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := New(t, 3, nil)
			shipped(l, "v1")
			running := opened(l, "v2")
			last := restoredAfter(l, func() {
				l.Must(succeed(running, 3))
				for _, build := range c.later {
					shipped(l, build)
				}
				l.Time += c.outage
			})
			l.Must(keepOf(last, &api.KeepRequest{Recorded: c.recorded}))
			if ending := l.Svc().Rollout(running).Ending; ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED || l.Svc().Stable().Rollout != last.Stable.Rollout {
				t.Errorf("its ending is %v, and the stable release %v", ending, l.Svc().Stable())
			}
		})
	}
}

func TestARolloutThatWasAbortedAfterTheBackupDoesNotGoOn(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	running := opened(l, "v2")
	last := restoredAfter(l, func() {
		l.Must(&api.Command{Kind: &api.Command_Steer{Steer: &api.SteerRequest{Rollout: running, Action: api.SteerRequest_ACTION_ABORT}}})
	})
	if l.Must(keepOf(last, &api.KeepRequest{Recorded: true})); l.Svc().Running() != nil {
		t.Error("it may now succeed")
	}
}

func TestKeepNeedsAGoalEvenIfTheRecordHasNoRelease(t *testing.T) {
	l := New(t, 3, nil)
	restoredAfter(l, func() { shipped(l, "v1") })
	rejected(l, keepOf(nil, &api.KeepRequest{}), "--recorded")
}

func TestARestoreRevivesNoToken(t *testing.T) {
	l, hash := New(t, 1, nil), Hash("token")
	l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: &api.Token{Hash: hash, Role: api.Role_ROLE_VIEW, TtlMs: 60_000}}})
	restoredAfter(l, func() {})
	if _, err := l.Token(hash); err == nil {
		t.Error("a token that may have been used, or have expired, is accepted")
	}
}

func TestNothingReissuesADeletionFromBeforeARestore(t *testing.T) {
	l := New(t, 3, nil)
	spec := l.Svc().Spec
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	last := restoredAfter(l, func() {
		l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
		shipped(l, "v1")
	})
	for _, cmd := range []*api.Command{
		{Kind: &api.Command_RotateKeys{RotateKeys: &api.Keys{Generation: 1}}}, termBegins(&api.BeginTerm{LostEntries: true, ByStores: true}),
	} {
		if l.Must(cmd); l.Svc().Goal.Epoch > last.Epoch {
			t.Fatalf("after %v, hosts would obey %v", cmd, l.Svc().Goal)
		}
	}
}

func TestExcludingAHostDoesNotHideItsLostLabels(t *testing.T) {
	l := New(t, 1, nil)
	var certified *api.Node
	restoredAfter(l, func() {
		order := change("h1", api.ChangeNodeRequest_ACTION_LABEL)
		order.GetChangeNode().SetLabels = map[string]string{"tier": "db"}
		l.Must(order)
		certified = l.Node("h1")
	})
	exclusion := change("h1", api.ChangeNodeRequest_ACTION_EXCLUDE)
	exclusion.GetChangeNode().Confirmed = true
	if l.Must(exclusion); l.LostLabels(certified).GetSetLabels()["tier"] != "db" {
		t.Error("the host would get its old labels back")
	}
}

func TestAServiceThatOnlyItsHostsRememberCanBeKept(t *testing.T) {
	l := New(t, 3, nil)
	apply := &api.Command{Kind: &api.Command_ApplyService{ApplyService: l.Svc().Spec}}
	l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
	last := restoredAfter(l, func() {
		l.Must(apply)
		shipped(l, "v1")
	})
	if l.Must(apply); !l.Svc().MayRunUnrecorded {
		t.Error("its empty goal would stop its programs")
	}
	if l.Must(keepOf(last, &api.KeepRequest{})); l.Svc().MayRunUnrecorded || l.Svc().Stable().GetBuild() != BuildID("v1") {
		t.Errorf("the service is %v", l.Svc().ServiceRecord)
	}
}

func TestAServiceThatWasDeletedSinceARestoreIsCreatedAsUsual(t *testing.T) {
	for _, storeAway := range []bool{false, true} {
		l := New(t, 3, nil)
		spec := l.Svc().Spec
		l.Must(keepOf(restoredAfter(l, func() {}), &api.KeepRequest{}))
		l.Must(&api.Command{Kind: &api.Command_DeleteService{}})
		l.Must(termBegins(&api.BeginTerm{LostEntries: true, ByStores: true}))
		l.Must(&api.Command{Forgotten: storeAway, Kind: &api.Command_ApplyService{ApplyService: spec}})
		if l.Svc().Loss != nil || l.Svc().MayRunUnrecorded {
			t.Errorf("it gives out no goal: %v", l.Svc().ServiceRecord)
		}
	}
}

func TestAnEmptyRecordThatIsKeptWithoutAGoalStopsNoProgram(t *testing.T) {
	l := New(t, 3, nil)
	last := restoredAfter(l, func() { shipped(l, "v1") })
	if l.Must(keepOf(nil, &api.KeepRequest{Recorded: true})); !l.Svc().MayRunUnrecorded {
		t.Fatal("its empty goal would stop a host that nobody has asked")
	}
	if l.Must(keepOf(last, &api.KeepRequest{})); l.Svc().Stable().GetBuild() != BuildID("v1") {
		t.Errorf("the goal is %v", l.Svc().Goal)
	}
}
