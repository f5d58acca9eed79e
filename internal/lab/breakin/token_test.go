package breakin

import (
	"crypto/x509"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// Public keys are no secret: every handshake shows one.
func TestAStolenTokenTakesOverNobody(t *testing.T) {
	f := newTarget(t)
	boss := f.steal(controller).Node()
	enrol := func(token string, as *api.Node) error {
		parsed := must(identity.ParseToken(token))(t)
		anonymous := apiconnect.NewMembershipClient(wire.EnrolmentClient(parsed, nothing), "https://"+boss.Address)
		_, err := anonymous.Enrol(t.Context(), &api.EnrolRequest{TokenSecret: parsed.Secret, Node: as})
		return err
	}

	// The answer would have the host's proof key in it.
	anyHost, victim := f.token(host, ""), f.steal(host).Node()
	if err := enrol(anyHost, victim); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("repeating another host's enrolment: %v", err)
	}

	// Replacing or retiring this node would then revoke the controller's key.
	squatter := &api.Node{Name: "squatter", Region: "r", Address: "127.0.0.1:1", PublicKey: boss.PublicKey}
	if err := enrol(f.token(host, squatter.Name), squatter); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("enrolling a controller's key: %v", err)
	}

	for _, as := range []*api.Node{
		{Name: victim.Name}, {Name: boss.Name}, {Name: identity.FirstAdmin}, {Name: "boss", Role: api.Role_ROLE_ADMIN},
	} {
		as.Region, as.Address = "r", "127.0.0.1:1"
		if _, err := client.Enrol(t.Context(), "", anyHost, as); err == nil {
			t.Errorf("a host's token enrolled %v", as)
		}
	}
	greedy := &api.Node{Name: "greedy", Region: "r", Address: "127.0.0.1:1", Number: victim.Number}
	if id := must(client.Enrol(t.Context(), "", anyHost, greedy))(t); id.Node().Number == victim.Number {
		t.Error("a new host chose another's number")
	}

	f.Do(t, "token", "revoke")
	if _, err := client.Enrol(t.Context(), "",
		anyHost, &api.Node{Name: "late", Region: "r", Address: "127.0.0.1:1"}); err == nil {
		t.Error("a revoked token still works")
	}
}

func nothing[T any](T) {}

func TestNobodyRenewsIntoAControllersPlaceOrFillsTheLog(t *testing.T) {
	f := newTarget(t)
	boss := f.Of(controller)[0]
	ip, _, _ := strings.Cut(boss.Address, ":")
	for _, role := range []api.Role{host, relay, store, view} {
		thief := client.New(f.steal(role))
		if _, err := thief.Renew(t.Context(),
			&api.RenewRequest{Address: "\x1bc:x"}); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%v, moving to nonsense: %v", role, err)
		}
		// curl knows nothing of roles, and would send this certificate's holder what it means for the controller.
		renewed := must(thief.Renew(t.Context(), &api.RenewRequest{Address: boss.Address}))(t)
		if must(x509.ParseCertificate(renewed.Certificate))(t).VerifyHostname(ip) == nil {
			t.Errorf("%v got a certificate for a controller's address", role)
		}

		// Each move is an entry in the log and, for a server, a new member list for every host to save.
		thief.Patience = 0
		var moves int
		for port := range 30 {
			if _, err := thief.Renew(t.Context(), &api.RenewRequest{Address: fmt.Sprint("127.0.0.1:", port+1)}); err == nil {
				moves++
			}
		}
		if moves > 10 {
			t.Errorf("%v moved %d times", role, moves)
		}
	}
}

func TestAnOperatorsRequestsAreSmall(t *testing.T) {
	f := newTarget(t)
	thief := f.steal(deploy)
	for _, boss := range f.Of(controller) {
		c := apiconnect.NewControlClient(wire.HTTPClient(thief), "https://"+boss.Address, connect.WithSendGzip())
		// The selector would be tried on every host, while the replicated state is locked.
		wide := &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: make([]string, 1<<20)}}}
		_, reading := c.ListHosts(t.Context(), &api.ListHostsRequest{Selector: wide})
		_, ordering := c.Freeze(t.Context(), &api.ServiceOrder{Service: service, Reason: strings.Repeat("x", 900<<10)})
		for _, err := range []error{reading, ordering} {
			if connect.CodeOf(err) != connect.CodeResourceExhausted {
				t.Errorf("%s answered %.100v", boss.Name, err)
			}
		}
	}
}
