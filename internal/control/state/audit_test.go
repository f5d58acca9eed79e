package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

func TestEveryOrderThatIsCarriedOutIsInTheAuditRecord(t *testing.T) {
	kinds := new(api.Command).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		l, cmd := New(t, 3, nil), &api.Command{By: "ann"}
		cmd.ProtoReflect().Set(kinds.Get(i), cmd.ProtoReflect().NewField(kinds.Get(i)))
		before := len(l.Audit())
		if l.Do(cmd).Err == nil && len(l.Audit()) == before {
			t.Errorf("%s is not recorded", kinds.Get(i).Name())
		}
	}
}

func TestRoutineOrdersDoNotPushOthersOutOfTheAuditRecord(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Note{Note: "something rare"}})
	for range 10_001 {
		l.Must(&api.Command{By: "ci", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: BuildID("v1"), SizeBytes: 1}}})
	}
	if !slices.ContainsFunc(l.Audit(), func(r *api.AuditRecord) bool { return strings.Contains(r.What, "something rare") }) {
		t.Error("it has gone")
	}
}

// An autoscaling group does this by itself, and so can whoever has stolen its token.
func TestHostsThatComeAndGoPushNoOrderOutOfTheAuditRecord(t *testing.T) {
	l, token := New(t, 3, nil), Hash("token")
	l.Must(&api.Command{By: "ann", Kind: &api.Command_CreateToken{CreateToken: &api.Token{
		Hash: token, Role: api.Role_ROLE_HOST, TtlMs: 3_600_000, MayLeave: true,
	}}})
	for i := range 10_000 {
		n := &api.Node{Name: fmt.Sprint("spot", i), Region: "a", Address: "spot:1", PublicKey: Hash(fmt.Sprint("key", i))}
		l.Must(&api.Command{Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{{TokenHash: token, Node: n}}}}})
		l.Must(&api.Command{Kind: &api.Command_Leave{Leave: n}})
	}
	if !slices.ContainsFunc(l.Audit(), func(r *api.AuditRecord) bool { return r.By == "ann" }) {
		t.Error("the record no longer says who made the token")
	}
}

func TestViewersWhoEnrolPushNoOrderOutOfTheAuditRecord(t *testing.T) {
	l := New(t, 3, nil)
	l.Must(&api.Command{By: "ann", Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: "a holiday"}}})
	var viewers []*api.Node
	for i := range 10_000 {
		viewers = append(viewers, &api.Node{Name: fmt.Sprint("job", i)})
	}
	l.Enrol(api.Role_ROLE_VIEW, viewers...)
	if !slices.ContainsFunc(l.Audit(), func(r *api.AuditRecord) bool { return r.By == "ann" }) {
		t.Error("the record no longer says who froze the service")
	}
}

func TestNobodyPushesAnotherNameOutOfTheAuditRecord(t *testing.T) {
	l := New(t, 3, nil)
	note := func(by string, times int) {
		for range times {
			l.Must(&api.Command{By: by, Kind: &api.Command_Note{Note: "did something"}})
		}
	}
	tally := func(by string) (kept, dropped int) {
		for _, r := range l.Audit() {
			if r.By == by {
				kept, dropped = kept+1-min(1, int(r.Dropped)), dropped+int(r.Dropped)
			}
		}
		return kept, dropped
	}
	note("ann", 300)
	note("eve", 10_300)
	if kept, _ := tally("ann"); kept != 300 {
		t.Errorf("%d of ann's orders are left", kept)
	}
	if kept, dropped := tally("eve"); kept+dropped != 10_300 || kept > 10_000 {
		t.Errorf("%d of eve's orders are kept, and %d are counted as dropped", kept, dropped)
	}
	l.Time += 100 * 24 * time.Hour
	note("bob", 400)
	if kept, _ := tally("ann"); kept != 0 {
		t.Errorf("%d of ann's orders have outlasted newer ones, although they are old", kept)
	}
}
