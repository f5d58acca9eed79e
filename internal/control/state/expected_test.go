package state_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestAnOlderCopyOfAFileTakesNoColleaguesChangeBack(t *testing.T) {
	l := statetest.New(t, 1, nil)
	apply := func(by, db, log string, guarded bool) error {
		spec := proto.CloneOf(l.Svc().Spec)
		if spec.Run.Env = map[string]string{"LOG": log}; db != "" {
			spec.Run.Env["DB"] = db
		}
		return l.Do(&api.Command{By: by, FileCopy: "own", KeepOthersChanges: guarded, Kind: &api.Command_ApplyService{ApplyService: spec}}).Err
	}
	for i, step := range []struct {
		by, db, log     string
		takeBack, stale bool
		after           time.Duration
	}{
		{by: "ann", db: "a", log: "info"},
		{by: "bob", db: "", log: "info", stale: true}, // His copy lacks what she has added.
		{by: "bob", db: "a", log: "info"},
		{by: "ann", db: "b", log: "info"},
		{by: "ann", db: "c", log: "info"},
		{by: "bob", db: "a", log: "debug", stale: true},
		{by: "bob", db: "c", log: "debug"},
		{by: "bob", db: "b", log: "debug"}, // He is known to have had her change.
		{by: "ann", db: "b", log: "info", stale: true},
		{by: "ann", db: "b", log: "info", takeBack: true},
		{by: "ann", db: "b", log: "debug"}, // Her own change is hers to undo.
		{by: "cy", db: "a", log: "debug", stale: true},
		{by: "cy", db: "a", log: "debug", after: 8 * 24 * time.Hour},
	} {
		l.Time += step.after
		err := apply(step.by, step.db, step.log, !step.takeBack)
		if (err != nil) != step.stale || err != nil && !strings.Contains(err.Error(), "it takes back run.env.") {
			t.Fatalf("step %d, %+v: %v", i, step, err)
		}
	}
}

func TestAnApplyCanBeTiedToItsPlan(t *testing.T) {
	l := statetest.New(t, 1, nil)
	planned := l.Svc().FileVersion
	apply := func(repository string) error {
		spec := proto.CloneOf(l.Svc().Spec)
		spec.Source.Repository = repository
		return l.Do(&api.Command{IfFileVersion: &planned, Kind: &api.Command_ApplyService{ApplyService: spec}}).Err
	}
	if err := apply(l.Svc().Spec.Source.Repository); err != nil || apply("https://me:one@git/r") != nil || apply("other") == nil {
		t.Fatalf("only a change must end the version: %v", err)
	}
	if planned++; apply("https://me:two@git/r") != nil || apply("other") == nil {
		t.Error("a new password is a change too")
	}
}

func TestAnOrderThatNamesAnEarlierStateIsRefused(t *testing.T) {
	l := statetest.New(t, 10, &api.Policy{WavesPercent: []float64{10, 50, 100}, BakeMs: 1000})
	l.Publish("new")
	id := l.Must(statetest.Start("new")).Rollout
	steer := func(req *api.SteerRequest) error {
		req.Rollout = id
		return l.Do(&api.Command{By: "ann", Kind: &api.Command_Steer{Steer: req}}).Err
	}
	thaw := func(seen string) error {
		return l.Do(&api.Command{Kind: &api.Command_Thaw{Thaw: &api.ServiceOrder{FrozenBecause: seen, ReplaceHotfix: true}}}).Err
	}
	if err := steer(&api.SteerRequest{Action: api.SteerRequest_ACTION_PROMOTE, Wave: 1}); err == nil || !strings.Contains(err.Error(), "given in wave 1") {
		t.Errorf("a promotion of another wave gives %v", err)
	}
	if steer(&api.SteerRequest{Action: api.SteerRequest_ACTION_PAUSE, Reason: "errors"}) != nil ||
		steer(&api.SteerRequest{Action: api.SteerRequest_ACTION_RESUME, PausedBy: "ann: lunch"}) == nil ||
		steer(&api.SteerRequest{Action: api.SteerRequest_ACTION_RESUME, PausedBy: "ann: errors"}) != nil {
		t.Error("only the pause that was seen may be ended")
	}
	l.Must(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "an incident"}}})
	if thaw("a sale") == nil || thaw(l.Svc().FrozenBecause) != nil {
		t.Error("only the freeze that was seen may be ended")
	}
}
