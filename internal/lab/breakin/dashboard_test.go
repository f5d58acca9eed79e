package breakin

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

// serveDashboard returns the address of a shared dashboard.
func (f *target) serveDashboard(people *api.Provider) string {
	t, address := f.t, supervisortest.Address()
	f.setAccess([]*api.Provider{people}, &api.RoleGrant{Users: []string{"olga@example.com"}, Role: deploy})
	dashboard := exec.CommandContext(t.Context(), f.Program, "dashboard", "serve",
		"--fleet", must(f.admin.GetAccess(t.Context(), &api.GetAccessRequest{}))(t).Fleet, "--url", "http://"+address, "--listen", address)
	must(0, dashboard.Start())(t)
	t.Cleanup(func() { dashboard.Wait() })
	return address
}

// newBrowser returns a client that follows no redirect. It has connections of its own, because any test that closes an
// httptest.Server closes those of the default transport, and can cut an answer that has no body.
func newBrowser() *http.Client {
	return &http.Client{Transport: &http.Transport{}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// beginSignIn fails unless the dashboard sends the browser on to the provider.
func beginSignIn(browser *http.Client, address string) error {
	response, err := browser.Head("http://" + address + "/")
	if err == nil && response.StatusCode != http.StatusSeeOther {
		return errors.New(response.Status)
	}
	return err
}

func TestAStrangerCannotKeepPeopleFromSigningInToTheDashboard(t *testing.T) {
	f := newTarget(t)
	address := f.serveDashboard(f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"}).Provider)
	browser := newBrowser()
	f.eventually("a first sign-in", func() bool { return beginSignIn(browser, address) == nil })
	for i := range 20_000 {
		if err := beginSignIn(browser, address); err != nil {
			t.Fatalf("after %d sign-ins that nobody finished, the next is refused: %v", i, err)
		}
	}
}

// Only the provider can tell a made-up code from a true one, and it takes its time.
func TestAStrangersMadeUpCodesHoldUpNobodyAtAnotherAddress(t *testing.T) {
	const madeUp = 40
	var asked atomic.Int32
	f, discovery := newTarget(t), &oidctest.Server{}
	people := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("code") == "made-up" {
			asked.Add(1)
			<-r.Context().Done()
		}
		discovery.ServeHTTP(w, r)
	}))
	t.Cleanup(people.Close)
	discovery.SetIssuer(people.URL)
	address := f.serveDashboard(&api.Provider{Name: "people", ClientId: "fleetwave", Issuer: people.URL})

	// begin returns what finishes a sign-in from an IP address.
	begin := func(from, code string) (finish func()) {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		browser := &http.Client{
			Jar: must(cookiejar.New(nil))(t), Transport: &http.Transport{DialContext: dialer.DialContext},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		var state string
		f.eventually("a sign-in to begin", func() bool {
			if response, err := browser.Head("http://" + address + "/"); err == nil {
				state = must(url.Parse(response.Header.Get("Location")))(t).Query().Get("state")
			}
			return state != ""
		})
		return func() {
			browser.Head(fmt.Sprintf("http://%s/callback?code=%s&state=%s", address, code, url.QueryEscape(state)))
		}
	}
	flood := begin("127.0.0.2", "made-up")
	for range madeUp {
		go flood()
	}
	f.eventually("the provider to be asked", func() bool { return asked.Load() >= 8 })
	if begin("127.0.0.3", "true")(); asked.Load() >= madeUp {
		t.Error("a person had to wait until all of the stranger's codes had been tried")
	}
}
