package cli

import (
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	scrapeTimeout     = 10 * time.Second
	scrapeIdleTimeout = 5 * time.Minute
)

// measureNode is what every role has to say.
func measureNode(id *identity.Identity) func(*metrics.Page) {
	return func(p *metrics.Page) {
		n := id.Node()
		p.Gauge("node_info", "Who this node is, and which Fleetwave it runs.", 1,
			"node", n.Name, "role", fleet.RoleName(n.Role), "region", n.Region, "version", version())
		p.Gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
			float64(id.Expires().Unix()))
		p.Gauge("certificate_generation", "How many rotations of the fleet's keys came before the certificate.",
			float64(n.Generation))
		if err := id.StillGood(id.Certificate().Leaf); err != nil {
			p.Unwell("%v", err)
		}
	}
}

// serveDebug asks for no certificate, so it serves this machine only.
func serveDebug(address string, figures *metrics.Registry) error {
	if host, _, _ := net.SplitHostPort(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return usageError("--debug-listen %s must be a loopback address, such as 127.0.0.1:6060", address)
	}
	mux := http.NewServeMux()
	mux.Handle("/", figures)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return servePlain("--debug-listen", address, mux)
}

func servePlain(flag, address string, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%w: give %s a HOST:PORT of this machine that is free", err, flag)
	}
	go (&http.Server{Handler: handler, ReadHeaderTimeout: scrapeTimeout, IdleTimeout: scrapeIdleTimeout}).Serve(listener)
	return nil
}
