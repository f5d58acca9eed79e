package breakin

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const olga = `"email": "olga@example.com", "email_verified": true`

// A provider signs whatever claims it is given. It stands for one that is careless, or that serves other products too.
type provider struct {
	*target
	*api.Provider
	key *rsa.PrivateKey
}

func (f *target) newProvider(settings *api.Provider) provider {
	key := must(rsa.GenerateKey(rand.Reader, 2048))(f.t)
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(keys)
	f.t.Cleanup(server.Close)
	keys.SetIssuer(server.URL)
	settings.Issuer = server.URL
	return provider{f, settings, key}
}

func (f *target) setAccess(providers []*api.Provider, grants ...*api.RoleGrant) {
	must(f.admin.SetAccess(f.t.Context(), &api.SetAccessRequest{Access: &api.Access{Providers: providers, Grants: grants}}))(f.t)
}

// signIn presents a genuine ID token for this fleet. The claims are JSON, and may replace the audience.
func (p provider) signIn(claims string) (*identity.Identity, error) {
	if !strings.Contains(claims, `"aud"`) {
		claims += `, "aud": "fleetwave"`
	}
	claims = fmt.Sprintf(`{"iss": %q, "exp": %d, %s}`, p.Issuer, time.Now().Add(time.Hour).Unix(), claims)
	fleet := client.NewAnonymous(p.load(identity.FirstAdmin).FleetAddress())
	defer fleet.Close()
	fleet.Patience = patience
	return fleet.StartSession(p.t.Context(), oidctest.SignIDToken(p.key, "key", oidc.RS256, claims))
}

func TestAGenuineTokenThatProvesTooLittleGetsNoGrant(t *testing.T) {
	f := newTarget(t)
	people := f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"})
	jobs := f.newProvider(&api.Provider{Name: "jobs", Audience: "fleetwave"})
	f.setAccess([]*api.Provider{people.Provider, jobs.Provider},
		&api.RoleGrant{Provider: "people", Users: []string{"olga@example.com"}, Role: api.Role_ROLE_ADMIN},
		&api.RoleGrant{Provider: "jobs", Claims: map[string]string{"email": "olga@example.com"}, Role: api.Role_ROLE_ADMIN})

	for _, c := range []struct {
		from   provider
		claims string
		good   bool
	}{
		{people, olga, true},
		{people, olga + `, "aud": ["fleetwave", "wiki"], "azp": "fleetwave"`, true},
		{people, olga + `, "azp": "wiki"`, false},
		{people, olga + `, "aud": ["fleetwave", "wiki"]`, false},
		{people, `"email": "olga@example.com"`, false},
		{people, `"email": "olga@example.com", "email_verified": null`, false},
		{jobs, olga + `, "sub": "mallory"`, true},
		{jobs, `"email": "olga@example.com", "sub": "mallory"`, false},
	} {
		if _, err := c.from.signIn(c.claims); (err == nil) != c.good {
			t.Errorf("signing in through %s with %s gave %v", c.from.Name, c.claims, err)
		}
	}
}

func TestNobodyGetsAnothersName(t *testing.T) {
	f := newTarget(t)
	people := f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"})
	partners := f.newProvider(&api.Provider{Name: "partners", ClientId: "fleetwave"})
	jobs := f.newProvider(&api.Provider{Name: "example.com", Audience: "fleetwave"})
	var grants []*api.RoleGrant
	for _, p := range []provider{people, partners, jobs} {
		grants = append(grants, &api.RoleGrant{Provider: p.Name, Groups: []string{"all"}, Role: deploy})
	}
	f.setAccess([]*api.Provider{people.Provider, partners.Provider, jobs.Provider}, grants...)

	if _, err := client.Enrol(t.Context(), "", f.token(deploy, ""), &api.Node{Name: "olga@example.com"}); err == nil {
		t.Error("a key file has the name of a person who signs in")
	}

	long := strings.Repeat("a", 200)
	for _, account := range []struct {
		at   provider
		user string
	}{
		{people, "olga@example.com"}, {partners, "olga@example.com"}, {jobs, "olga@example.com"}, {jobs, "olga"},
		{people, "-olga@example.com"}, {people, "a+x@example.com"}, {people, "a-x@example.com"},
		{people, "bob@partners"}, {partners, "bob"}, {jobs, long + "1"}, {jobs, long + "2"},
	} {
		id := must(account.at.signIn(fmt.Sprintf(`"sub": %[1]q, "email": %[1]q, "email_verified": true, "groups": "all"`, account.user)))(t)
		// If two had one name, the second's order would count as a repetition of the first's.
		reason := account.user[max(0, len(account.user)-20):] + " of " + account.at.Name
		must(client.New(id).Freeze(t.Context(), &api.ServiceOrder{Service: service, Key: "same", Reason: reason}))(t)
		if got := must(f.admin.GetService(t.Context(), &api.GetServiceRequest{Service: service}))(t); !strings.Contains(got.FrozenBecause, reason) {
			t.Errorf("%s signed in as %s, and the freeze did nothing", reason, id.Node().Name)
		}
		f.Do(t, "thaw", service)
	}
}

