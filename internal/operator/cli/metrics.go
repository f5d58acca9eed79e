package cli

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/metrics"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// maxScrapers bounds the connections to a port that serves metrics.
const maxScrapers = 64

// measureNode reports the metrics that all roles share.
func measureNode(id *identity.Identity) func(*metrics.Scrape) {
	return func(p *metrics.Scrape) {
		n := id.Node()
		p.Gauge("node_info", "The node's name, role, region and Fleetwave version.", 1,
			"node", n.Name, "role", fleet.RoleName(n.Role), "region", n.Region, "version", version())
		p.Gauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.",
			float64(id.Expires().Unix()))
		p.Gauge("certificate_generation", "The generation of the fleet's keys that signed the node's certificate.",
			float64(n.Generation))
		if err := id.StillGood(id.Certificate().Leaf); err != nil {
			p.Unhealthy("%v", err)
		}
	}
}

// serveDebug serves profiles beside the metrics. It authenticates nobody, so it listens on loopback only.
func serveDebug(address string, registry *metrics.Registry) error {
	if host, _, _ := net.SplitHostPort(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return usageError("--debug-listen %s must be a loopback address, such as 127.0.0.1:6060", address)
	}
	mux := registry.Handler()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return servePlain("--debug-listen", address, mux)
}

func servePlain(flag, address string, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("%w: give %s a free HOST:PORT on this machine", err, flag)
	}
	go wire.Public{Handler: handler, Connections: maxScrapers}.Serve(context.Background(), listener)
	return nil
}
