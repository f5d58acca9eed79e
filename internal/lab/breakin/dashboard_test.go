package breakin

import (
	"net/http"
	"os/exec"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAStrangerCannotKeepPeopleFromSigningInToTheDashboard(t *testing.T) {
	f, address := newTarget(t), supervisortest.Address()
	people := f.newProvider(&api.Provider{Name: "people", ClientId: "fleetwave"})
	f.setAccess([]*api.Provider{people.Provider}, &api.RoleGrant{Users: []string{"olga@example.com"}, Role: deploy})
	dashboard := exec.CommandContext(t.Context(), f.Program, "dashboard", "serve",
		"--fleet", must(f.admin.GetAccess(t.Context(), &api.GetAccessRequest{}))(t).Fleet, "--url", "http://"+address, "--listen", address)
	must(0, dashboard.Start())(t)
	t.Cleanup(func() { dashboard.Wait() })

	browser := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	sentToProvider := func() bool {
		response, err := browser.Head("http://" + address + "/")
		return err == nil && response.StatusCode == http.StatusSeeOther
	}
	f.eventually("a first sign-in", sentToProvider)
	for i := range 20_000 {
		if !sentToProvider() {
			t.Fatalf("after %d sign-ins that nobody finished, the next is refused", i)
		}
	}
}
