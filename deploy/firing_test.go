package deploy

import (
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// startPrometheus has a real Prometheus scrape the fleet and evaluate alerts.yml, and returns its address. The rules'
// expressions are unchanged, but an alert fires after one second and not after minutes.
func startPrometheus(t *testing.T, fleet devtest.Fleet) string {
	dir, address := t.TempDir(), supervisortest.Address()
	write(t, filepath.Join(dir, "alerts.yml"), regexp.MustCompile(`for: \w+`).ReplaceAllString(read(t, "alerts.yml"), "for: 1s"))
	var targets []string
	for _, n := range fleet.Nodes {
		targets = append(targets, fmt.Sprintf("%q", fleet.MetricsAddress(n)))
	}
	write(t, filepath.Join(dir, "prometheus.yml"), fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [alerts.yml]
scrape_configs: [{job_name: fleetwave, static_configs: [{targets: [%s]}]}]
`, strings.Join(targets, ", ")))
	prometheus := exec.Command("prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address)
	prometheus.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := prometheus.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { prometheus.Process.Kill(); prometheus.Wait() })
	return address
}

func awaitSeries(t *testing.T, prometheus, query string) {
	t.Helper()
	supervisortest.Eventually(t, query, func() bool {
		return strings.Contains(supervisortest.Get(prometheus, "/api/v1/query?query="+url.QueryEscape(query)), `"value"`)
	})
}

func TestAlertsFireInARealPrometheus(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "prometheus")
	fleet, dir := devtest.Start(t), t.TempDir()
	prometheus := startPrometheus(t, fleet)
	awaitAlerts := func(names ...string) {
		t.Helper()
		for _, name := range names {
			awaitSeries(t, prometheus, `ALERTS{alertstate="firing",alertname="Fleetwave`+name+`"}`)
		}
	}
	ship := func(script string) error {
		write(t, filepath.Join(dir, "run"), "#!/bin/sh\n"+script+"\n")
		return fleet.Command("ship", filepath.Join(dir, "run"), "--service", "nap").Run()
	}

	write(t, filepath.Join(dir, "nap.yaml"), "name: nap\nrun: {command: ./run}\nrollout: {waves: [100], bake: 1s, rollback_deadline: 1s}\n")
	fleet.Do(t, "apply", filepath.Join(dir, "nap.yaml"))
	if err := ship("exec sleep 600"); err != nil {
		t.Fatal(err)
	}
	awaitSeries(t, prometheus, `fleetwave_rollouts_total{ending="succeeded"}==1`)
	awaitSeries(t, prometheus, `absent(ALERTS)`)

	if ship("exit 1") == nil {
		t.Fatal("a program that exits at once was shipped")
	}
	awaitAlerts("RolledBack")
	if err := ship("exec sleep 601"); err != nil {
		t.Fatal(err)
	}
	fleet.Halt(fleet.Of(api.Role_ROLE_HOST)[0])
	fleet.Do(t, "rollback", "nap")
	awaitAlerts("HostsTroubled", "NodeDown", "RollbackUnconfirmed")
	exclude := "fleetwave hosts exclude " + fleet.Of(api.Role_ROLE_HOST)[0].Name + " --reason lost"
	awaitSeries(t, prometheus, `ALERTS{alertstate="firing",alertname="FleetwaveHostsAbsent",command="`+exclude+`"}`)
	fleet.Halt(fleet.Of(api.Role_ROLE_STORE)[0])
	awaitAlerts("TooFewStores")
	fleet.Halt(fleet.Of(api.Role_ROLE_CONTROLLER)[0])
	fleet.Halt(fleet.Of(api.Role_ROLE_CONTROLLER)[1])
	awaitAlerts("NoLeader")
}

func TestARollbackRaisesAnAlertThoughItsLeaderWasLostBeforeAnyScrape(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "prometheus")
	fleet, dir := devtest.Start(t), t.TempDir()
	write(t, filepath.Join(dir, "nap.yaml"), "name: nap\nrun: {command: ./run}\nrollout: {waves: [100], bake: 0s}\n")
	write(t, filepath.Join(dir, "run"), "#!/bin/sh\nexit 1\n")
	fleet.Do(t, "apply", filepath.Join(dir, "nap.yaml"))
	if fleet.Command("ship", filepath.Join(dir, "run"), "--service", "nap").Run() == nil {
		t.Fatal("a program that exits at once was shipped")
	}
	for _, n := range fleet.Of(api.Role_ROLE_CONTROLLER) {
		if strings.Contains(supervisortest.Get(fleet.MetricsAddress(n), "/metrics"), "fleetwave_controller_leading 1") {
			fleet.Halt(n)
			break
		}
	}
	awaitSeries(t, startPrometheus(t, fleet), `ALERTS{alertstate="firing",alertname="FleetwaveRolledBack"}`)
}

func TestAnIncidentRaisesAnAlertUntilItIsOver(t *testing.T) {
	t.Parallel()
	devtest.Need(t, "prometheus", "git")
	fleet, repository, outage := devtest.Start(t), t.TempDir(), filepath.Join(t.TempDir(), "outage")
	prometheus := startPrometheus(t, fleet)
	commit := func() {
		devtest.Run(t, "sh", "-ec", `cd "$0"; git init -qb main; git -c user.name=a -c user.email=a@b commit -qm more --allow-empty`, repository)
	}
	const alert = `ALERTS{alertstate="firing",alertname="FleetwaveIncident",service="nap",kind="builds"}`

	commit()
	write(t, filepath.Join(repository, "service.yaml"),
		"name: nap\nsource: {repository: ., build: 'test ! -e "+outage+" && date >out', output: out}\nrun: {command: sleep 600}\nrollout: {waves: [100], bake: 0s}\n")
	fleet.Do(t, "apply", filepath.Join(repository, "service.yaml"))
	awaitSeries(t, prometheus, `fleetwave_rollouts_total{ending="succeeded"}==1`)
	write(t, outage, "")
	commit()
	awaitSeries(t, prometheus, alert)
	devtest.Run(t, "rm", outage)
	awaitSeries(t, prometheus, "absent("+alert+")")
}

// The alerts that need half an hour, or a failing disk, are given made-up series.
func TestTheOtherAlertsFireOnMadeUpSeries(t *testing.T) {
	devtest.Need(t, "promtool")
	rules, err := filepath.Abs("alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "test.yml")
	write(t, path, `
rule_files: [`+rules+`]
tests:
  - interval: 1m
    input_series:
      - {series: 'fleetwave_controller_leading', values: 1+0x70}
      - {series: 'fleetwave_controller_waiting', values: 1+0x70}
      - {series: 'fleetwave_rollback_overdue_hosts{state="present"}', values: 1+0x70}
      - {series: 'fleetwave_rollback_kept_hosts', values: 1+0x70}
      - {series: 'fleetwave_queue_age_seconds{service="a"}', values: 0+60x70}
      - {series: 'fleetwave_service_frozen{service="a"}', values: 0+0x70}
      - {series: 'fleetwave_rollout_age_seconds', values: 0+60x70}
      - {series: 'fleetwave_store_damaged_total', values: 0+1x70}
      - {series: 'fleetwave_builder_builds_total{result="abandoned"}', values: 0+1x70}
      - {series: 'fleetwave_certificate_expiry_timestamp_seconds', values: 86400+0x70}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 65m, exp_samples: [{labels: '{}', value: 8}]}
`)
	devtest.Run(t, "promtool", "test", "rules", path)
}
