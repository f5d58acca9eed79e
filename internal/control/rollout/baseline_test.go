package rollout_test

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func neverHigh(*rig, *host) bool { return false }

// The monitoring keeps its data for two minutes, and the commit that is rolled back has been live for two days.
func TestAFixIsNotComparedWithATimeOfWhichNoDataIsLeft(t *testing.T) {
	for _, spec := range []*api.Comparison{byRatio, byCommand} {
		r := newGaugeRig(t, spec, 20*time.Second, neverHigh)
		r.land("bad")
		r.untilShipped("bad")
		r.runFor(time.Minute)
		r.Time += 48 * time.Hour
		r.runFor(time.Minute)
		r.order(&api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: r.Svc().Latest().Id}}})
		r.runUntil("the withdrawal", func() bool { return r.Svc().Stable().Commit == "c1" })
		left := r.Stamp().WallUnixMs
		r.compare = func(q *rollout.Analysis) rollout.Finding {
			if q.ForFigure || q.Old.AsOfUnixMs != 0 && q.Old.Figure == nil && fleet.Millis(q.Old.AsOfUnixMs-left) < 20*time.Second {
				t.Errorf("by %s it asks about a time that is long past, or that the withdrawn build has marked: %+v", spec.Name, q)
			}
			return rollout.Finding{Result: rollout.Good}
		}
		r.Merge("fix")
		r.Must(thawOrder())
		r.Svc().Spec.Policy.DeadlineMs = 120_000
		wantSuccess(t, r.ending(r.ship("by hand")))
	}
}

func TestAWallClockThatIsSetBackDoesNotMoveTheBaselineIntoTheRollout(t *testing.T) {
	r := newGaugeRig(t, byCommand, 20*time.Second, neverHigh)
	r.WallOffset = time.Hour
	v2 := r.ship("v2")
	r.untilWave(1)
	accepted, asked := r.Time, false
	r.WallOffset = 0
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if ago := fleet.Millis(r.Stamp().WallUnixMs - q.Old.AsOfUnixMs); q.Old.AsOfUnixMs != 0 {
			if asked = true; (ago - (r.Time - accepted)).Abs() > 2*time.Second {
				t.Fatalf("%v into the rollout it is compared with %v ago", r.Time-accepted, ago)
			}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	if wantSuccess(t, r.ending(v2)); !asked {
		t.Error("it was not compared with the past")
	}
}

func TestARolloutKeepsItsComparisonsAndSaysSo(t *testing.T) {
	r := newGaugeRig(t, byRatio, 20*time.Second, neverHigh)
	own := rollout.Finding{}
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Query != byRatio.Query {
			return rollout.Finding{}
		}
		return own
	}
	v2 := r.ship("v2")
	r.runFor(time.Minute)
	r.applyChange(func(s *api.Service) {
		s.Policy.Comparisons[0].Query, s.Policy.Comparisons[0].PassIfMissing = "$hosts of the next build", true
	})
	if r.runFor(time.Minute); !strings.Contains(r.waitingFor(), "count only from the next rollout") {
		t.Errorf("it is waiting for %q", r.waitingFor())
	}
	own.Result = rollout.Bad
	wantCause(t, r.ending(v2), api.Cause_CAUSE_VERDICT)
}

func TestAQueryByBuildSparesNoSettingsThatFailBesideTheOldHosts(t *testing.T) {
	r := newGaugeRig(t, byRatio, 20*time.Second, neverHigh)
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.Name == byRatio.Name {
			return rollout.Finding{Result: rollout.Bad}
		}
		return rollout.Finding{Result: rollout.Good}
	}
	r.applyChange(func(s *api.Service) {
		byBuild := fleet.ShallowCopy(byRatio)
		byBuild.Name, byBuild.Query = "latency", "latency{build='$build'}[$window]"
		s.Run.Env, s.Policy.Comparisons = map[string]string{"MODE": "bad"}, append(s.Policy.Comparisons, byBuild)
	})
	wantCause(t, r.ending(r.ship("c1")), api.Cause_CAUSE_VERDICT)
}

func TestAQueryByBuildDoesNotCompareNewSettingsWithThemselves(t *testing.T) {
	byBuild := fleet.ShallowCopy(byRatio)
	byBuild.Query = "errors{build='$build'}[$window]"
	r := newGaugeRig(t, byBuild, 20*time.Second, neverHigh)
	r.compare = func(q *rollout.Analysis) rollout.Finding {
		if q.New.Build == q.Old.Build && q.Old.AsOfUnixMs == 0 {
			return rollout.Finding{Result: rollout.Good}
		}
		return rollout.Finding{Result: rollout.Bad}
	}
	r.applyChange(func(s *api.Service) { s.Run.Env = map[string]string{"MODE": "bad"} })
	again := r.ship("c1")
	if ending := r.ending(again); len(r.Svc().Rollout(again.Id).Waves) != 1 || !ending.WorseWithoutControl {
		t.Errorf("it ended as %v", r.Svc().Rollout(again.Id))
	}
}
