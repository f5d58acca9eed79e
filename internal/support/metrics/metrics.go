// Package metrics serves a node's /metrics, through Prometheus's client library, and its /healthz.
//
// Nearly every metric is state that a role has already, so a role registers a function that reads that state at each
// scrape. The same function reports why the node is unhealthy, which keeps /healthz and the metric fleetwave_healthy
// in agreement.
package metrics

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Prefix begins the name of every metric.
const Prefix = "fleetwave_"

// A Registry holds the functions that measure a node. A nil Registry ignores the functions that are added to it.
type Registry struct {
	mu      sync.Mutex // held for a whole scrape, so that calls of sources never overlap
	sources []func(*Scrape)
	started bool // the role has added its source
}

// Add registers a function that is called at each scrape.
func (r *Registry) Add(source func(*Scrape)) { r.add(source, false) }

// AddRole is Add for the role's own source. Until it is called, the node reports that it is still starting.
func (r *Registry) AddRole(source func(*Scrape)) { r.add(source, true) }

func (r *Registry) add(source func(*Scrape), isRole bool) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sources = append(r.sources, source)
	r.started = r.started || isRole
}

func (r *Registry) scrape() *Scrape {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &Scrape{}
	for _, source := range r.sources {
		source(s)
	}
	if !r.started {
		s.Unhealthy("the node is still starting")
	}
	s.Gauge("healthy", "Whether the node can do its job. /healthz says why not.", Bool(len(s.problems) == 0))
	return s
}

// Describe sends nothing, because a node's metrics are known only once its role has started.
func (r *Registry) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (r *Registry) Collect(out chan<- prometheus.Metric) {
	for _, m := range r.scrape().metrics {
		out <- m
	}
}

// Handler serves /metrics and /healthz.
func (r *Registry) Handler() *http.ServeMux {
	gatherer := prometheus.NewRegistry()
	gatherer.MustRegister(r)
	mux := http.NewServeMux()
	mux.Handle("/metrics", promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}))
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) {
		if problems := r.scrape().problems; len(problems) > 0 {
			http.Error(w, strings.Join(problems, "\n"), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	return mux
}

// A Scrape is one reading of a node. Its methods add Prefix to a name, and take labels as name, value, name, value.
type Scrape struct {
	metrics  []prometheus.Metric
	problems []string
}

// Unhealthy reports a reason why the node cannot do its job.
func (s *Scrape) Unhealthy(format string, args ...any) {
	s.problems = append(s.problems, fmt.Sprintf(format, args...))
}

// Gauge reports a value that can rise and fall.
func (s *Scrape) Gauge(name, help string, value float64, labels ...string) {
	s.constant(prometheus.GaugeValue, name, help, value, labels)
}

// Counter reports how many times something has happened.
func (s *Scrape) Counter(name, help string, value uint64, labels ...string) {
	s.constant(prometheus.CounterValue, name, help, float64(value), labels)
}

// Add reports a metric that keeps its own state, such as a histogram.
func (s *Scrape) Add(m prometheus.Metric) { s.metrics = append(s.metrics, m) }

func (s *Scrape) constant(kind prometheus.ValueType, name, help string, value float64, pairs []string) {
	labels := prometheus.Labels{}
	for pair := range slices.Chunk(pairs, 2) {
		labels[pair[0]] = strings.ToValidUTF8(pair[1], "?")
	}
	s.Add(prometheus.MustNewConstMetric(prometheus.NewDesc(Prefix+name, help, nil, labels), kind, value))
}

// Bool is 1 for true and 0 for false.
func Bool(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
