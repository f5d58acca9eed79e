package state_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// aimed returns an order with the target that a lookup finds now.
func aimed(l *Log, cmd *api.Command) *api.Command {
	l.T.Helper()
	cmd = proto.CloneOf(cmd)
	cmd.Service = ServiceName
	if err := l.Aim(cmd, l.Time); err != nil {
		l.T.Fatalf("%v has no target: %v", cmd, err)
	}
	return cmd
}

func lookupRefuses(l *Log, cmd *api.Command, words string) {
	l.T.Helper()
	cmd.Service = ServiceName
	if found, err := l.FindTarget(cmd, l.Time); err == nil || !strings.Contains(err.Error(), words) {
		l.T.Fatalf("the lookup for %v gives %v, %v, and not %q", cmd, found, err, words)
	}
}

func freezing() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a sale"}}}
}

func thawing() *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{ReplaceHotfix: true}}}
}

func steering(action api.SteerRequest_Action) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Steer{Steer: &api.SteerRequest{Action: action}}}
}

func unbarring(word string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_LiftBar{LiftBar: &api.LiftBarRequest{Build: BuildID(word), Reason: "the database"}}}
}

// targetedOrders has an order of each kind, with what brings about a new target for it. Each target looks just like the one before.
var targetedOrders = map[string]struct {
	order   *api.Command
	prepare func(l *Log, word string)
}{
	"rollback":    {rollback(), func(l *Log, word string) { shipped(l, word) }},
	"rollback to": {rollbackBy(&api.RollbackRequest{To: BuildID("v1")}), func(l *Log, word string) { shipped(l, word) }},
	"secret":      {rollbackBy(&api.RollbackRequest{Secret: "main"}), func(l *Log, word string) { rotated(l, word) }},
	"abort":       {steering(api.SteerRequest_ACTION_ABORT), func(l *Log, word string) { opened(l, word) }},
	"thaw":        {thawing(), func(l *Log, _ string) { l.Must(freezing()) }},
	"approve": {approval(&api.ApproveRequest{}), func(l *Log, word string) {
		if len(l.Svc().Stages) == 1 {
			behindAnApproval(l)
		} else {
			l.Must(succeed(entered(l, 1, l.Svc().Stable().Sequence), 3))
		}
		shipped(l, word)
	}},
	"resume": {steering(api.SteerRequest_ACTION_RESUME), func(l *Log, word string) {
		if l.Svc().Running() == nil {
			opened(l, word)
		}
		l.Must(aimed(l, steering(api.SteerRequest_ACTION_PAUSE)))
	}},
	"unbar": {unbarring("bad"), func(l *Log, _ string) {
		l.Must(rollbackBy(&api.RollbackRequest{Rollout: shipped(l, "bad")}))
	}},
}

func TestAnOrderThatWasLostDoesNotHitTheNextTarget(t *testing.T) {
	for name, c := range targetedOrders {
		t.Run(name, func(t *testing.T) {
			l := withPasswords(t)
			c.prepare(l, "first")
			lost := aimed(l, c.order)
			l.Must(aimed(l, c.order)) // A colleague does the same.
			l.Time += time.Hour
			c.prepare(l, "second")
			if err := l.Do(lost).Err; err == nil {
				t.Errorf("%v was carried out", lost)
			}
			l.Must(aimed(l, c.order))
		})
	}
}

func TestAnOrderWithoutATargetGetsOnlyItsKeysFirstAnswer(t *testing.T) {
	for name, c := range targetedOrders {
		t.Run(name, func(t *testing.T) {
			l := withPasswords(t)
			c.prepare(l, "first")
			plain := proto.CloneOf(c.order)
			plain.Key, plain.Service = "job", ServiceName
			if l.CheckNamesTarget(plain) == nil {
				t.Error("it is taken without a target")
			}
			first := aimed(l, plain)
			answer := l.Must(proto.CloneOf(first))
			l.Time += time.Hour
			c.prepare(l, "second")

			serial := l.Serial()
			if repeat := aimed(l, plain); !proto.Equal(repeat, first) {
				t.Errorf("the repeat of %v is %v", first, repeat)
			}
			if err := l.CheckNamesTarget(plain); err != nil || l.Must(plain).Rollout != answer.Rollout || l.Serial() != serial {
				t.Errorf("the repeat does not get the first answer: %v", err)
			}
			rejected(l, aimedAnew(l, plain), "belongs to a different order")
		})
	}
}

// aimedAnew returns an order with its key, and with the present target in place of that key's.
func aimedAnew(l *Log, cmd *api.Command) *api.Command {
	keyless := proto.CloneOf(cmd)
	keyless.Key = ""
	keyless = aimed(l, keyless)
	keyless.Key = cmd.Key
	return keyless
}

func TestAPromotionIsAimedAtTheOpenWave(t *testing.T) {
	l := New(t, 10, &api.Policy{WavesPercent: []float64{10, 50, 100}})
	id := opened(l, "v1")
	lost := aimed(l, steering(api.SteerRequest_ACTION_PROMOTE))
	l.Must(open(id, 1))
	rejected(l, lost, "given in wave 1")
}

func TestAThawThatSawNoFreezeEndsNone(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(aimed(l, thawing()))
	lost := aimed(l, thawing())
	l.Must(freezing())
	rejected(l, lost, "a sale")
}

func TestARollbackDuringAnUploadMustNameItsRollout(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	sound := shipped(l, "sound")
	for range 3 {
		l.Register("next")
		l.Time += fleet.UploadNoticeLife - time.Millisecond
		lookupRefuses(l, rollback(), "--rollout "+sound)
	}
	wantSound := func(when string) {
		if got := aimed(l, rollback()).GetRollback().Rollout; got != sound {
			t.Errorf("%s, a rollback means %s", when, got)
		}
	}
	l.Time += time.Millisecond
	wantSound("once the uploader has gone")

	interrupted := &api.RegisterBuildRequest{Build: l.Register("interrupted"), GivenUp: true}
	l.Must(&api.Command{Kind: &api.Command_RegisterBuild{RegisterBuild: interrupted}})
	wantSound("once the uploader has given up")

	l.Register("refused")
	l.Must(freezing())
	ship := Start("refused")
	ship.Key, ship.GetStartRollout().DespiteFreeze = "ship", false
	rejected(l, ship, "frozen")
	wantSound("once the ship has been refused")

	l.Register("next")
	l.Must(rollbackBy(&api.RollbackRequest{Rollout: sound}))
}

func TestAPausedRolloutCannotBePromoted(t *testing.T) {
	l := New(t, 10, &api.Policy{WavesPercent: []float64{10, 100}, BakeMs: 60_000})
	id := opened(l, "v1")
	l.Must(&api.Command{Kind: &api.Command_ReachWave{ReachWave: &api.ReachWave{Rollout: id}}})
	l.Must(aimed(l, steering(api.SteerRequest_ACTION_PAUSE)))
	rejected(l, aimed(l, steering(api.SteerRequest_ACTION_PROMOTE)), "is paused")
	l.Must(aimed(l, steering(api.SteerRequest_ACTION_RESUME)))
	rejected(l, open(id, 1), "has not baked")
	l.Must(aimed(l, steering(api.SteerRequest_ACTION_PROMOTE)))
	l.Must(open(id, 1))
}
