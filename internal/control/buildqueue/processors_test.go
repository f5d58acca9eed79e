package buildqueue

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state/statetest"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// withTwoBuilders returns a fleet whose builders are named after their processors.
func withTwoBuilders(t *testing.T) *statetest.Log {
	l := statetest.New(t, 3, nil)
	l.MixProcessors("h3")
	l.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "amd64", Processor: "amd64"}, &api.Node{Name: "arm64", Processor: "arm64"})
	l.Merge("c1")
	return l
}

func TestEachBuilderDoesItsPartOfAJobOnceWhoeverLeads(t *testing.T) {
	l := withTwoBuilders(t)
	q := New(l.State, 0, func(string) bool { return false })
	first := q.Claim(l.Stamp(), "amd64")
	l.FinishJob("amd64", first, &api.FinishCommitRequest{Build: l.Publish("a")})

	q = New(l.State, 0, q.missing)
	l.Time += time.Minute
	if again := q.Claim(l.Stamp(), "amd64"); first.Processor != "amd64" || again != nil || l.Svc().Commit(1).Build != "" {
		t.Fatalf("the amd64 builder got %v, and then %v", first, again)
	}
	if problem := q.SourceProblem(l.Time, l.Svc()); !strings.Contains(problem, NoBuilderFor+"arm64") {
		t.Errorf("with no arm64 builder, the problem is %q", problem)
	}
	l.FinishJob("arm64", q.Claim(l.Stamp(), "arm64"), &api.FinishCommitRequest{Build: l.Publish("b")})
	if c := l.Svc().Commit(1); c.Build != statetest.Bundle("a", "b").Id || !l.Svc().Shippable(c) {
		t.Errorf("the commit is %v", c)
	}
}

func TestACommitThatDoesNotBuildForOneProcessorHasFailed(t *testing.T) {
	l := withTwoBuilders(t)
	q := New(l.State, 0, func(string) bool { return false })
	sound := q.Claim(l.Stamp(), "amd64")
	l.FinishJob("arm64", q.Claim(l.Stamp(), "arm64"), &api.FinishCommitRequest{Failure: "exit status 1"})
	l.FinishJob("amd64", sound, &api.FinishCommitRequest{Build: l.Publish("a")})
	if c := l.Svc().Commit(1); c.Build != "" || c.FirstFailure != "for arm64, exit status 1" {
		t.Errorf("the commit is %v", c)
	}
	if retry := q.Claim(l.Stamp(), "arm64"); retry.GetProcessor() != "arm64" {
		t.Errorf("the second try waits for a builder that cannot do it: %v", retry)
	}
}

func TestAnAuditChecksEachVariant(t *testing.T) {
	l := withTwoBuilders(t)
	spec := proto.CloneOf(l.Svc().Spec)
	spec.Source.Incremental = api.Source_INCREMENTAL_TRUE
	l.Must(&api.Command{Kind: &api.Command_ApplyService{ApplyService: spec}})
	q, builders := New(l.State, 0, func(string) bool { return false }), []string{"amd64", "arm64"}
	for _, builder := range builders {
		l.FinishJob(builder, q.Claim(l.Stamp(), builder), &api.FinishCommitRequest{Build: l.Publish(builder), Incremental: true})
	}
	for _, builder := range builders {
		l.Time += 24 * time.Hour
		audit := q.Claim(l.Stamp(), builder)
		if audit.GetAuditOf() != statetest.BuildID(builder) || !l.Svc().Commit(1).Results[0].Incremental {
			t.Fatalf("the %s builder got %v", builder, audit)
		}
		l.Must(&api.Command{Kind: &api.Command_FinishAudit{FinishAudit: &api.FinishCommitRequest{Commit: "c1", Job: audit.Job, AuditOf: audit.AuditOf}}})
	}
	if l.Svc().Commit(1).Results[0].Incremental {
		t.Error("the bundle has not been confirmed")
	}
}

func TestABundleIsBuiltAgainOnlyIfAVariantIsLost(t *testing.T) {
	l, stored := withTwoBuilders(t), map[string]bool{}
	q := New(l.State, 0, func(build string) bool { return !stored[build] })
	for _, builder := range []string{"amd64", "arm64"} {
		stored[statetest.BuildID(builder)] = true
		l.FinishJob(builder, q.Claim(l.Stamp(), builder), &api.FinishCommitRequest{Build: l.Register(builder, "store-a")})
	}
	if l.Time += time.Hour; q.Claim(l.Stamp(), "arm64") != nil {
		t.Error("a bundle that only waits for a second region is built again")
	}
	if delete(stored, statetest.BuildID("arm64")); q.Claim(l.Stamp(), "arm64") == nil {
		t.Error("a lost variant is not built again")
	}
}

func TestThePartsOfAProbeHaveOneBase(t *testing.T) {
	l := withTwoBuilders(t)
	q := New(l.State, 0, nil)
	baseOf := func(processor, newest string) string {
		part := fleet.PartOfJob("c1/probe", processor)
		q.claims[claimKey{l.Svc().Name(), part}] = &Claim{Builder: processor, expires: l.Time + claimLife}
		claim := &api.ClaimCommitResponse{Tree: &api.Tree{Commit: newest}, Probe: []*api.Change{{Commit: "c1"}}}
		return q.onOneTree(l.Time, l.Svc(), forPart(claim, part)).Tree.Commit
	}
	first, second := baseOf("amd64", "old"), baseOf("arm64", "new")
	l.Time += time.Minute
	if afresh := baseOf("arm64", "new"); first != "old" || second != "old" || afresh != "new" {
		t.Errorf("the parts are on %s and %s, and after both were let go on %s", first, second, afresh)
	}
}
