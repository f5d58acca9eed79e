package state_test

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/control/track"
)

func keptAndThawed(l *Log, last *api.Goal) { l.Must(keepOf(last, &api.KeepRequest{Thaw: true})) }

func TestAnAbortInALaterStageOutlastsARestore(t *testing.T) {
	for refusal, afterwards := range map[string]func(*Log){
		"frozen":         func(*Log) {},
		"has not passed": func(l *Log) { thawIfFrozen(l); shipped(l, "fix") },
	} {
		t.Run(refusal, func(t *testing.T) {
			l := stagedByHand(t, true)
			shipped(l, "bad")
			bad := l.Svc().Stable()
			l.Must(approvalOf(bad))
			keptAndThawed(l, restoredAfter(l, func() {
				l.Must(abortOrder(entered(l, 1, bad.Sequence)))
				afterwards(l)
			}))
			rejected(l, enter(1, bad.Sequence), refusal)
		})
	}
}

func TestKeepThawsOnlyIfNoLostFreezeStillHeld(t *testing.T) {
	for _, thawed := range []bool{false, true} {
		l := stagedByHand(t, false)
		keptAndThawed(l, restoredAfter(l, func() {
			if l.Must(freezeOf("the sale")); thawed {
				thawIfFrozen(l)
			}
		}))
		if frozen := l.Svc().FrozenBecause; (frozen == "") != thawed {
			t.Errorf("thawed before the restore: %v; frozen because %q", thawed, frozen)
		}
	}
}

func TestAPauseOfAnyWaveOutlastsARestore(t *testing.T) {
	for name, begin := range map[string]func(*Log) string{
		"none":     func(l *Log) string { l.Publish("v2"); return l.Must(Start("v2")).Rollout },
		"the last": func(l *Log) string { return opened(l, "v2") },
	} {
		for _, inBackup := range []bool{false, true} {
			l := stagedByHand(t, false)
			if inBackup {
				begin(l)
			}
			keptAndThawed(l, restoredAfter(l, func() {
				if !inBackup {
					begin(l)
				}
				l.Must(steerBy("ann", l.Svc().Running().Id, api.SteerRequest_ACTION_PAUSE))
			}))
			if r := l.Svc().Running(); r != nil && r.PausedBy == "" || r == nil && l.Svc().FrozenBecause == "" {
				t.Errorf("wave: %s; in the backup: %v; nothing holds the release up", name, inBackup)
			}
		}
	}
}

func TestKeepDoesNotThawWhatAnOverduePauseHasFrozen(t *testing.T) {
	l := stagedByHand(t, false)
	applyRun(l, true, mode("suspect"))
	l.Must(steerBy("ann", settingsOpened(l), api.SteerRequest_ACTION_PAUSE))
	last := restoredAfter(l, func() {})
	l.Time = track.GiveUpAt(l.Svc().Running())
	if keptAndThawed(l, last); !strings.Contains(l.Svc().FrozenBecause, "paused by ann") {
		t.Errorf("the service is frozen because %q", l.Svc().FrozenBecause)
	}
}
