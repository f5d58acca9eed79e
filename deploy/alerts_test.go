// Package deploy has only the tests of what is in this folder, and of running a fleet for years.
package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o755); err != nil {
		t.Fatal(err)
	}
}

func awaitHealth(t *testing.T, fleet devtest.Fleet, want string, nodes ...*api.Node) {
	t.Helper()
	for _, n := range nodes {
		supervisortest.Eventually(t, n.Name+" says "+want, func() bool {
			return regexp.MustCompile(want).MatchString(supervisortest.Get(fleet.MetricsAddress(n), "/healthz"))
		})
	}
}

func TestAlertsAreAboutWhatARealFleetReports(t *testing.T) {
	devtest.Need(t, "promtool", "git")
	devtest.Run(t, "promtool", "check", "rules", "--lint-fatal", "alerts.yml")
	fleet := devtest.Start(t)

	repository := t.TempDir()
	write(t, filepath.Join(repository, "service.yaml"),
		"name: nap\nsource: {repository: ., build: 'date >out', output: out}\nrun: {command: sleep 600}\nrollout: {waves: [100], bake: 0s}\n")
	devtest.Run(t, "sh", "-ec", `cd "$0"; git init -qb main; git add .; git -c user.name=a -c user.email=a@b commit -qm one`,
		repository)
	fleet.Do(t, "apply", filepath.Join(repository, "service.yaml"))

	var all string
	for _, want := range []string{
		`fleetwave_merge_to_live_seconds_count{service="nap"} 1`,
		`fleetwave_rollouts_total{ending="succeeded",service="nap"} 1`,
		`fleetwave_service_hosts{service="nap",state="troubled"} 0`,
		`fleetwave_hosts{state="present"} 3`,
		`fleetwave_store_regions 2`,
		`fleetwave_store_builds{state="whole"} 1`,
		`fleetwave_builder_builds_total{result="built"} 1`,
		`fleetwave_relay_hosts 1`,
		`fleetwave_agent_serving{service="nap"} 1`,
	} {
		supervisortest.Eventually(t, want, func() bool {
			all = ""
			for _, n := range fleet.Nodes {
				all += supervisortest.Get(fleet.MetricsAddress(n), "/metrics")
			}
			return strings.Contains(all, want+"\n")
		})
	}
	for _, n := range fleet.Nodes {
		lint := exec.Command("promtool", "check", "metrics")
		lint.Stdin = strings.NewReader(supervisortest.Get(fleet.MetricsAddress(n), "/metrics"))
		if output, err := lint.CombinedOutput(); err != nil {
			t.Errorf("the metrics of %s: %v\n%s", n.Name, err, output)
		}
	}

	selectors := regexp.MustCompile(`(fleetwave_\w+)(?:\{(\w+)=~?"(.*?)"\})?`)
	for _, s := range selectors.FindAllStringSubmatch(read(t, "alerts.yml"), -1) {
		for value := range strings.SplitSeq(s[3], "|") {
			series := `(?m)^` + s[1] + `\b`
			if s[2] != "" {
				series += `.*\b` + s[2] + `="` + value + `"`
			}
			if !regexp.MustCompile(series).MatchString(all) {
				t.Errorf("an alert uses %s, which no node reports", s[0])
			}
		}
	}

	awaitHealth(t, fleet, "^ok\n$", fleet.Nodes...)
	controllers := fleet.Of(api.Role_ROLE_CONTROLLER)
	fleet.Halt(controllers[0])
	fleet.Halt(controllers[1])
	awaitHealth(t, fleet, "no leader", fleet.Nodes[2:]...)
}

func TestAHostThatMissesTheRollbackDeadlineIsCounted(t *testing.T) {
	t.Parallel()
	fleet, dir := devtest.Start(t), t.TempDir()
	write(t, filepath.Join(dir, "nap.yaml"), "name: nap\nrun: {command: sleep 600}\nrollout: {waves: [100], bake: 0s, rollback_deadline: 1s}\n")
	fleet.Do(t, "apply", filepath.Join(dir, "nap.yaml"))
	for _, version := range []string{"one", "two"} {
		write(t, filepath.Join(dir, "build"), version)
		fleet.Do(t, "ship", filepath.Join(dir, "build"), "--service", "nap")
	}
	fleet.Halt(fleet.Of(api.Role_ROLE_HOST)[0])
	fleet.Do(t, "rollback", "nap")

	const want = `fleetwave_rollback_overdue_hosts{service="nap",state="silent"} 1` + "\n"
	supervisortest.Eventually(t, want, func() bool {
		return slices.ContainsFunc(fleet.Of(api.Role_ROLE_CONTROLLER), func(n *api.Node) bool {
			return strings.Contains(supervisortest.Get(fleet.MetricsAddress(n), "/metrics"), want)
		})
	})
}
