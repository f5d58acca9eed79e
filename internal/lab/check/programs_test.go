package check

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

func TestARolloutMustRunTheBuildOfItsOwnCommit(t *testing.T) {
	// The fleet shows the right build for the first commit, and then rolls that build out under a commit's name.
	rollsOutFirstAs := func(commit string) *story {
		s := newStory().merges(6, "first").merges(7, "second").showsCommit(8, &api.Commit{Id: "first", Build: "first"})
		s.add(0, history.Event{Program: &history.Program{ID: "second", Behaviour: scenario.Behaviour{Kind: scenario.Healthy}}})
		s.accepts(10, "first", "first").Release.Commit = commit
		return s.shows(10, "first", func(*api.Rollout) {}).runs(11, "first", h1, h2).succeeds(14, "first")
	}
	judgeAll(t, map[string]telling{
		"its own":   {rollsOutFirstAs("first").train(20, "second"), ""},
		"another's": {rollsOutFirstAs("second"), "P2.*which is program second\nP2"},
	})
}

func TestACommitMustBeShownWithItsOwnBuild(t *testing.T) {
	showsSecondWith := func(build string) *story {
		return newStory().merges(6, "first").merges(7, "second").showsCommit(8, &api.Commit{Id: "second", Build: build}).
			train(10, "first").train(20, "second")
	}
	judgeAll(t, map[string]telling{
		"its own":   {showsSecondWith("second"), ""},
		"another's": {showsSecondWith("first"), "P2.*which is program second\nP2"},
	})
}
