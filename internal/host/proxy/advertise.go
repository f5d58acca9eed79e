package proxy

import (
	"io"
	"net/http"

	"github.com/fleetwave/fleetwave/api"
)

// Advertise sets the path that the http fronts answer themselves, until the next switch. That takes the path from its backend's settings.
func (r *Router) Advertise(run *api.Run) { r.advertised.Store(run.GetAdvertise()) }

// SetReady says whether load balancers should send clients to the program while it serves. At first they should.
func (b *Backend) SetReady(ready bool) { b.unready.Store(!ready) }

// answersReadiness answers a request for the path of run.advertise, and reports whether it was one.
func (r *Router) answersReadiness(w http.ResponseWriter, request *http.Request) bool {
	if a := r.advertised.Load(); a == nil || request.URL.Path != a.Path {
		return false
	}
	r.mu.Lock()
	ready := r.backend != nil && !r.backend.unready.Load()
	r.mu.Unlock()
	w.Header().Set("Cache-Control", "no-store")
	if (r.parting.Load() || r.closed.Load()) && request.ProtoMajor == 1 {
		w.Header().Set("Connection", "close")
	}
	if ready {
		_, _ = io.WriteString(w, "ready\n")
	} else {
		http.Error(w, "not ready", http.StatusServiceUnavailable)
	}
	return true
}
