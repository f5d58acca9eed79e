package analysis_test

import (
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// servePast starts a real Prometheus that scrapes nothing, and has these samples. Each is a series, a value and an age in seconds.
func servePast(t *testing.T, samples [][3]any) (url string) {
	devtest.Need(t, "prometheus", "promtool")
	dir, text := t.TempDir(), ""
	for _, s := range samples {
		text += fmt.Sprintf("%s %v %d\n", s[0], s[1], time.Now().Unix()-int64(s[2].(int)))
	}
	write(t, filepath.Join(dir, "samples"), text+"# EOF\n")
	write(t, filepath.Join(dir, "prometheus.yml"), "{}")
	load := exec.Command("promtool", "tsdb", "create-blocks-from", "openmetrics", "samples", "data")
	load.Dir = dir
	if output, err := load.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	// No other test listens on this address, so the port stays free.
	free, err := net.Listen("tcp", "127.0.84.90:0")
	if err != nil {
		t.Fatal(err)
	}
	free.Close()
	server := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
		"--query.lookback-delta=2h", "--web.listen-address="+free.Addr().String())
	server.Dir = dir
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	url = "http://" + free.Addr().String()
	ready := &rollout.Analysis{Comparison: &api.Comparison{Prometheus: url, Query: "1"}}
	for giveUp := time.Now().Add(time.Minute); analysis.Run(t.Context(), ready, nil).Result != rollout.Good; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("Prometheus has not started")
		}
	}
	return url
}

// The hosts switched half an hour ago. Of their samples, a.1 and b have two since then, once has one, and stale has none.
// Fixed had its errors before, and broken has had too few to show over a long range.
func TestARealPrometheusIsAskedOnlyAboutTheWavesHostsSinceTheirSwitch(t *testing.T) {
	url := servePast(t, [][3]any{
		{`errors{at="a.1:80"}`, 0, 2}, {`errors{at="a.1:80"}`, 90000, 1},
		{`errors{at="b:80"}`, 0, 2}, {`errors{at="b:80"}`, 0, 1},
		{`errors{at="once:80"}`, 0, 2000}, {`errors{at="once:80"}`, 0, 1},
		{`errors{at="fixed:80"}`, 0, 3000}, {`errors{at="fixed:80"}`, 90000, 2000}, {`errors{at="fixed:80"}`, 90000, 900}, {`errors{at="fixed:80"}`, 90000, 1},
		{`errors{at="broken:80"}`, 0, 5000}, {`errors{at="broken:80"}`, 0, 1500}, {`errors{at="broken:80"}`, 2500, 1},
		{`errors{at="stale:80"}`, 0, 2000},
		{`errors{at="stale-and-high:80"}`, 900, 2000},
	})
	const gauge, rate = `max(errors{at=~"$hosts:80"})`, `sum(rate(errors{at=~"$hosts:80"}[$window]))`
	const longRate = `sum(rate(errors{at=~"$hosts:80"}[90m]))`
	for _, c := range []struct {
		query, hosts string
		want         rollout.Result
		late         bool
	}{
		{gauge, "a.1 b", rollout.Bad, false},
		{"max(errors{at=~`$hosts:80`})", "a.1", rollout.Bad, false},
		{gauge, "b once", rollout.Good, false},
		{gauge, "b stale", rollout.Missing, true},
		{gauge, "stale-and-high", rollout.Missing, true},
		{gauge, "unknown", rollout.Missing, false},
		{rate, "b", rollout.Good, false},
		{rate, "a.1 once", rollout.Bad, false},
		{rate, "b once", rollout.Missing, true},
		{rate, "stale", rollout.Missing, true},
		{rate, "unknown", rollout.Missing, false},
		{longRate, "fixed", rollout.Good, false},
		{longRate, "a.1", rollout.Bad, false},
		{longRate, "broken", rollout.Missing, true},
		{longRate, "b once", rollout.Missing, true},
	} {
		got := analysis.Run(t.Context(), &rollout.Analysis{
			Comparison: &api.Comparison{Prometheus: url, Query: c.query, Max: new(1.0)},
			New:        rollout.Cohort{Hosts: strings.Fields(c.hosts)}, Window: 30 * time.Minute, SinceSwitch: 30 * time.Minute,
		}, nil)
		if got.Result != c.want || got.Late != c.late || got.Unanswered {
			t.Errorf("%s for %s gave %+v", c.query, c.hosts, got)
		}
	}
}

// The hosts switched half an hour ago. Churning has just begun a series. Quiet is scraped and has no errors, down has a target that fails,
// and elsewhere is scraped only by another job. The figure of joined is from before its switch.
func TestARealPrometheusMustHaveEvidenceOfEachHost(t *testing.T) {
	url := servePast(t, [][3]any{
		{`errors{host="churning",job="web",route="a"}`, 0, 60}, {`errors{host="churning",job="web",route="a"}`, 0, 1},
		{`errors{host="churning",job="web",route="b"}`, 0, 1},
		{`faults{host="churning",job="web",route="a"}`, 0, 1},
		{`figure{instance="joined:80"}`, 0, 2000},
		{`balancer_errors{host="churning",job="balancer"}`, 0, 1}, {`up{job="balancer"}`, 1, 1},
		{`up{host="churning",job="web"}`, 1, 1}, {`up{host="quiet",job="web"}`, 1, 1}, {`up{host="down",job="web"}`, 0, 1},
		{`up{host="elsewhere",job="node"}`, 1, 1}, {`up{host="joined",instance="joined:80",job="web"}`, 1, 1},
	})
	const rate, increase = `sum(rate(errors{host=~"$hosts"}[$window])) or vector(0)`, `sum(increase(errors{host=~"$hosts"}[10m]))`
	for _, c := range []struct {
		query, hosts string
		want         rollout.Result
		saw          string
	}{
		{rate, "churning quiet", rollout.Good, ""},
		{`sum({__name__=~"errors|faults",host=~"$hosts"})`, "churning", rollout.Good, ""},
		{rate, "quiet", rollout.Good, ""},
		{`sum(balancer_errors{host=~"$hosts"})`, "churning quiet", rollout.Good, ""},
		{`sum(balancer_errors{host=~"$hosts"})`, "churning down", rollout.Missing, "such as down"},
		{rate, "churning down", rollout.Missing, "does not scrape 1 of those 2, such as down"},
		{rate, "churning elsewhere", rollout.Missing, "such as elsewhere"},
		{rate, "unknown", rollout.Missing, "such as unknown"},
		{increase, "churning unknown", rollout.Missing, "such as unknown"},
		{`max(figure * on(instance) group_left(host) up{host=~"$hosts"})`, "joined", rollout.Missing, "too few samples"},
	} {
		got := analysis.Run(t.Context(), &rollout.Analysis{
			Comparison: &api.Comparison{Prometheus: url, Query: c.query, Max: new(1.0)}, Wave: 1,
			New: rollout.Cohort{Hosts: strings.Fields(c.hosts)}, Window: 30 * time.Minute, SinceSwitch: 30 * time.Minute,
		}, nil)
		if got.Result != c.want || !strings.Contains(got.Saw, c.saw) || got.Unanswered {
			t.Errorf("%s for %s gave %+v", c.query, c.hosts, got)
		}
	}
}
