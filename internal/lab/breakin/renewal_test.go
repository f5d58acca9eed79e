package breakin

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// A directory is a provider that knows people by their groups. It accepts each refresh token once.
type directory struct {
	provider
	mu      sync.Mutex
	groups  map[string]string // by person
	refresh map[string]string // the person, by refresh token
}

func (f *target) newDirectory(recheck time.Duration) *directory {
	d := &directory{groups: map[string]string{}, refresh: map[string]string{}}
	key := must(rsa.GenerateKey(rand.Reader, 2048))(f.t)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	mux := http.NewServeMux()
	mux.Handle("/", keys)
	mux.HandleFunc("/token", d.serveToken)
	server := httptest.NewServer(mux)
	f.t.Cleanup(server.Close)
	keys.SetIssuer(server.URL)
	d.provider = provider{f, &api.Provider{Name: "people", ClientId: "fleetwave", Issuer: server.URL, RecheckMs: recheck.Milliseconds()}, key}
	f.setAccess([]*api.Provider{d.Provider},
		&api.RoleGrant{Provider: "people", Groups: []string{"deployers"}, Role: deploy}, &api.RoleGrant{Provider: "people", Groups: []string{"viewers"}, Role: view})
	return d
}

func (d *directory) put(person, group string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.groups[person] = group
}

// tokens returns nothing for a person who has been removed.
func (d *directory) tokens(person string, issued time.Time) (id, refresh string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.groups[person] == "" {
		return "", ""
	}
	refresh = rand.Text()
	d.refresh[refresh] = person
	claims := fmt.Sprintf(`{"iss": %q, "aud": "fleetwave", "iat": %d, "exp": %d, "sub": %q, "email": "%[4]s@example.com", "email_verified": true, "groups": %q}`,
		d.Issuer, issued.Unix(), issued.Add(time.Hour).Unix(), person, d.groups[person])
	return oidctest.SignIDToken(d.key, "key", oidc.RS256, claims), refresh
}

func (d *directory) serveToken(w http.ResponseWriter, r *http.Request) {
	d.mu.Lock()
	person := d.refresh[r.FormValue("refresh_token")]
	delete(d.refresh, r.FormValue("refresh_token"))
	d.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	if id, refresh := d.tokens(person, time.Now()); id != "" {
		json.NewEncoder(w).Encode(map[string]string{"access_token": "unused", "id_token": id, "refresh_token": refresh})
		return
	}
	w.WriteHeader(http.StatusBadRequest)
	fmt.Fprint(w, `{"error": "invalid_grant"}`)
}

func (d *directory) startSession(person string, issued time.Time) (*identity.Identity, error) {
	fleet := client.NewAnonymous(d.load(identity.FirstAdmin).FleetAddress())
	defer fleet.Close()
	fleet.Patience = patience
	id, refresh := d.tokens(person, issued)
	return fleet.StartRenewableSession(d.t.Context(), id, refresh)
}

func TestASessionFollowsWhatItsProviderSaysNow(t *testing.T) {
	f := newTarget(t)
	people := f.newDirectory(0)
	people.put("ann", "deployers")
	if _, err := people.startSession("ann", time.Now().Add(-10*time.Minute)); err == nil || !strings.Contains(err.Error(), "get a new one") {
		t.Errorf("an ID token from before a removal could begin a session: %v", err)
	}
	ann, dir := must(people.startSession("ann", time.Now()))(t), t.TempDir()
	must(0, ann.SaveSessionTo(dir))(t)
	ends := ann.Expires()
	if until, _ := identity.VouchedUntil(ann.Node()); time.Until(until) > 5*time.Minute {
		t.Errorf("the provider is not asked again until %v", until)
	}

	// Commands that share the folder spend each refresh token only once.
	var commands sync.WaitGroup
	for range 4 {
		id := must(identity.Load(dir))(t)
		commands.Go(func() {
			if err := client.RenewSession(t.Context(), id, nil); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()

	people.put("ann", "viewers")
	ann = must(identity.Load(dir))(t)
	must(0, client.RenewSession(t.Context(), ann, nil))(t)
	if ann.Node().Role != view || ann.Expires().After(ends) {
		t.Errorf("the renewed session has the role %v, and ends at %v instead of %v", ann.Node().Role, ann.Expires(), ends)
	}
	people.put("ann", "")
	if err := client.RenewSession(t.Context(), ann, nil); !errors.Is(err, identity.ErrSignedOut) {
		t.Errorf("after her removal: %v", err)
	}

	// A stolen folder has no refresh token with which to outlast a sign-out.
	people.put("bob", "deployers")
	bob := must(people.startSession("bob", time.Now()))(t)
	access := must(f.admin.GetAccess(t.Context(), &api.GetAccessRequest{}))(t).Access
	must(f.admin.SetAccess(t.Context(), &api.SetAccessRequest{Access: access, SignOut: true}))(t)
	if err := client.RenewSession(t.Context(), bob, nil); err == nil {
		t.Error("a session was renewed after it had been ended")
	}
}

func TestSomebodyWhoIsRemovedAtTheProviderCanSoonGiveNoOrder(t *testing.T) {
	f := newTarget(t)
	people := f.newDirectory(10 * time.Second)
	people.put("ann", "deployers")
	people.put("bob", "deployers")
	annsFolder := t.TempDir()
	must(0, must(people.startSession("ann", time.Now()))(t).SaveSessionTo(annsFolder))(t)
	bob := must(people.startSession("bob", time.Now()))(t)
	people.put("bob", "")

	// His own client never asks for a renewal, and keeps its connection.
	bobs := client.New(bob)
	defer bobs.Close()
	bobs.Patience = 0
	f.eventually("his orders to be refused", func() bool {
		_, err := bobs.Freeze(t.Context(), &api.ServiceOrder{Service: service, Reason: "why"})
		return client.Refused(err) && strings.Contains(err.Error(), "fleetwave login")
	})
	// Her session is older than his, and the command renews it.
	devtest.Run(t, f.Program, "freeze", service, "--reason", "she is still here", "--identity", annsFolder)
}
