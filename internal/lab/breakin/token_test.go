package breakin

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/fleet"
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

func labelled(pairs ...string) *api.Selector {
	s := &api.Selector{Labels: map[string]*api.Values{}}
	for pair := range slices.Chunk(pairs, 2) {
		s.Labels[pair[0]] = &api.Values{AnyOf: pair[1:]}
	}
	return s
}

// makeUp tries to enrol so many hosts at once, and returns those that it got.
func (f *target) makeUp(token, prefix string, count int) (made []*identity.Identity) {
	ids := make([]*identity.Identity, count)
	var thief errgroup.Group
	thief.SetLimit(16)
	for i := range ids {
		thief.Go(func() (err error) {
			ids[i], err = client.Enrol(f.t.Context(), "", token, &api.Node{Name: fmt.Sprint(prefix, i), Region: "r", Address: "127.0.0.1:1"})
			if connect.CodeOf(err) == connect.CodePermissionDenied {
				return nil
			}
			return err
		})
	}
	must(0, thief.Wait())(f.t)
	return slices.DeleteFunc(ids, func(id *identity.Identity) bool { return id == nil })
}

func TestAStolenTokenCannotMakeUpEnoughHostsToOutvoteARealOne(t *testing.T) {
	f := newTarget(t) // It has had no success yet, so a forged one would be its first.
	if made := len(f.makeUp(f.token(host, ""), "ghost", 210)); made == 0 || fleet.MayBeMissing(made+1) > 0 {
		t.Errorf("one token has made up %d hosts", made)
	}
	if audit := f.Do(t, "audit"); !strings.Contains(audit, "enrolled as host") || !strings.Contains(audit, "the last of its token's") {
		t.Errorf("the audit record does not show it:\n%s", audit)
	}
}

func TestATokenHasItsNumberOfHostsAtATime(t *testing.T) {
	f := newTarget(t)
	many := strings.TrimSpace(f.Do(t, "token", "create", "--role", "host", "--any-host", "--hosts", "210"))
	if made := len(f.makeUp(many, "founder", 210)); made != 210 {
		t.Errorf("a token for 210 hosts has enrolled %d", made)
	}
	token := strings.TrimSpace(f.Do(t, "token", "create", "--role", "host", "--any-host", "--hosts", "2", "--may-leave"))
	first := f.makeUp(token, "first", 5)
	if len(first) != 2 {
		t.Fatalf("a token for two hosts has enrolled %d", len(first))
	}
	f.Do(t, "hosts", "retire", first[0].Node().Name, "--reason", "scaled in")
	if made := len(f.makeUp(token, "second", 5)); made != 1 {
		t.Errorf("%d hosts have taken the place of one", made)
	}
}

func TestAStolenTokenMakesUpOnlyOneRelay(t *testing.T) {
	f := newTarget(t)
	if _, err := f.admin.CreateToken(t.Context(), &api.CreateTokenRequest{Role: relay}); !client.Refused(err) {
		t.Errorf("asking for a token for any number of relays: %v", err)
	}
	if made := len(f.makeUp(f.token(relay, "ghost0"), "ghost", 50)); made != 1 {
		t.Errorf("one token has made up %d relays", made)
	}
}

func TestATokenWithLabelsGetsNoSecretByWhatItLeavesOpen(t *testing.T) {
	f := newTarget(t)
	for name, settings := range map[string]string{
		"payments": "hosts: {region: paris}\nrun: {command: ./run, env: {DB: {secret: db}}}",
		"keys":     "hosts: {rack: safe}\nrun: {command: ./run, env: {DB: {secret: db}}}",
		"ledger":   "hosts: {name: chosen}\nrun: {command: ./run, env: {DB: {secret: db}}}",
		"web":      "hosts: {tier: web}\nrun: {command: ./run, env: {DB: {secret: db}}}",
	} {
		must(f.admin.SetSecret(t.Context(), &api.SetSecretRequest{Service: name, Name: "db", Value: []byte("hunter2")}))(t)
		file := filepath.Join(t.TempDir(), "service.yaml")
		must(0, os.WriteFile(file, []byte("name: "+name+"\n"+settings+"\n"), 0o644))(t)
		f.Do(t, "apply", file)
	}
	for _, c := range []struct {
		labels             *api.Selector
		name, region, rack string
		allowed            bool
	}{
		{labelled("tier", "web"), "a", "paris", "", false},
		{labelled("tier", "web", "region", "rome"), "b", "rome", "safe", false},
		{labelled("tier", "web"), "chosen", "rome", "", false},
		{labelled("tier", "web"), "c", "rome", "open", true},
		{labelled("tier", "web", "region", "paris"), "d", "paris", "", true},
	} {
		token := must(f.admin.CreateToken(t.Context(), &api.CreateTokenRequest{Role: host, Labels: c.labels}))(t).Token
		node := &api.Node{Name: c.name, Region: c.region, Rack: c.rack, Address: "127.0.0.1:1", Labels: map[string]string{"tier": "web"}}
		if _, err := client.Enrol(t.Context(), "", token, node); (err == nil) != c.allowed {
			t.Errorf("a token for %s, enrolling %v: %v", fleet.DescribeSelector(c.labels), node, err)
		}
	}
}
