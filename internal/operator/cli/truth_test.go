package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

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

func TestTheEndOfATryoutIsNotCalledARollback(t *testing.T) {
	passed := &api.Tryout{State: api.Tryout_STATE_PASSED, Hosts: []string{"h1", "h2"}, HoldsHosts: true}
	for _, test := range []struct{ returning, title, state string }{
		{"h2", "A tryout of app has ended, and still serves on 1 host", "ending a tryout"},
		{"h3", "The release of app that was rolled back still serves on 1 host", "rolling back"},
	} {
		s := &api.ServiceStatus{Service: "app", Tryouts: []*api.Tryout{passed},
			Health: &api.ServiceHealth{Hosts: 5, Healthy: 4, Returning: &api.SomeHosts{Count: 1, Names: []string{test.returning}}}}
		problems := diagnosis.Diagnose(nil, []*api.ServiceStatus{s})
		if len(problems) != 1 || !strings.HasPrefix(problems[0].Title, test.title) {
			t.Errorf("while %s goes back, the problems are %v", test.returning, problems)
		}
		if got := serviceState(s, problems, 0); !strings.HasPrefix(got, test.state) {
			t.Errorf("while %s goes back, the state is %q", test.returning, got)
		}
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

func TestACulpritThatIsLeftOutHoldsNothingUp(t *testing.T) {
	for guard, want := range map[api.Hold_Guard]string{api.Hold_GUARD_UNSPECIFIED: "waiting for a fix", api.Hold_GUARD_IN_ORDER: "held up (see above)"} {
		s := &api.ServiceStatus{Service: "app", NeedsFix: true, WaitingFor: "a fix", Culprits: []*api.Commit{{Hold: &api.Hold{Guard: guard}}}}
		if got := serviceState(s, diagnosis.Diagnose(nil, []*api.ServiceStatus{s}), 0); got != want {
			t.Errorf("with %v the state is %q", guard, got)
		}
	}
}

func TestChangesAreNamedByTheFilesKeys(t *testing.T) {
	before := &api.Service{Source: &api.Source{}, Policy: &api.Policy{}}
	after := &api.Service{Source: &api.Source{BuildCommand: "make", BuildTimeoutMs: 1, WithoutTags: true}, Policy: &api.Policy{WavesPercent: []float64{100}}}
	var keys []string
	for _, change := range diffServices(before, after) {
		keys = append(keys, change.Key)
	}
	if got := strings.Join(keys, " "); got != "rollout.waves source.build source.tags source.timeout" {
		t.Errorf("the keys are %s", got)
	}
}

func TestTheBytesOfAnEarlierRolloutAreNotSaidToHaveMoved(t *testing.T) {
	p := &progress{rollout: &api.Rollout{OrderedBy: "ann"}, status: &api.ServiceStatus{Flow: &api.Flow{DoneBytes: 100, WanBytes: 100}}}
	if got := p.moved(); got != "" {
		t.Errorf("without an upload it says %q", got)
	}
}

func TestInputThatEndsJustBeforeAnInterruptIsNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		if value, err := readUninterrupted(ctx, strings.NewReader("half")); err == nil {
			t.Errorf("the value is %q", value)
		}
	})
}
