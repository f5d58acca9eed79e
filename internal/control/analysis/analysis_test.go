package analysis_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func TestACommandAnswersByItsExitStatus(t *testing.T) {
	for script, want := range map[string]rollout.Finding{
		`grep -o '"hosts":."h1"'`:                 {Result: rollout.Good, Saw: `"hosts":["h1"`},
		`echo; echo $FLEETWAVE_NEW_BUILD; exit 1`: {Result: rollout.Bad, Saw: "new"},
		`echo no samples; exit 75`:                {Result: rollout.Missing, Saw: "no data from the command: no samples"},
		`echo wrong usage; exit 2`: {
			Result: rollout.Missing, Saw: "no answer from the command (exit status 2): wrong usage", Unanswered: true,
		},
		`kill -9 $$`: {
			Result: rollout.Missing, Saw: "no answer from the command (signal: killed): it printed nothing", Unanswered: true,
		},
	} {
		q := &rollout.Analysis{
			Comparison: &api.Comparison{Command: []string{"sh", "-c", script}},
			New:        rollout.Cohort{Build: "new", Hosts: []string{"h1"}},
		}
		if got := analysis.Run(t.Context(), q, nil); got != want {
			t.Errorf("%s: got %+v, want %+v", script, got, want)
		}
	}
}

func TestAnEmptyAnswerIsToldFromNone(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("query") == "overloaded" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(w, `{"status": "success", "data": {"resultType": "vector", "result": []}}`)
	}))
	defer server.Close()
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	for _, c := range []struct {
		ctx        context.Context
		spec       *api.Comparison
		unanswered bool
	}{
		{t.Context(), &api.Comparison{Prometheus: server.URL, Query: "empty"}, false},
		{t.Context(), &api.Comparison{Prometheus: server.URL, Query: "overloaded"}, true},
		{expired, &api.Comparison{Prometheus: server.URL, Query: "empty"}, true},
		{t.Context(), &api.Comparison{Command: []string{"sh", "-c", "exit 75"}}, false},
		{t.Context(), &api.Comparison{Command: []string{"sh", "-c", "if"}}, true},
		{t.Context(), &api.Comparison{Command: []string{"sh", "-c", "kill -s KILL $$"}}, true},
		{t.Context(), &api.Comparison{Command: []string{"sh", "-c", "/no/such/program"}}, true},
		{expired, &api.Comparison{Command: []string{"sleep", "600"}}, true},
	} {
		if got := analysis.Run(c.ctx, &rollout.Analysis{Comparison: c.spec}, nil); got.Result != rollout.Missing || got.Unanswered != c.unanswered {
			t.Errorf("%v: got %+v", c.spec, got)
		}
	}
}

const service = `
name: site
run:
  command: python3 -m http.server --bind 127.0.0.1 $PORT
  listen: ":8790"
  health: {http: /metrics}
rollout:
  waves: [30, 100]
  bake: 2s
  deadline: %s
  compare:
    - name: errors
      prometheus: http://%s
      query: max(error_ratio{host=~"$hosts"})
      max_ratio: 2
`

// Every build here passes its health check. Only Prometheus, scraping the hosts, can tell them apart.
func TestARealPrometheusJudgesARollout(t *testing.T) {
	devtest.Need(t, "prometheus", "python3")
	fleet, dir := devtest.Start(t), t.TempDir()
	prometheus := startPrometheus(t, fleet.Of(api.Role_ROLE_HOST))
	ship := func(deadline, metrics string) string {
		write(t, filepath.Join(dir, "service.yaml"), fmt.Sprintf(service, deadline, prometheus))
		write(t, filepath.Join(dir, "build", "metrics"), metrics+"\n")
		fleet.Do(t, "apply", filepath.Join(dir, "service.yaml"))
		output, _ := fleet.Command("ship", filepath.Join(dir, "build"), "--service", "site", "--json").CombinedOutput()
		return string(output)
	}
	expect := func(output string, want ...string) {
		t.Helper()
		for _, text := range want {
			if !strings.Contains(output, text) {
				t.Fatalf("want %q in:\n%s", text, output)
			}
		}
	}
	expect(ship("3m", "error_ratio 0.01"), "OUTCOME_SUCCEEDED")
	expect(ship("3m", "error_ratio 0.015"), "OUTCOME_SUCCEEDED", "0.015 on the new hosts against 0.01 on the old")
	expect(ship("3m", "error_ratio 0.5"), "CAUSE_VERDICT", "0.5 on the new hosts against 0.015 on the old")
	expect(ship("20s", "something_else 1"), "CAUSE_DEADLINE", "no data for the new hosts")
}

func startPrometheus(t *testing.T, hosts []*api.Node) (address string) {
	dir, config := t.TempDir(), "global: {scrape_interval: 200ms}\nscrape_configs:\n- job_name: site\n  static_configs:\n"
	for _, host := range hosts {
		ip, _, _ := net.SplitHostPort(host.Address)
		config += fmt.Sprintf("  - {targets: ['%s:8790'], labels: {host: %s}}\n", ip, host.Name)
		// The fleet's loopback addresses are its own, so a fixed port is free.
		address = ip + ":8791"
	}
	write(t, filepath.Join(dir, "prometheus.yml"), config)
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--web.listen-address="+address)
	cmd.Dir = dir
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return address
}

func write(t *testing.T, path, text string) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}
