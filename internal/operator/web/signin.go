package web

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/oidc"
)

// Anybody can begin a sign-in, so a limit on their number would let a stranger keep everybody else out. Instead, beginning
// one costs the leader and the provider nothing, and all that is needed to finish it travels in its state.
const (
	signInLife    = 10 * time.Minute
	maxPlaceBytes = 1000
	// siteLife is how long the provider's details are reused.
	siteLife = time.Second
	// Finishing a sign-in asks the provider. Only maxFinishing do so at once, and the others wait their turn. One network has only a
	// few of those places, so a stranger's made-up codes hold up nobody elsewhere.
	maxFinishing, maxFinishingEach = 64, 8
)

// A siteCache holds the result of the last attempt to get the provider's details.
type siteCache struct {
	sync.Mutex
	site  *oidc.Site
	err   error
	until time.Time
}

func (g *gate) currentSite(ctx context.Context) (*oidc.Site, error) {
	g.site.Lock()
	defer g.site.Unlock()
	if time.Now().After(g.site.until) {
		g.site.site, g.site.err = g.findSite(context.WithoutCancel(ctx)) // Others share the answer.
		g.site.until = time.Now().Add(siteLife)
	}
	return g.site.site, g.site.err
}

func (g *gate) findSite(ctx context.Context) (*oidc.Site, error) {
	list, err := g.fleet.ListProviders(ctx, &api.ListProvidersRequest{})
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(list.Providers, func(p *api.Provider) bool { return p.ClientId != "" && cmp.Or(g.Provider, p.Name) == p.Name })
	if i < 0 {
		return nil, errors.New("the fleet has no such identity provider for people: an admin can add one with `fleetwave access apply`")
	}
	return oidc.NewSite(ctx, list.Providers[i], g.URL.String()+"/callback")
}

// newState makes the state of a sign-in. It has the time, and the place: the query of the link that the person had followed.
func (g *gate) newState(browser, place string) string {
	text := fmt.Sprintf("%s.%d.%s", rand.Text(), clock.Boot(), base64.RawURLEncoding.EncodeToString([]byte(place)))
	return g.sign(browser, text) + "." + text
}

// readState returns a sign-in's place, if it is fresh and this browser began it. No other may finish it, or a link could sign its
// reader in as somebody else.
func (g *gate) readState(browser, state string) (place string, ok bool) {
	signature, text, _ := strings.Cut(state, ".")
	if !same(signature, g.sign(browser, text)) {
		return "", false
	}
	parts := strings.Split(text, ".")
	began, _ := strconv.ParseInt(parts[1], 10, 64)
	decoded, _ := base64.RawURLEncoding.DecodeString(parts[2])
	return string(decoded), clock.Boot()-time.Duration(began) < signInLife
}

func (g *gate) sign(browser, text string) string {
	mac := hmac.New(sha256.New, g.key)
	fmt.Fprintf(mac, "state %q %s", browser, text)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

func (g *gate) beginSignIn(w http.ResponseWriter, r *http.Request) {
	site, err := g.currentSite(r.Context())
	if err != nil {
		showNotice(w, http.StatusServiceUnavailable, "You cannot sign in now: "+client.Message(err), r.URL.RawQuery)
		return
	}
	// The browser keeps its cookie, so that several tabs can sign in at once.
	browser, place := cmp.Or(g.cookieIn(r, "browser"), rand.Text()), r.URL.RawQuery
	if len(place) > maxPlaceBytes {
		place = ""
	}
	http.SetCookie(w, g.cookie("browser", browser))
	http.Redirect(w, r, site.Flow(g.newState(browser, place), g.key).Link, http.StatusSeeOther)
}

func (g *gate) finishSignIn(w http.ResponseWriter, r *http.Request) {
	place, ok := g.readState(g.cookieIn(r, "browser"), r.URL.Query().Get("state"))
	if !ok {
		showNotice(w, http.StatusForbidden, "This sign-in is too old, or was begun in another browser or on another server.", "")
		return
	}
	var id, reader *identity.Identity
	tokens, err := g.tokensFor(r)
	if err == nil {
		id, err = g.fleet.StartRenewableSession(r.Context(), tokens.ID, tokens.Refresh)
	}
	if err == nil {
		reader, err = g.fleet.StartSession(r.Context(), tokens.ID)
	}
	if err == nil && audienceKey(reader.Node()) != audienceKey(id.Node()) {
		err = errors.New("the fleet's access changed meanwhile")
	}
	if err != nil {
		g.failures.Do(func() { g.Log.Warn("a sign-in failed", "err", err) })
		showNotice(w, http.StatusForbidden, "You are not signed in: "+client.Message(err), place)
		return
	}
	g.Log.Info("signed in", "name", id.Node().Name, "until", id.Expires())
	s := newSession(id, reader)
	http.SetCookie(w, g.cookie("session", g.keep(s)))
	go s.keepRenewed()
	http.Redirect(w, r, link(place), http.StatusSeeOther)
}

// tokensFor exchanges the code with which a browser has come back. The provider accepts each code only once.
func (g *gate) tokensFor(r *http.Request) (oidc.Tokens, error) {
	own, leave := g.lineOf(r.RemoteAddr)
	defer leave()
	for _, places := range []chan struct{}{own, g.finishing} {
		if !wait.Send(r.Context(), places, struct{}{}) {
			return oidc.Tokens{}, r.Context().Err()
		}
		defer func() { <-places }()
	}
	site, err := g.currentSite(r.Context())
	if err != nil {
		return oidc.Tokens{}, err
	}
	return site.Flow(r.URL.Query().Get("state"), g.key).Finish(r.Context(), r.URL.Query())
}

// A line has the sign-ins that one network is finishing.
type line struct {
	places  chan struct{}
	members int
}

// lineOf returns the places of a caller's network, which is one address of IPv4 or a /64 of IPv6.
func (g *gate) lineOf(remote string) (places chan struct{}, leave func()) {
	from, _ := netip.ParseAddrPort(remote)
	address := from.Addr().Unmap()
	network, _ := address.Prefix(min(64, address.BitLen()))
	g.mu.Lock()
	defer g.mu.Unlock()
	l := cmp.Or(g.lines[network], &line{places: make(chan struct{}, maxFinishingEach)})
	g.lines[network] = l
	l.members++
	return l.places, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if l.members--; l.members == 0 {
			delete(g.lines, network)
		}
	}
}
