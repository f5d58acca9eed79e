package cli

import (
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestWhereQuotesAFailureThatALaterAttemptHasMadeUpFor(t *testing.T) {
	failed := &api.BuildResult{Builder: "builder-a", Failure: "FAIL: TestRanking"}
	for quoted, pass := range map[bool]*api.BuildResult{true: {Build: "same"}, false: {Build: "other", Without: []string{"bad"}}} {
		var out strings.Builder
		a := &app{stdout: &out}
		a.printCommitIn(&api.GetCommitResponse{Commit: &api.Commit{Results: []*api.BuildResult{failed, pass}}}, false)
		if strings.Contains(out.String(), "FAIL: TestRanking") != quoted {
			t.Errorf("after the pass %v, it prints:\n%s", pass, &out)
		}
	}
}
