package metrics

import (
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestMetricsAndHealthAgree(t *testing.T) {
	var r Registry
	expect := func(path string, code int, body string) {
		t.Helper()
		w := httptest.NewRecorder()
		r.Handler().ServeHTTP(w, httptest.NewRequest("GET", path, nil))
		if w.Code != code || w.Body.String() != body {
			t.Errorf("%s answers %d:\n%s", path, w.Code, w.Body)
		}
	}
	expect("/healthz", 503, "the node is still starting\n")

	h := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: Prefix + "b_seconds", Help: "B.", Buckets: []float64{1, 2.5}, ConstLabels: prometheus.Labels{"of": "y"},
	})
	h.Observe(2.5)
	h.Observe(7)
	r.AddRole(func(p *Scrape) {
		p.Counter("a_total", "A.", 1, "of", `"x"`)
		p.Add(h)
		p.Counter("a_total", "A.", 12345678901, "of", "y")
	})
	expect("/healthz", 200, "ok\n")

	r.Add(func(p *Scrape) { p.Unhealthy("it is %s", "cold") })
	expect("/healthz", 503, "it is cold\n")
	expect("/metrics", 200, `# HELP fleetwave_a_total A.
# TYPE fleetwave_a_total counter
fleetwave_a_total{of="\"x\""} 1
fleetwave_a_total{of="y"} 1.2345678901e+10
# HELP fleetwave_b_seconds B.
# TYPE fleetwave_b_seconds histogram
fleetwave_b_seconds_bucket{of="y",le="1"} 0
fleetwave_b_seconds_bucket{of="y",le="2.5"} 1
fleetwave_b_seconds_bucket{of="y",le="+Inf"} 2
fleetwave_b_seconds_sum{of="y"} 9.5
fleetwave_b_seconds_count{of="y"} 2
# HELP fleetwave_healthy Whether the node can do its job. /healthz says why not.
# TYPE fleetwave_healthy gauge
fleetwave_healthy 0
`)
}
