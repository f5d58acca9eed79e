package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func stopFirst(rollout string) *api.Command {
	return &api.Command{By: "ann", Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: rollout, StopFirst: true}}}
}

func TestAnOrderToStopFirstCoversOnlyWhatHasBeenRolledBackSoFar(t *testing.T) {
	l := New(t, 3, nil)
	covers := func(rollout string) bool {
		return l.Svc().Rollout(rollout).Release.Sequence <= l.Svc().Goal.StopFirstThrough
	}
	v1, v2, v3 := shipped(l, "v1"), shipped(l, "v2"), shipped(l, "v3")
	if l.Must(stopFirst("")); !covers(v3) || l.Svc().Stable().Rollout != v2 {
		t.Errorf("the goal is {%v}", l.Svc().Goal)
	}
	if l.Must(rollback()); covers(v2) {
		t.Error("the order holds for the next rollback too")
	}

	v4 := opened(l, "v4")
	lookupRefuses(l, stopFirst(""), "rolled back already")
	l.Must(stopFirst(v2))
	if !covers(v2) || covers(v4) || l.Svc().Running() == nil || l.Svc().Stable().Rollout != v1 {
		t.Errorf("after an order about a rollout that was rolled back already, the goal is {%v}", l.Svc().Goal)
	}
}

func TestAnInheritedAddressIsNeitherNarrowedNorWidened(t *testing.T) {
	const inherit, tcp = api.Run_FRONT_INHERIT, api.Run_FRONT_TCP
	l := New(t, 3, nil)
	apply := func(front api.Run_Front, listen string) *api.Command {
		spec := proto.CloneOf(l.Svc().Spec)
		spec.Run.Front, spec.Run.Listen = front, listen
		return &api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}}
	}
	l.Must(apply(inherit, ":80"))
	shipped(l, "v1")
	rejected(l, apply(inherit, "127.0.0.1:80"), "overlap")
	rejected(l, apply(tcp, "localhost:80"), "overlap")
	l.Must(apply(inherit, "0.0.0.0:80"))
	l.Must(apply(inherit, "127.0.0.1:81"))

	l.Must(apply(tcp, ":80"))
	rejected(l, apply(tcp, "127.0.0.1:80"), "overlap") // The first step has yet to roll out.
	shipped(l, "v2")
	l.Must(apply(tcp, "127.0.0.1:80"))
	shipped(l, "v3")
	rejected(l, apply(inherit, ":80"), "overlap")
	l.Must(apply(inherit, "127.0.0.1:80"))
}

func TestTheReasonForALaterOrderToStopFirstIsOnRecord(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	order := stopFirst(shipped(l, "v2"))
	order.GetRollback().Reason = "it holds the lock"
	l.Must(rollback())
	if l.Must(order); !strings.Contains(fmt.Sprint(l.Audit()), "it holds the lock") {
		t.Errorf("the audit record is %v", l.Audit())
	}
}

func TestAFileCanHaveEveryRollbackStopFirst(t *testing.T) {
	l := New(t, 3, nil)
	covers := func(rollout string) bool {
		return l.Svc().Rollout(rollout).Release.Sequence <= l.Svc().Goal.StopFirstThrough
	}
	say := func(stopFirst bool) {
		if err := applyChanged(l, func(spec *api.Service) { spec.Policy.StopFirstOnRollback = stopFirst }); err != nil {
			t.Fatal(err)
		}
	}
	shipped(l, "v1")
	say(true)
	withdrawn := shipped(l, "v2")
	if covers(withdrawn) {
		t.Error("a release that stands is to be stopped first")
	}
	l.Must(rollback())
	failed := opened(l, "v3")
	if !covers(withdrawn) || covers(failed) {
		t.Errorf("after an order, the goal is {%v}", l.Svc().Goal)
	}
	if l.Must(fail(failed, api.Cause_CAUSE_VERDICT)); !covers(failed) {
		t.Errorf("after a verdict, the goal is {%v}", l.Svc().Goal)
	}
	if say(false); covers(withdrawn) {
		t.Error("the key holds after it has been removed")
	}
}

func TestAColleaguesOrderToStopFirstIsNotTurnedOnTheFix(t *testing.T) {
	l := New(t, 3, nil)
	shipped(l, "v1")
	bad := opened(l, "v2")
	l.Must(fail(bad, api.Cause_CAUSE_VERDICT))
	l.Time += time.Hour
	first := stopFirst(bad)
	first.Key = "first"
	l.Must(first)
	fix := opened(l, "v3")
	lookupRefuses(l, stopFirst(""), "--rollout "+fix)

	l.Time += 3 * time.Minute
	if l.Must(stopFirst("")); l.Svc().Running() != nil {
		t.Error("a later rollback has not reached the running rollout")
	}
}
