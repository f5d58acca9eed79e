package examples

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestSettingsRollOutByThemselvesAndBackUnderLoad(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "wrk", "/usr/sbin/nginx")
	fleet := devtest.Start(t)
	hosts := fleet.Of(api.Role_ROLE_HOST)
	greetings := func() (all string) {
		for _, host := range hosts {
			all += host.Region + ":" + supervisortest.Get(portOn(host, "8796"), "/") + " "
		}
		return all
	}
	fleet.Do(t, "apply", "settings/service.yaml")
	fleet.Do(t, "ship", "settings/build", "--service", "settings")
	first := greetings()
	mustMatch(t, first, `^us-east:Hello eu-west:Bonjour ap-south:Hello $`)

	stopLoad := startWrk(t, portOn(hosts[0], "8796"), "8")
	example, err := os.ReadFile("settings/service.yaml")
	if err != nil {
		t.Fatal(err)
	}
	changed := filepath.Join(t.TempDir(), "service.yaml")
	writeFile(t, changed, strings.Replace(string(example), "Hello", "Howdy", 1))
	mustMatch(t, fleet.Do(t, "plan", changed), `env.GREETING: "Hello" -> "Howdy"`)
	mustMatch(t, fleet.Do(t, "apply", changed), `Revision 2 of the settings will roll out by itself`)
	fleet.Do(t, "watch", "settings")
	mustMatch(t, greetings(), `^us-east:Howdy eu-west:Bonjour ap-south:Howdy $`)
	mustMatch(t, fleet.Do(t, "show", "settings"), `(?s)wave 1 opened, for 1 host.*wave 2 opened`)
	mustMatch(t, fleet.Do(t, "history", "settings"), `revision 2 +succeeded.*\n.*revision 1 +succeeded`)

	mustMatch(t, fleet.Do(t, "rollback", "settings"), `from revision 2 to revision 1`)
	supervisortest.Eventually(t, "the first greetings are back", func() bool { return greetings() == first })
	awaitStopped(t, fleet, hosts[0], "settings", 2)
	stopLoad()
}

func portOn(host *api.Node, port string) string {
	ip, _, _ := net.SplitHostPort(host.Address)
	return net.JoinHostPort(ip, port)
}

func mustMatch(t *testing.T, text, pattern string) {
	t.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		t.Fatalf("no match for %s in:\n%s", pattern, text)
	}
}

// awaitStopped waits until a number of the service's programs have been drained and stopped on a host.
func awaitStopped(t *testing.T, fleet devtest.Fleet, host *api.Node, service string, programs int) {
	t.Helper()
	supervisortest.Eventually(t, "the replaced programs have stopped", func() bool {
		log, _ := os.ReadFile(filepath.Join(fleet.Dir, "data", host.Name, "services", service, "program.log"))
		return strings.Count(string(log), " stopped\n") >= programs
	})
}
