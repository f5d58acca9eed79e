package state_test

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestTheAbortOfABuildThatNoHostHasRunRejectsNoSettings(t *testing.T) {
	l := withPasswords(t)
	applyRun(l, true, mode("new"))
	l.Publish("v2")
	if l.Must(abortOrder(l.Must(Start("v2")).Rollout)); l.Svc().DueChanges() == nil {
		t.Fatalf("the settings are %v", l.Svc().PendingSettings())
	}
	own := l.Must(&api.Command{Kind: &api.Command_RollOutSettings{RollOutSettings: l.Svc().SettingsRevision}}).Rollout
	if l.Must(abortOrder(own)); l.Svc().SettingsRejectedWith() != own {
		t.Errorf("after the abort of their own rollout, the settings are %v", l.Svc().PendingSettings())
	}
}

func TestABuildThatIsWithdrawnWithEarlierSettingsIsBarred(t *testing.T) {
	for name, undo := range map[string]func(l *Log, settings *api.Release){
		"rollback": func(l *Log, settings *api.Release) {
			l.Must(rollbackBy(&api.RollbackRequest{Rollout: entered(l, 1, settings.Sequence)}))
		},
		"rollback just after a success": func(l *Log, settings *api.Release) {
			l.Must(succeed(entered(l, 1, settings.Sequence), 3))
			shipped(l, "unseen")
			rejected(l, rollbackOf("s1"), "would withdraw and bar")
			l.Time += 3 * time.Minute
			l.Must(rollbackOf("s1"))
		},
		"verdict": func(l *Log, settings *api.Release) {
			l.Must(fail(entered(l, 1, settings.Sequence), api.Cause_CAUSE_VERDICT))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := stagedByHand(t, false)
			changed(l, mode("bad"))
			settings := l.Svc().Stable()
			shipped(l, "v2")
			if undo(l, settings); l.Svc().Barred(BuildID("v2")) == nil || l.Svc().Barred(BuildID("v1")) != nil {
				t.Errorf("the bars are %v", l.Svc().Bars)
			}
		})
	}
}

func TestAValueThatIsCorrectedDuringItsSoakStaysAtItsGate(t *testing.T) {
	for _, ranFor := range []time.Duration{time.Minute, 2 * time.Hour} {
		l := withSoak(t, time.Hour)
		for _, value := range []string{"typo", "bad", "better"} {
			changed(l, mode(value))
			l.Must(setSecret("main", value))
			settled(l)
			l.Time += ranFor
		}
		l.Time += 2 * time.Hour
		for _, w := range l.Svc().Stages[1].Waiting {
			if replaced := w.Release.Run.Env["MODE"] != "better"; (l.Svc().Obsolete(1, w) != "") != (replaced && ranFor < time.Hour) {
				t.Errorf("%v has run for %v, and is obsolete because %q", w.Release.Run.Env, ranFor, l.Svc().Obsolete(1, w))
			}
		}
		if err := l.Do(enter(1, l.Svc().Stages[1].Waiting[1].Release.Sequence)).Err; (err == nil) != (ranFor > time.Hour) {
			t.Errorf("a second value that ran for %v gets the answer %v", ranFor, err)
		}
	}
}

func withSoak(t *testing.T, soak time.Duration) *Log {
	l := withPasswords(t)
	inStages(l, 2)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].SoakMs = soak.Milliseconds() }); err != nil {
		t.Fatal(err)
	}
	return l
}

func TestASecretThatIsRotatedMoreOftenThanTheSoakDoesNotShutTheGate(t *testing.T) {
	l := withSoak(t, 2*time.Hour)
	shipped(l, "v2")
	sequence := l.Svc().Stable().Sequence
	for _, value := range []string{"first", "second", "third"} {
		l.Must(setSecret("main", value))
		settled(l)
		wantRunning(l, "v2/"+value, "v1/"+value)
		l.Time += time.Hour
	}
	l.Must(succeed(entered(l, 1, sequence), 3))
	wantRunning(l, "v2/third", "v2/third")
}
