// Package web is the dashboard: plain files for a browser, and a proxy that calls the fleet for them.
//
// Browsers cannot present the fleet's Ed25519 certificates, so the proxy holds each person's identity, and the fleet
// enforces that person's roles. Run serves one operator, with the identity on their own machine. Serve serves everybody
// who signs in through the fleet's identity provider, and has no identity of its own.
package web

import (
	"context"
	"crypto/tls"
	"embed"
	"io/fs"
	"net"
	"net/http"

	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

//go:embed static
var static embed.FS

const (
	cookieName = "fleetwave"
	policy     = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
	// maxStrangers bounds the connections on which nobody has shown a session.
	maxStrangers = 512
)

// pages serves the files and the calls that they make. Each request must carry a session.
func pages() *http.ServeMux {
	files, _ := fs.Sub(static, "static") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mountCalls(mux)
	return mux
}

// serve answers requests until ctx ends. It speaks HTTPS if it has a TLS configuration.
func serve(ctx context.Context, listener net.Listener, handler http.Handler, config *tls.Config, signedIn func(*http.Request) bool) error {
	return wire.Public{Handler: withSecurityHeaders(handler), TLS: config, Connections: maxStrangers, Knows: signedIn}.Serve(ctx, listener)
}

func withSecurityHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "same-origin")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}
