package web_test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

func TestADashboardsSessionLastsWhileItsProviderVouchesForIt(t *testing.T) {
	devtest.Long(t)
	c := newCompany(t, "http://127.0.0.1")
	c.apply("name: search\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	c.Do(t, "access", "apply", c.file(strings.Replace(c.access, "client_id: fleetwave", "client_id: fleetwave\n    recheck: 20s", 1)))
	ann, eventually := c.signIn("ann"), waittest.Poller(500*time.Millisecond, 2*time.Minute)
	ann.wants("POST", "/api/GetService", `{"service": "search"}`, `"goal"`)

	// A later sign-in that has no refresh token shows when hers would have lapsed.
	folder := t.TempDir()
	devtest.Run(t, c.Program, "login", "--fleet", c.address, "--identity", folder, "--id-token-file", c.file(c.provider.IDToken("fleetwave", "ann")))
	eventually(t, "the session that cannot be renewed to lapse", func() bool {
		said, _ := exec.Command(c.Program, "status", "--identity", folder).CombinedOutput()
		return strings.Contains(string(said), "fleetwave login")
	})
	ann.wants("POST", "/api/GetService", `{"service": "search"}`, `"goal"`)
	ann.wants("POST", "/api/Freeze", `{"service": "search", "reason": "a test"}`, "200 OK")

	c.provider.Stop()
	eventually(t, "her session to end", func() bool {
		return strings.HasPrefix(textOf(ann.send("POST", "/api/WhoAmI", "{}", c.url)), "401")
	})
}
