package hostdriver

import (
	"bytes"
	"crypto/rand"
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/reconcile"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
)

// inert is an Environment, Builds and Supervisor that holds every build and does nothing.
type inert struct {
	Environment
	Builds
}

func (inert) Now() time.Duration           { return time.Second }
func (inert) Note(string, *api.HostMemory) {}

func (inert) Save(string, *api.HostMemory, func(error))       {}
func (inert) Verify(string, bool, func(time.Duration, error)) {}
func (inert) Want(string, []*api.Stage)                       {}
func (inert) Drop(string)                                     {}
func (inert) Keep([]string)                                   {}
func (inert) SetLimits(*api.Limits)                           {}
func (inert) SetHosts(string, *api.Selector)                  {}
func (inert) SetNeighbourhood(*api.Neighbourhood)             {}
func (inert) Holding(string) reconcile.Holding                { return reconcile.Holding{Whole: true} }
func (inert) Send(*api.SupervisorOrder)                       {}

func (inert) ConnectSupervisor(string, func(*api.SupervisorState)) Supervisor { return inert{} }

// FuzzReceive gives a host anything that a relay could send. It must not crash, nor take a goal that was not signed.
func FuzzReceive(f *testing.F) {
	authority := identitytest.NewFleet(f)
	id := authority.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Number: 1})
	goal := authority.Sign(&api.Goal{Service: "web", Epoch: 1, Stable: &api.Release{Id: "r", Build: "b"}})
	for _, m := range []*api.RelayToHost{
		{
			MemberList: id.SignedMemberList(), Goals: []*api.Signed{goal}, Neighbourhoods: []*api.Neighbourhood{{Service: "web"}},
			Permit:    &api.Permit{Grant: authority.Sign(&api.Grant{Allowed: []*api.Activation{{}}})},
			Challenge: &api.Challenge{Service: "web"},
		},
		{Goals: []*api.Signed{goal, {}}},
		{MemberList: &api.Signed{}, Permit: &api.Permit{}},
	} {
		data, err := proto.Marshal(m)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}

	f.Fuzz(func(t *testing.T, data []byte) {
		m := new(api.RelayToHost)
		if proto.Unmarshal(data, m) != nil {
			return
		}
		a := New(Config{Env: inert{}, Identity: id, Builds: inert{}, Entropy: rand.Reader, Log: slog.New(slog.DiscardHandler)}, nil)
		_ = a.receive(m)
		a.stepServices(a.Env.Now())
		signed := slices.ContainsFunc(m.Goals, func(g *api.Signed) bool { return bytes.Equal(g.Body, goal.Body) })
		if len(a.services) > 0 && !signed {
			t.Fatalf("the host is in service %q", a.services[0].name)
		}
	})
}
