package cli

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestACommitIsNotBlamedForTheBuildOfACulpritBelowIt(t *testing.T) {
	culprit := &api.Commit{Id: "bad", CulpritBecause: "it does not build", FailedOn: []string{"a", "b"}}
	for want, c := range map[string]*api.Commit{
		"held: on top of the culprit bad": {FailedOn: []string{"a"}},
		"did not build, even without bad": {FailedOn: []string{"a"}, Without: []string{"bad"}},
		"built":                           {Build: "fixed"},
	} {
		if got := commitState(c, "", culprit); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
