package controller

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func procedures() (all []string) {
	services := api.File_control_proto.Services()
	for i := range services.Len() {
		methods := services.Get(i).Methods()
		for j := range methods.Len() {
			all = append(all, procedure(methods.Get(j)))
		}
	}
	return all
}

func procedure(m protoreflect.MethodDescriptor) string {
	return "/" + string(m.Parent().FullName()) + "/" + string(m.Name())
}

func TestEveryCallSaysWhoMayMakeIt(t *testing.T) {
	for _, p := range procedures() {
		if len(mayCall[p]) == 0 {
			t.Errorf("nobody may call %s", p)
		}
	}
}

// This test lists what each role may do independently of mayCall. It tries every call on the leader and on the followers,
// with and without a header that claims to speak for the admin.
func TestAStolenCredentialOrdersNothing(t *testing.T) {
	fleet := devtest.Start(t)
	admin := load(t, fleet.Admin())
	anyNode := []string{"Enrol", "Renew", "GetRoster", "ListProviders", "SignIn"}
	reads := slices.Concat(anyNode, []string{"Get*", "List*", "Watch*", "Describe"})
	may := map[*identity.Identity][]string{
		load(t, fleet.IdentityDir(fleet.Of(api.Role_ROLE_HOST)[0].Name)):  append(anyNode, "FetchSecrets"),
		load(t, fleet.IdentityDir(fleet.Of(api.Role_ROLE_RELAY)[0].Name)): append(anyNode, "Introduce"),
		load(t, fleet.IdentityDir(fleet.Of(api.Role_ROLE_STORE)[0].Name)): anyNode,
		enrol(t, admin, api.Role_ROLE_VIEW):                               reads,
		enrol(t, admin, api.Role_ROLE_DEPLOY): append(reads, "RegisterBuild", "StartRollout",
			"FindTarget", "PreviewRollback", "PreviewSteer", "Resolve", "Rollback", "Restart", "Rebuild", "Publish", "Steer", "Approve", "Freeze", "Thaw", "HoldCommit", "FreeCommit", "AcceptTip",
			"SetVariables", "SetSecret", "FreezeFleet", "ThawFleet", "Pin", "Unpin"),
	}
	for id, allowed := range may {
		web := wire.HTTPClient(id, api.Role_ROLE_CONTROLLER)
		for _, p := range procedures() {
			if p == apiconnect.StatusWatchStatusProcedure {
				continue // A stream puts its error in the body.
			}
			want := slices.ContainsFunc(allowed,
				func(pattern string) bool { ok, _ := filepath.Match(pattern, filepath.Base(p)); return ok })
			for _, controller := range fleet.Of(api.Role_ROLE_CONTROLLER) {
				for _, posingAs := range []*api.Node{nil, admin.Node()} {
					if got := post(t, web, controller, p, posingAs) != http.StatusForbidden; got != want {
						t.Errorf("%s, posing as %q, got through to %s on %s: %v",
							id.Node().Name, posingAs.GetName(), p, controller.Name, got)
					}
				}
			}
		}
	}
}

func TestARelayCannotIntroduceAHostThatItHasMadeUp(t *testing.T) {
	fleet := devtest.Start(t)
	id := load(t, fleet.IdentityDir(fleet.Of(api.Role_ROLE_RELAY)[0].Name))
	forged, err := identity.NewAuthority().Issue(&api.Node{Name: "made-up", Role: api.Role_ROLE_HOST, Number: 9, PublicKey: id.Node().PublicKey})
	if err != nil {
		t.Fatal(err)
	}
	for _, certificate := range [][]byte{forged, []byte("no certificate")} {
		if _, err := client.New(id).Introduce(t.Context(), &api.IntroduceRequest{Certificate: certificate}); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("the call gave %v", err)
		}
	}
}

func TestARevokedOperatorIsShutOutAndOrdersAreOnRecord(t *testing.T) {
	fleet := devtest.Start(t)
	admin := load(t, fleet.Admin())
	boss, thief := client.New(admin), client.New(enrol(t, admin, api.Role_ROLE_DEPLOY))
	if _, err := boss.ApplyService(t.Context(),
		&api.ApplyServiceRequest{Service: &api.Service{Name: "s", Run: &api.Run{Command: []string{"./s"}}}}); err != nil {
		t.Fatal(err)
	}
	if _, err := thief.Freeze(t.Context(), &api.ServiceOrder{Service: "s", Reason: "spite"}); err != nil {
		t.Fatal(err)
	}
	if _, err := boss.ChangeNode(t.Context(),
		&api.ChangeNodeRequest{Name: "deploy", Action: api.ChangeNodeRequest_ACTION_REVOKE}); err != nil {
		t.Fatal(err)
	}
	if _, err := thief.Thaw(t.Context(), &api.ServiceOrder{Service: "s"}); err == nil {
		t.Error("a revoked key gave an order")
	}

	audit, err := boss.ListAudit(t.Context(), &api.ListAuditRequest{Limit: 2})
	var lines []string
	for _, record := range audit.GetRecords() {
		lines = append(lines, record.By+" "+record.What)
	}
	if want := []string{"admin revoked the key of deploy", "deploy froze s: spite"}; !slices.Equal(lines, want) {
		t.Errorf("the audit has %q (%v), want %q", lines, err, want)
	}
}

func load(t *testing.T, dir string) *identity.Identity {
	id, err := identity.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func enrol(t *testing.T, admin *identity.Identity, role api.Role) *identity.Identity {
	token, err := client.New(admin).CreateToken(t.Context(), &api.CreateTokenRequest{Role: role})
	if err != nil {
		t.Fatal(err)
	}
	id, err := client.Enrol(t.Context(), "", token.Token, &api.Node{Name: fleet.RoleName(role)})
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func post(t *testing.T, web *http.Client, to *api.Node, procedure string, posingAs *api.Node) int {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.Address+procedure, strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	if posingAs != nil {
		request.Header.Set(onBehalfHeader, encodeCaller(posingAs))
	}
	response, err := web.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if procedure == apiconnect.MembershipEnrolProcedure || procedure == apiconnect.MembershipSignInProcedure {
		return 0 // Anybody may make this call. It was denied because the token is empty.
	}
	return response.StatusCode
}
