package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestHostsFetchALargeBuildWhileItIsBeingShipped(t *testing.T) {
	register := func(l *Log, size int64, givenUp bool) {
		l.Must(&api.Command{By: "ann", Kind: &api.Command_RegisterBuild{
			RegisterBuild: &api.RegisterBuildRequest{Build: BuildID("new"), SizeBytes: size, GivenUp: givenUp},
		}})
	}
	stored := &api.Command{Kind: &api.Command_BuildStored{BuildStored: &api.BuildStored{Build: BuildID("new"), Stores: []string{"store-a"}}}}
	for name, c := range map[string]struct {
		size    int64
		then    func(*Log)
		fetched bool
	}{
		"during the upload":        {1 << 30, func(*Log) {}, true},
		"between it and the order": {1 << 30, func(l *Log) { l.Must(stored) }, true},
		"a small one":              {1 << 20, func(*Log) {}, false},
		"after ship has given up":  {1 << 30, func(l *Log) { register(l, 1<<30, true) }, false},
		"after ship has died":      {1 << 30, func(l *Log) { l.Time += time.Minute; l.Publish("other") }, false},
		"in a freeze":              {1 << 30, func(l *Log) { l.Must(freezeOf("an incident")) }, false},
	} {
		l := New(t, 1, nil)
		shipCommit(l, "old")
		register(l, c.size, false)
		c.then(l)
		isNew := func(s *api.Stage) bool { return s.Build == BuildID("new") && s.Base == l.Svc().Stable().Build }
		if goal := l.Svc().Goal; slices.ContainsFunc(goal.Stage, isNew) != c.fetched || len(goal.Assignments) > 0 {
			t.Errorf("%s: the goal is %v", name, goal)
		}
	}
}
