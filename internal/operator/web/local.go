package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"

	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// Config is how one operator's own dashboard is served.
type Config struct {
	Identity *identity.Identity
	// Listen is a loopback address.
	Listen string
	// Invite is given a link that lets one browser in: at the start, and again whenever one has been used.
	Invite func(link string)
}

// Run serves one operator's own dashboard until ctx ends. It is guarded against other users of the machine, and against
// other sites in the browser:
//
//   - It listens on loopback only, and answers only to a loopback Host, which defeats DNS rebinding.
//   - A browser gets in with a link that works once, and is then known by a cookie.
//   - Cookies ignore ports, so the cookie is confined to a secret path, and the browser sends it to no other local server.
//   - Calls must come from the dashboard's own origin, and no other page may frame it.
func Run(ctx context.Context, cfg Config) error {
	if host, _, err := net.SplitHostPort(cfg.Listen); err != nil || !isLoopback(host) {
		return fmt.Errorf("the dashboard acts with your credentials, so it listens only on loopback, such as "+
			"127.0.0.1:7070, and not on %q; to share it, use `fleetwave dashboard serve`", cfg.Listen)
	}
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("starting the dashboard: %w; choose another port with --listen", err)
	}
	operator := newSession(cfg.Identity, cfg.Identity)
	operator.audience = newAudience(operator)
	defer operator.hangUp()
	// The member list names the relays and stores. Without it the controllers still answer, so failing is no reason to stop.
	go operator.client.RefreshMemberList(ctx)

	g := &guard{path: "/" + strings.ToLower(rand.Text()[:12]), cookie: rand.Text()}
	g.next = http.StripPrefix(g.path, operator.serving(pages()))
	g.invite = func(token string) { cfg.Invite("http://" + listener.Addr().String() + "/?token=" + token) }
	g.newToken()
	return serve(ctx, listener, g, nil, nil)
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// A guard lets through only the browsers that were invited.
type guard struct {
	next         http.Handler
	path, cookie string
	invite       func(token string)

	mu    sync.Mutex
	token string
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	cookie, err := r.Cookie(cookieName)
	switch {
	case !isLoopback((&url.URL{Host: r.Host}).Hostname()):
		http.Error(w, "The dashboard answers only to localhost.", http.StatusForbidden)
	case r.Method != http.MethodGet && r.Header.Get("Origin") != "http://"+r.Host:
		http.Error(w, "The dashboard takes calls only from its own pages.", http.StatusForbidden)
	case r.URL.Path == "/" && g.redeem(r.URL.Query().Get("token")):
		http.SetCookie(w, &http.Cookie{
			Name: cookieName, Value: g.cookie, Path: g.path + "/", HttpOnly: true, SameSite: http.SameSiteStrictMode,
		})
		http.Redirect(w, r, g.path+"/", http.StatusSeeOther)
	case err != nil || !same(cookie.Value, g.cookie):
		http.Error(w, "Each link works once. Open the newest that `fleetwave dashboard` has printed.", http.StatusUnauthorized)
	default:
		g.next.ServeHTTP(w, r)
	}
}

// redeem reports whether this is the current one-time token and, if it is, replaces it.
func (g *guard) redeem(token string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !same(token, g.token) {
		return false
	}
	g.newToken()
	return true
}

func (g *guard) newToken() {
	g.token = rand.Text()
	g.invite(g.token)
}

func same(a, b string) bool { return subtle.ConstantTimeCompare([]byte(a), []byte(b)) == 1 }
