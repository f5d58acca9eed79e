package agent

import (
	"context"
	"net/http"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/identity/identitytest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A renewer is a controller that only renews one host's certificate.
type renewer struct {
	apiconnect.UnimplementedMembershipHandler
	id   *identity.Identity
	host *api.Node
}

func (r renewer) Renew(context.Context, *api.RenewRequest) (*api.Credentials, error) {
	return r.id.Authority().Credentials(r.host, r.id.SignedMemberList())
}

func TestAHostThatWasOffThroughARotationLearnsWhichAgentsHaveBeenWithdrawn(t *testing.T) {
	t.Parallel()
	f := identitytest.NewFleet(t)
	controller := f.Identity(&api.Node{Name: "c1", Role: api.Role_ROLE_CONTROLLER, Region: "east"})
	host := f.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Region: "east", Number: 1})
	server, mux := must(wire.Listen("127.0.0.1:0", controller)), http.NewServeMux()
	defer server.Close()
	mux.Handle(apiconnect.NewMembershipHandler(renewer{id: controller, host: host.Node()}))
	server.HTTP(mux)
	relay := newFakeRelay(t, f, "relay", "east")
	f.SetServers(identitytest.At(controller, server.Addr().String()), relay.node)

	rotated := proto.CloneOf(controller.MemberList())
	rotated.Version++
	rotated.Keys = must(controller.Authority().Rotate([]*api.Node{controller.Node()}, rotated.Keys))
	rotated.Keys.OldestTrusted = rotated.Keys.Generation
	check(controller.IssueMemberList(rotated))
	keys := controller.Authority()
	for _, id := range []*identity.Identity{controller, relay.id} {
		check(id.AdoptCredentials(must(keys.Credentials(id.Node(), controller.SignedMemberList()))))
	}

	old, bad := agentOf("old", 1), agentOf("bad", 2)
	goal := keys.Sign(&api.Goal{Service: fleet.AgentService, Epoch: 3, Stable: programOf(old).Release, Withdrawn: []string{"bad"}})
	relay.with(func() { relay.answer = grantBy(&identitytest.Fleet{Authority: keys}) })
	relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{goal}})
	supervisortest.Eventually(t, "the bad agent is found withdrawn", func() bool {
		return slices.Equal(Withdrawn(t.Context(), host, []launcher.Agent{bad, old}), []string{"bad"})
	})
}

func (r renewer) GetRoster(context.Context, *api.GetRosterRequest) (*api.Signed, error) {
	return r.id.SignedMemberList(), nil
}

func TestAHostWhoseRelaysWereReplacedLearnsWhichAgentsHaveBeenWithdrawn(t *testing.T) {
	t.Parallel()
	f := identitytest.NewFleet(t)
	controller := f.Identity(&api.Node{Name: "c1", Role: api.Role_ROLE_CONTROLLER, Region: "east"})
	host, saved := f.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Region: "east", Number: 1}), t.TempDir()
	server, mux := must(wire.Listen("127.0.0.1:0", controller)), http.NewServeMux()
	defer server.Close()
	mux.Handle(apiconnect.NewMembershipHandler(renewer{id: controller}))
	server.HTTP(mux)
	retired, relay := newFakeRelay(t, f, "retired", "east"), newFakeRelay(t, f, "relay", "east")
	f.SetServers(identitytest.At(controller, server.Addr().String()), retired.node)
	check(host.SaveTo(t.TempDir()))
	check(os.CopyFS(saved, os.DirFS(host.Dir()))) // The fleet keeps the original up to date.
	f.SetServers(identitytest.At(controller, server.Addr().String()), relay.node)

	old, bad := agentOf("old", 1), agentOf("bad", 2)
	goal := f.Sign(&api.Goal{Service: fleet.AgentService, Epoch: 3, Stable: programOf(old).Release, Withdrawn: []string{"bad"}})
	relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{goal}})
	supervisortest.Eventually(t, "the bad agent is found withdrawn", func() bool {
		return slices.Equal(Withdrawn(t.Context(), must(identity.Load(saved)), []launcher.Agent{bad, old}), []string{"bad"})
	})
}

func TestAHostThatBootsLearnsThatTheAgentsServiceHasBeenDeleted(t *testing.T) {
	t.Parallel()
	f := identitytest.NewFleet(t)
	relay := newFakeRelay(t, f, "relay", "east")
	f.SetServers(relay.node)
	relay.greetWith(&api.RelayToHost{Goals: []*api.Signed{f.Sign(fleet.Dismissal(&api.Goal{Service: fleet.AgentService, Epoch: 3, Deleted: true}))}})
	id := f.Identity(&api.Node{Name: "h1", Role: api.Role_ROLE_HOST, Region: "east", Number: 1})
	supervisortest.Eventually(t, "the agent is found withdrawn", func() bool {
		return slices.Equal(Withdrawn(t.Context(), id, []launcher.Agent{agentOf("bad", 2)}), []string{"bad"})
	})
}
