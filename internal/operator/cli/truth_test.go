package cli

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/diagnosis"
)

func TestAServiceIsNotIdleWhileHostsServeWhatWasRolledBack(t *testing.T) {
	s := &api.ServiceStatus{Service: "app", Health: &api.ServiceHealth{Hosts: 3, Healthy: 2, Returning: &api.SomeHosts{Count: 1, Names: []string{"h1"}}}}
	problems := diagnosis.Diagnose(nil, []*api.ServiceStatus{s})
	if len(problems) != 1 || problems[0].Grave || !strings.Contains(problems[0].Title, "still serves on 1 host: h1") {
		t.Errorf("the problems are %v", problems)
	}
	if got := serviceState(s, problems, 0); !strings.HasPrefix(got, "rolling back") {
		t.Errorf("the state is %q", got)
	}
}

func TestALogKeepsCharactersThatLieAcrossTwoReads(t *testing.T) {
	const text = "試験に合格しました\n"
	var printed strings.Builder
	out := inWholeCharacters(logWriter{&app{stdout: &printed}})
	if _, err := io.Copy(out, iotest.OneByteReader(strings.NewReader(text))); err != nil || out.Close() != nil || printed.String() != text {
		t.Errorf("it prints %q: %v", printed.String(), err)
	}
}

func TestTheVotersAreNotTakenFromAControllerWithAnOldDisk(t *testing.T) {
	stale := &api.DescribeResponse{Name: "c1", Term: 90, AppliedIndex: 10, Leader: "c1", IsLeader: true}
	leader := &api.DescribeResponse{Name: "c2", Term: 4, AppliedIndex: 50, Leader: "c2", IsLeader: true}
	if got := bestInformed([]*api.DescribeResponse{stale, leader, {Name: "c3", Term: 4, AppliedIndex: 50, Leader: "c2"}, nil}); got != leader {
		t.Errorf("they are taken from %v", got)
	}
}
