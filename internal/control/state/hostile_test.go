package state_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	. "github.com/fleetwave/fleetwave/internal/control/state/statetest"
)

// A log entry that makes Apply panic would stop every controller, and would do so again at each restart. So any command
// at all, applied to a well-populated state, must leave a state that can be saved and is the same on every replica.
func FuzzAnyCommand(f *testing.F) {
	busy := New(f, 4, &api.Policy{WavesPercent: []float64{100}})
	shipped(busy, "v1")
	shipped(busy, "v2")
	busy.Merge("c1", "c2")
	busy.Built("c1")
	idle, _ := busy.Snapshot()
	id := opened(busy, "v3")
	running, _ := busy.Snapshot()

	// The seeds are each kind of command, bare, and then with each one of its fields set.
	add := func(cmd proto.Message) { data, _ := proto.Marshal(cmd); f.Add(data) }
	kinds := new(api.Command).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	for i := range kinds.Len() {
		cmd, kind := new(api.Command).ProtoReflect(), kinds.Get(i)
		cmd.Set(kind, cmd.NewField(kind))
		add(cmd.Interface())
		for j := 0; kind.Message() != nil && j < kind.Message().Fields().Len(); j++ {
			cmd, field := proto.Clone(cmd.Interface()).ProtoReflect(), kind.Message().Fields().Get(j)
			switch body := cmd.Mutable(kind).Message(); {
			case field.IsMap():
			case field.IsList():
				list := body.Mutable(field).List()
				list.Append(list.NewElement())
			case field.Enum() != nil:
				body.Set(field, protoreflect.ValueOfEnum(1))
			case field.Kind() == protoreflect.StringKind:
				body.Set(field, protoreflect.ValueOfString(id))
			default:
				body.Set(field, body.NewField(field))
			}
			add(cmd.Interface())
		}
	}
	add(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{Commit: "a€€€€"}}})

	f.Fuzz(func(t *testing.T, data []byte) {
		for _, before := range [][]byte{idle, running} {
			var after [2][]byte
			for i := range after {
				cmd := &api.Command{}
				if proto.Unmarshal(data, cmd) != nil || len(cmd.ProtoReflect().GetUnknown()) > 0 {
					return
				}
				state, _ := state.Restore(before)
				cmd.Key = "key"
				(&Log{State: state, T: t}).Do(cmd)
				var err error
				if after[i], err = state.Snapshot(); err != nil {
					t.Fatalf("after %v, no snapshot can be taken: %v", cmd, err)
				}
			}
			if !bytes.Equal(after[0], after[1]) {
				t.Fatal("two replicas went different ways")
			}
		}
	})
}

func TestLongWordsDoNotSwellTheState(t *testing.T) {
	l, long := New(t, 1, nil), strings.Repeat("€", 5000)
	for i := range 100 {
		l.Do(&api.Command{Kind: &api.Command_Freeze{Freeze: &api.ServiceOrder{Reason: long}}})
		l.Do(&api.Command{
			Key: fmt.Sprint(i), Kind: &api.Command_StartRollout{StartRollout: &api.StartRolloutRequest{Build: long}},
		})
	}
	if snapshot, err := l.Snapshot(); err != nil || len(snapshot) > 500_000 {
		t.Errorf("200 orders left a snapshot of %d bytes (%v)", len(snapshot), err)
	}
}

func TestAStoreThatIsShutOutNoLongerMakesABuildReady(t *testing.T) {
	for _, action := range []api.ChangeNodeRequest_Action{
		api.ChangeNodeRequest_ACTION_RETIRE, api.ChangeNodeRequest_ACTION_REVOKE,
	} {
		l := New(t, 1, nil)
		before := l.Publish("v1")
		l.Must(change("store-b", action))
		for _, id := range []string{before, l.Publish("v2")} {
			if b := l.Svc().Build(id); b.Ready != nil {
				t.Errorf("after %v, only one region has %v", action, b)
			}
		}
	}
}