func TestOnlyAdminsAndBuildersReadTheLoginsInAServiceFile(t *testing.T) {
	f := newTarget(t)
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}}, Notify: []string{"http://hunter2@127.0.0.1:1/hook"},
		Source: &api.Source{Repository: "http://git:p@ss-hunter2@127.0.0.1:1/vault.git", BuildCommand: "make", Output: "out"},
	}}))(t)
	for role, reader := range map[string]*client.Client{
		"viewer": client.New(f.steal(view)), "deployer": client.New(f.steal(deploy)), "admin": f.admin,
	} {
		one := must(reader.GetService(t.Context(), &api.GetServiceRequest{Service: service}))(t)
		all := must(reader.ListServices(t.Context(), &api.ListServicesRequest{}))(t)
		for _, answer := range []string{one.String(), all.String()} {
			if strings.Contains(answer, "hunter2") != (role == "admin") || !strings.Contains(answer, "127.0.0.1:1/vault.git") {
				t.Errorf("a %s reads %s", role, answer)
			}
		}
	}
}

func TestTheLoginOfAComparisonReachesOnlyItsPrometheus(t *testing.T) {
	f := newTarget(t)
	hooks := make(chan string, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.URL.Path == "/hook" {
			hooks <- string(body)
		} else if _, password, _ := r.BasicAuth(); password == "hunter2" {
			fmt.Fprint(w, `{"status": "success", "data": {"resultType": "scalar", "result": [1, "0"]}}`)
		}
	}))
	defer server.Close()
	errors := &api.Comparison{Name: "errors", Prometheus: strings.Replace(server.URL, "//", "//me:hunter2@", 1), Query: `e{b="$build"}`, Max: new(1.0)}
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}, User: devtest.Me(t)}, Notify: []string{server.URL + "/hook"},
		Policy: &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000, Comparisons: []*api.Comparison{errors}},
	}}))(t)
	f.ship("v1") // It succeeds only if the login is used.

	viewer := client.New(f.steal(view))
	f.Halt(f.Of(relay)[0])
	_, toRelay := f.linkToLeader(f.steal(relay))
	for _, shown := range []string{
		must(viewer.GetService(t.Context(), &api.GetServiceRequest{Service: service}))(t).String(),
		must(viewer.ListRollouts(t.Context(), &api.ListRolloutsRequest{Service: service}))(t).String(),
		toRelay.String(), <-hooks,
	} {
		if strings.Contains(shown, "hunter2") {
			t.Errorf("the password is in %s", shown)
		}
	}
}

func TestABackupShowsNoLogin(t *testing.T) {
	f, file := newTarget(t), t.TempDir()+"/backup"
	errors := &api.Comparison{Name: "errors", Prometheus: "http://me:hunter2@127.0.0.1:1", Query: `e{b="$build"}`, Max: new(1.0)}
	must(f.admin.ApplyService(t.Context(), &api.ApplyServiceRequest{Service: &api.Service{
		Name: service, Run: &api.Run{Command: []string{"./run"}}, Notify: []string{"http://127.0.0.1:1/hook/hunter2"},
		Source: &api.Source{Repository: "http://git:hunter2@127.0.0.1:1/vault.git", BuildCommand: "make", Output: "out"},
		Policy: &api.Policy{WavesPercent: []float64{100}, BakeMs: 1000, Comparisons: []*api.Comparison{errors}},
	}}))(t)
	f.Do(t, "backup", file)
	if strings.Contains(string(must(os.ReadFile(file))(t)), "hunter2") {
		t.Error("the backup has a password in the clear")
	}
}
