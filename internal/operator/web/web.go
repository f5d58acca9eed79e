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
	"errors"
	"io/fs"
	"net"
	"net/http"
	"time"
)

//go:embed static
var static embed.FS

const (
	cookieName    = "fleetwave"
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	policy        = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// pages serves the files and the calls that they make. Each request must carry a session.
func pages() http.Handler {
	files, _ := fs.Sub(static, "static") // The name is valid.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mountCalls(mux)
	return mux
}

// serve answers requests until ctx ends. It speaks HTTPS if it has a TLS configuration.
func serve(ctx context.Context, listener net.Listener, handler http.Handler, config *tls.Config) (err error) {
	server := &http.Server{
		Handler: withSecurityHeaders(handler), TLSConfig: config, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if config == nil {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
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
