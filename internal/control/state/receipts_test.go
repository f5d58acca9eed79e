package state_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// keyedOrder parses a command in protobuf's text format, and gives it the key that all these tests share.
func keyedOrder(t *testing.T, text string) *api.Command {
	cmd := &api.Command{}
	if err := prototext.Unmarshal([]byte(`by: "ann" key: "k" `+text), cmd); err != nil {
		t.Fatal(err)
	}
	return cmd
}

func TestAKeyIsRefusedForADifferentOrder(t *testing.T) {
	for first, second := range map[string]string{
		`freeze {}`:                                   `thaw {}`,
		`start_rollout {commit: "c1"}`:                `start_rollout {commit: "c2"}`,
		`start_rollout {}`:                            `rollback {}`,
		`rollback {stage: "test"}`:                    `rollback {stage: "prod"}`,
		`steer {action: ACTION_PAUSE}`:                `steer {action: ACTION_RESUME}`,
		`steer {action: ACTION_ABORT rollout: "r1"}`:  `steer {action: ACTION_ABORT rollout: "r2"}`,
		`publish {commit: "c1" build: "b"}`:           `publish {commit: "c2" build: "b"}`,
		`publish {commit: "c1" failure: "no disk"}`:   `publish {commit: "c1" build: "b"}`,
		`publish {commit: "c1" build: "a"}`:           `publish {commit: "c1" build: "b"}`,
		`apply_service {name: "a"}`:                   `apply_service {name: "a" run {command: "x"}}`,
		`set_secret {service: "a" name: "x"}`:         `set_secret {service: "a" name: "y"}`,
		`set_secret {service: "a" name: "x" id: "1"}`: `set_secret {service: "a" name: "x" id: "2"}`,
		`change_node {name: "h1"}`:                    `change_node {name: "h2"}`,
		`create_token {role: ROLE_ADMIN}`:             `create_token {role: ROLE_HOST}`,
	} {
		l := New(t, 3, nil)
		l.Do(keyedOrder(t, first))
		rejected(l, keyedOrder(t, second), "belongs to a different order")
	}
}

func TestAKeyIsRefusedForAnotherService(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(keyedOrder(t, `freeze {reason: "r"}`))
	if result := l.Apply(l.Index()+1, keyedOrder(t, `service: "other" freeze {reason: "r"}`)); result.Err == nil {
		t.Error("the order was reported as done")
	}
}

func TestARepeatMayDifferInItsReasonButNotInItsBuild(t *testing.T) {
	l := New(t, 3, nil)
	ship := func(build string) *api.Command { return keyedOrder(t, `start_rollout {build: "`+build+`"}`) }
	v1 := l.Publish("v1")
	if first, again := l.Must(ship(v1[:8])).Rollout, l.Must(ship(v1)).Rollout; first != again {
		t.Errorf("the repeat started rollout %s beside %s", again, first)
	}
	byColleague := ship(v1)
	byColleague.By, byColleague.GetStartRollout().Reason = "bob", "ann got no answer"
	if first, again := l.Svc().Running().Id, l.Must(byColleague).Rollout; first != again {
		t.Errorf("a colleague's repeat started rollout %s beside %s", again, first)
	}
	rejected(l, ship(l.Publish("v1, built again")), "belongs to a different order")

	l = New(t, 3, nil)
	l.Must(keyedOrder(t, `freeze {reason: "at noon"}`))
	l.Must(keyedOrder(t, `freeze {reason: "at one"}`))
}

func TestAnApplyWithRetryIsNoRepeatOfOneWithout(t *testing.T) {
	l, again := New(t, 3, nil), keyedOrder(t, `apply_service {name: "a"}`)
	l.Do(keyedOrder(t, `apply_service {name: "a"}`))
	again.Retry = true
	rejected(l, again, "belongs to a different order")
}

func TestARepeatIsToldTheVersionThatItsOrderGaveASecret(t *testing.T) {
	l := New(t, 1, nil)
	set := func(key string) uint32 {
		cmd := setSecret("main", key)
		cmd.Key = key
		return l.Must(cmd).SecretVersion
	}
	if first, second, repeat := set("a"), set("b"), set("a"); first != 1 || second != 2 || repeat != 1 {
		t.Errorf("two orders were told the versions %d and %d, and the first one's repeat %d", first, second, repeat)
	}
}

func TestAnotherAuthorRepeatsAFreezeOnlyWithItsReason(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(keyedOrder(t, `freeze {reason: "a fire"}`))
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{}}})
	for _, reason := range []string{"a fire", "a flood"} {
		l.Must(&api.Command{By: "bob", Key: "k", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: reason}}})
		if frozen := l.Svc().FrozenBecause != ""; frozen != (reason == "a flood") {
			t.Errorf("after his freeze for %s, the service is frozen: %t", reason, frozen)
		}
	}
}

func TestAnotherAuthorMayUseAKeyForAnotherServicesSecret(t *testing.T) {
	l := New(t, 3, nil)
	l.Do(keyedOrder(t, `set_secret {service: "a" name: "x"}`))
	other := keyedOrder(t, `set_secret {service: "b" name: "x"}`)
	other.By = "bob"
	if result, answered := l.Answered(other); answered {
		t.Errorf("it gets %v", result)
	}
}
