package web

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"html/template"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// One person may have so many sessions, and so many requests of each kind open. All kinds together are well within what the
	// fleet allows one key, so one person can crowd out neither the reads of others nor their own orders.
	maxSessionsEach, maxRequestsEach = 32, 64
)

// SharedConfig is how the shared dashboard is served.
type SharedConfig struct {
	// Fleet says where the controllers are, and how to recognise them. It holds no secret.
	Fleet identity.Token
	// URL is where browsers reach the dashboard, as ParseURL returns it.
	URL *url.URL
	// Provider names the identity provider. It may be empty if the fleet has only one for people.
	Provider string
	// TLS is nil if a proxy in front provides HTTPS.
	TLS *tls.Config
	Log *slog.Logger
}

// ParseURL checks the address at which browsers are to reach a shared dashboard.
func ParseURL(text string) (*url.URL, error) {
	u, err := url.Parse(strings.ToLower(strings.TrimSuffix(text, "/")))
	if err != nil || u.Host == "" || u.String() != u.Scheme+"://"+u.Host {
		return nil, fmt.Errorf("%q is not an address such as https://fleetwave.example.com, with no path", text)
	}
	if u.Scheme != "https" && (u.Scheme != "http" || !isLoopback(u.Hostname())) {
		return nil, fmt.Errorf("%s must use https, because whoever can read a browser's cookie can act as its user", text)
	}
	if u.Scheme == "https" {
		u.Host = strings.TrimSuffix(u.Host, ":443") // as browsers write an origin
	}
	return u, nil
}