func TestATokenForANameTakesOneKey(t *testing.T) {
	l := New(t, 1, nil)
	l.Must(&api.Command{Kind: &api.Command_CreateToken{
		CreateToken: &api.Token{Hash: Hash("t"), Role: api.Role_ROLE_HOST, Name: "h1", TtlMs: 1000},
	}})
	for _, key := range []string{"owner", "owner", "thief"} {
		e := &api.Enrolment{
			TokenHash: Hash("t"), Node: &api.Node{Name: "h1", Region: "a", Address: "x:1", PublicKey: Hash(key)},
		}
		err := l.Must(&api.Command{
			Kind: &api.Command_Enrol{Enrol: &api.Enrolments{Enrolments: []*api.Enrolment{e}}},
		}).Enrolled[0].Err
		if (err == nil) != (key == "owner") {
			t.Errorf("the %s got %v", key, err)
		}
	}
}

func TestARestoreRevivesNoRevokedToken(t *testing.T) {
	for _, revoked := range []bool{false, true} {
		l := New(t, 3, nil)
		token := &api.Token{Hash: []byte("stolen"), Role: api.Role_ROLE_ADMIN, TtlMs: 60_000}
		l.Must(&api.Command{Kind: &api.Command_CreateToken{CreateToken: token}})
		backup, _ := l.Snapshot()
		l.Enrol(api.Role_ROLE_RELAY, &api.Node{Name: "later", Region: "a"})
		if revoked {
			l.Must(&api.Command{Kind: &api.Command_RevokeTokens{RevokeTokens: &api.RevokeTokensRequest{}}})
		}
		memberList := l.MemberList()

		l.State, _ = state.Restore(backup)
		l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: memberList}}})
		if _, err := l.Token(token.Hash); (err != nil) != revoked {
			t.Errorf("revoked is %v, and the token gives %v", revoked, err)
		}
	}
}

func TestNoHostNumberIsGivenTwiceAcrossARestore(t *testing.T) {
	for _, since := range []int{1, 300} {
		l := New(t, 3, nil)
		backup, _ := l.Snapshot()
		for i := range since {
			l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: fmt.Sprint("forgotten", i), Region: "a"})
		}
		memberList, highest := l.MemberList(), l.AllHosts().Maximum()

		l.State, _ = state.Restore(backup)
		l.Must(&api.Command{Kind: &api.Command_BeginTerm{BeginTerm: &api.BeginTerm{LostEntries: true, MemberList: memberList}}})
		l.Enrol(api.Role_ROLE_HOST, &api.Node{Name: "new", Region: "a"})
		if number := l.Node("new").Number; number <= highest {
			t.Errorf("a new host got number %d, and certificates go up to %d", number, highest)
		}
		shipped := opened(l, "v1")
		l.Must(succeed(shipped, int(l.Node("new").Number)))
	}
}

func TestABuildOutlastsItsUploadHoweverManyFollowIt(t *testing.T) {
	l := New(t, 1, nil)
	l.Merge("slow")
	l.Enrol(api.Role_ROLE_BUILDER, &api.Node{Name: "builder"})
	slow := BuildID("slow")
	l.Must(&api.Command{By: "builder", Kind: &api.Command_RegisterBuild{RegisterBuild: &api.RegisterBuildRequest{Build: slow}}})
	for i := range 20 {
		l.Time += 15 * time.Second
		l.Register(fmt.Sprint("later", i))
	}
	// The stores can report a build before its builder does.
	l.Must(&api.Command{Kind: &api.Command_BuildStored{
		BuildStored: &api.BuildStored{Build: slow, Stores: []string{"store-a", "store-b"}},
	}})
	l.Must(&api.Command{Kind: &api.Command_FinishCommit{FinishCommit: &api.FinishCommitRequest{Commit: "slow", Build: slow}}})
}
