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
	for name, set := range map[string]func(*Log, string){
		"setting": func(l *Log, value string) { changed(l, mode(value)) },
		"secret":  func(l *Log, value string) { rotated(l, value) },
	} {
		for _, ranFor := range []time.Duration{time.Minute, 2 * time.Hour} {
			l := withPasswords(t)
			inStages(l, 2)
			if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].SoakMs = time.Hour.Milliseconds() }); err != nil {
				t.Fatal(err)
			}
			set(l, "first")
			l.Time += ranFor
			set(l, "second")
			l.Time += 2 * time.Hour
			if err := l.Do(enter(1, l.Svc().Stages[1].Waiting[0].Release.Sequence)).Err; (err == nil) != (ranFor > time.Hour) {
				t.Errorf("a %s that ran for %v gets the answer %v", name, ranFor, err)
			}
		}
	}
}

func TestASecretThatIsRotatedMoreOftenThanTheSoakDoesNotShutTheGate(t *testing.T) {
	l := withPasswords(t)
	inStages(l, 2)
	if err := applyChanged(l, func(spec *api.Service) { spec.Stages[1].SoakMs = (2 * time.Hour).Milliseconds() }); err != nil {
		t.Fatal(err)
	}
	for _, value := range []string{"first", "second", "third"} {
		rotated(l, value)
		l.Time += time.Hour
	}
	entered(l, 1, l.Svc().Stages[1].Waiting[1].Release.Sequence)
}