// Serve serves the dashboard to everybody who signs in, until ctx ends. Sessions are kept in memory only.
func Serve(ctx context.Context, listener net.Listener, cfg SharedConfig) error {
	g := &gate{
		SharedConfig: cfg, fleet: client.NewAnonymous(cfg.Fleet), pages: pages(),
		key: []byte(rand.Text()), finishing: make(chan struct{}, maxFinishing), failures: rate.Sometimes{First: 100, Interval: time.Second},
		sessions: map[string]*session{}, audiences: map[string]*audience{},
		sessionsOf: map[string][]*session{}, open: map[requestKind]int{}, lines: map[netip.Prefix]*line{},
	}
	defer g.fleet.Close()
	mux := http.NewServeMux()
	mux.HandleFunc("/", g.admit)
	mux.HandleFunc("GET /callback", g.finishSignIn)
	mux.HandleFunc("POST /api/SignOut", g.signOut)
	mux.HandleFunc("GET /signed-out", func(w http.ResponseWriter, _ *http.Request) {
		showNotice(w, http.StatusOK, "You have signed out of the dashboard.", "")
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.Handle("GET /style.css", g.pages)
	mux.Handle("GET /icon.svg", g.pages)
	return serve(ctx, listener, g.ownOriginOnly(mux), cfg.TLS, func(r *http.Request) bool { return g.sessionIn(r) != nil })
}

// A gate lets through the browsers that have signed in, and sends the others to the identity provider.
type gate struct {
	SharedConfig
	fleet *client.Anonymous
	pages *http.ServeMux

	// key signs the state of each sign-in, and finishing has a place for each that is being finished.
	key       []byte
	finishing chan struct{}
	site      siteCache
	// failures keeps strangers from filling the log.
	failures rate.Sometimes

	mu        sync.Mutex
	lines     map[netip.Prefix]*line
	sessions  map[string]*session  // by cookie
	audiences map[string]*audience // by audienceKey
	// sessionsOf has each person's sessions, oldest first.
	sessionsOf map[string][]*session
	open       map[requestKind]int
}

// A requestKind is one person's requests to one of the handlers.
type requestKind struct{ person, pattern string }

func (g *gate) ownOriginOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet && r.Method != http.MethodHead && r.Header.Get("Origin") != g.URL.String() {
			http.Error(w, "The dashboard takes calls only from its own pages, at "+g.URL.String()+".", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// cookie returns a cookie that scripts cannot read. It is Lax, so that it goes with a link from a chat. With HTTPS, its
// prefix keeps the other sites of the company's domain from setting it.
func (g *gate) cookie(purpose, value string) *http.Cookie {
	c := &http.Cookie{Name: cookieName + "-" + purpose, Value: value, Path: "/", HttpOnly: true, SameSite: http.SameSiteLaxMode}
	if g.URL.Scheme == "https" {
		c.Name, c.Secure = "__Host-"+c.Name, true
	}
	return c
}

func (g *gate) cookieIn(r *http.Request, purpose string) string {
	c, err := r.Cookie(g.cookie(purpose, "").Name)
	if err != nil || len(c.Value) > 100 {
		return ""
	}
	return strings.Clone(c.Value)
}

// sessionIn returns the request's session, or nil if it has none that is alive.
func (g *gate) sessionIn(r *http.Request) *session {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.sessions[g.cookieIn(r, "session")]; s != nil && s.alive.Err() == nil {
		return s
	}
	return nil
}

func (g *gate) admit(w http.ResponseWriter, r *http.Request) {
	switch s := g.sessionIn(r); {
	case s != nil:
		g.servePages(w, r, s)
	case r.URL.Path != "/":
		http.Error(w, "Your session has ended. Reload the page to sign in.", http.StatusUnauthorized)
	default:
		g.beginSignIn(w, r)
	}
}

func (g *gate) servePages(w http.ResponseWriter, r *http.Request, s *session) {
	_, pattern := g.pages.Handler(r)
	kind := requestKind{s.id.Node().Name, pattern}
	defer g.count(kind, -1)
	if g.count(kind, 1) > maxRequestsEach {
		w.Header().Set("Connection", "close")
		http.Error(w, "You have too many calls open. Close some tabs.", http.StatusTooManyRequests)
		return
	}
	s.serving(g.pages).ServeHTTP(w, r)
}

// count changes the number of open requests of a kind, and returns it.
func (g *gate) count(kind requestKind, change int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open[kind] += change; g.open[kind] == 0 {
		delete(g.open, kind)
	}
	return g.open[kind]
}

// keep gives a session its audience, remembers it until it ends, and returns its cookie.
func (g *gate) keep(s *session) (cookie string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.audiences, func(_ string, a *audience) bool { return time.Now().After(a.reader().goodUntil()) })
	key := audienceKey(s.id.Node())
	if g.audiences[key] == nil {
		g.audiences[key] = newAudience(s)
	}
	s.audience = g.audiences[key]
	s.audience.admit(s)

	cookie = rand.Text()
	g.sessions[cookie] = s
	name := s.id.Node().Name
	if g.sessionsOf[name] = append(g.sessionsOf[name], s); len(g.sessionsOf[name]) > maxSessionsEach {
		g.sessionsOf[name][len(g.sessionsOf[name])-maxSessionsEach-1].end()
	}
	context.AfterFunc(s.alive, func() {
		s.hangUp()
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.sessions, cookie)
		g.sessionsOf[name] = slices.DeleteFunc(g.sessionsOf[name], func(other *session) bool { return other == s })
	})
	return cookie
}

func (g *gate) signOut(w http.ResponseWriter, r *http.Request) {
	if s := g.sessionIn(r); s != nil {
		s.end()
	}
	fmt.Fprint(w, "{}")
}

// link returns the address of a place. It cannot lead to another site, whatever the place is.
func link(place string) string { return strings.TrimSuffix("/?"+place, "?") }

var noticePage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1"><title>Fleetwave</title>
<link rel="icon" href="/icon.svg"><link rel="stylesheet" href="/style.css">
<section class="card notice"><h1>Fleetwave</h1><p>{{.Text}}</p><p><a href="{{.Link}}">Sign in</a></p></section>
`))

func showNotice(w http.ResponseWriter, status int, text, place string) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	noticePage.Execute(w, struct{ Text, Link string }{text, link(place)})
}
