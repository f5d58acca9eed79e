// Package metrics serves a node's figures in Prometheus's text format, and its health.
//
// Nothing is recorded here. A role adds a function that reads its own state when somebody asks, so a node that nobody
// watches pays nothing. journal/metrics.md says why this is not Prometheus's client library.
package metrics

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Prefix begins the name of every metric.
const Prefix = "fleetwave_"

// A Registry is a node's sources of figures, and the handler of /metrics and /healthz. A nil one ignores them.
type Registry struct {
	mu      sync.Mutex
	sources []func(*Page)
	started bool
}

// Add takes a source. Calls of sources never overlap.
func (r *Registry) Add(source func(*Page)) { r.add(source, false) }

// AddRole is Add for the role's own source. Until there is one, the node is unwell because it is starting.
func (r *Registry) AddRole(source func(*Page)) { r.add(source, true) }

func (r *Registry) add(source func(*Page), isRole bool) {
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sources, r.started = append(r.sources, source), r.started || isRole
	}
}

func (r *Registry) read() *Page {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &Page{families: map[string]*strings.Builder{}}
	for _, source := range r.sources {
		source(p)
	}
	if !r.started {
		p.Unwell("it is still starting")
	}
	p.Gauge("healthy", "Whether the node can do its job. /healthz says why not.", Bool(len(p.troubles) == 0))
	return p
}

func (r *Registry) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/metrics":
		p := r.read()
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		for _, name := range slices.Sorted(maps.Keys(p.families)) {
			fmt.Fprint(w, p.families[name])
		}
	case "/healthz":
		if troubles := r.read().troubles; len(troubles) > 0 {
			http.Error(w, strings.Join(troubles, "\n"), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	default:
		http.Error(w, "there are only /metrics and /healthz", http.StatusNotFound)
	}
}

// A Page is one reading of a node. Labels are given as a name, a value, a name, a value.
type Page struct {
	families map[string]*strings.Builder
	troubles []string
}

// Unwell gives a reason why the node cannot do its job.
func (p *Page) Unwell(format string, args ...any) {
	p.troubles = append(p.troubles, fmt.Sprintf(format, args...))
}

// Gauge reports how something stands.
func (p *Page) Gauge(name, help string, value float64, labels ...string) {
	sample(p.family(name, "gauge", help), name, value, labels)
}

// Counter reports how often something has happened.
func (p *Page) Counter(name, help string, value uint64, labels ...string) {
	sample(p.family(name, "counter", help), name, float64(value), labels)
}

// Histogram reports how values have been spread.
func (p *Page) Histogram(name, help string, h *Histogram, labels ...string) {
	family := p.family(name, "histogram", help)
	for i, bound := range h.bounds {
		sample(family, name+"_bucket", h.within[i], append(slices.Clip(labels), "le", number(bound)))
	}
	sample(family, name+"_bucket", h.count, append(slices.Clip(labels), "le", "+Inf"))
	sample(family, name+"_sum", h.sum, labels)
	sample(family, name+"_count", h.count, labels)
}

func (p *Page) family(name, kind, help string) *strings.Builder {
	if p.families[name] == nil {
		p.families[name] = new(strings.Builder)
		fmt.Fprintf(p.families[name], "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n", Prefix+name, help, kind)
	}
	return p.families[name]
}

var escape = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func sample(to *strings.Builder, name string, value float64, labels []string) {
	var pairs []string
	for label := range slices.Chunk(labels, 2) {
		pairs = append(pairs, label[0]+`="`+escape.Replace(label[1])+`"`)
	}
	if len(pairs) > 0 {
		name += "{" + strings.Join(pairs, ",") + "}"
	}
	fmt.Fprintln(to, Prefix+name, number(value))
}

func number(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// Bool is 1 for true and 0 for false.
func Bool(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// A Histogram counts values by size. It is not safe for concurrent use.
type Histogram struct {
	bounds, within []float64
	sum, count     float64
}

// NewHistogram takes the buckets' upper bounds, in rising order.
func NewHistogram(bounds ...float64) *Histogram {
	return &Histogram{bounds: bounds, within: make([]float64, len(bounds))}
}

// Observe counts one value.
func (h *Histogram) Observe(value float64) {
	h.sum, h.count = h.sum+value, h.count+1
	for i, bound := range h.bounds {
		h.within[i] += Bool(value <= bound)
	}
}
