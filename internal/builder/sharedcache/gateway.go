package sharedcache

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"html"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// pauseAfterFailure is how long a service's builds do without a server that has failed.
const pauseAfterFailure = 15 * time.Second

// Config says which server a Gateway uses.
type Config struct {
	// Address is the server's URL, and Login has two lines: its USER:PASSWORD, and the key with which builders sign entries.
	Address, Login string
	// Dir is a folder for entries on their way, which have no names there.
	Dir string
	Log *slog.Logger
}

// A Gateway serves the shared cache to this machine's builds, on loopback.
type Gateway struct {
	// Hits and Misses count the reads. Failures counts the reads and writes that the server did not serve properly.
	Hits, Misses, Failures atomic.Uint64

	remote   *remote
	dir      string
	log      *slog.Logger
	listener net.Listener
	server   http.Server

	// tenants has the name of a service, by the secret of each job that may use its entries.
	tenants sync.Map
	// pausedUntil has a time, by service, once the server has failed. Each has its own, so that none can take the cache from another.
	pausedUntil sync.Map
}

func (g *Gateway) paused(service string) bool {
	until, failed := g.pausedUntil.Load(service)
	return failed && time.Now().Before(until.(time.Time))
}

// Open starts a gateway. It does not need the server to be up.
func Open(cfg Config) (*Gateway, error) {
	remote, err := newRemote(cfg.Address, cfg.Login)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	g := &Gateway{remote: remote, dir: cfg.Dir, log: cfg.Log, listener: listener}
	g.server.Handler, g.server.ReadHeaderTimeout = http.HandlerFunc(g.serve), time.Minute
	go g.server.Serve(listener)
	return g, nil
}

// Close stops the gateway.
func (g *Gateway) Close() {
	g.server.Close()
	g.remote.client.CloseIdleConnections()
}

// Admit returns an address at which one job can read and write its service's entries. That ends with revoke, since a build may print it.
// The time of the service's creation keeps it from the entries of a deleted one with the same name.
func (g *Gateway) Admit(service string, createdMs int64) (url string, revoke func()) {
	secret := rand.Text()
	root := key{service: service}
	if createdMs != 0 {
		root.path = fmt.Sprint(createdMs, "\x00")
	}
	g.tenants.Store(secret, root)
	return "http://" + g.listener.Addr().String() + "/" + secret, func() { g.tenants.Delete(secret) }
}

// Generation names the entries that builders accept, which are others after a change of the key.
func (g *Gateway) Generation() string {
	return fmt.Sprintf("%.8x", g.remote.mac("generation", key{}).Sum(nil))
}

func (g *Gateway) serve(w http.ResponseWriter, r *http.Request) {
	secret, path, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	tenant, admitted := g.tenants.Load(secret)
	entry, _ := tenant.(key)
	entry.path += path
	switch {
	case !admitted:
		http.Error(w, "use the address in $FLEETWAVE_CACHE", http.StatusForbidden)
	case r.Method == http.MethodGet:
		g.get(w, r, entry)
	case r.Method == http.MethodPut:
		g.put(w, r, entry)
	case r.Method == http.MethodHead: // ccache asks that before it writes. It has just had a miss, so it should write.
		http.NotFound(w, r)
	case r.Method == "PROPFIND": // sccache speaks WebDAV, and makes sure of an entry's folder.
		w.WriteHeader(http.StatusMultiStatus)
		fmt.Fprintf(w, webDAVFolder, html.EscapeString(r.URL.EscapedPath()))
	default:
		w.WriteHeader(http.StatusMethodNotAllowed)
	}
}

const webDAVFolder = `<multistatus xmlns="DAV:"><response><href>%s</href><propstat><prop>` +
	`<getlastmodified>Thu, 01 Jan 1970 00:00:00 GMT</getlastmodified><resourcetype><collection/></resourcetype>` +
	`</prop><status>HTTP/1.1 200 OK</status></propstat></response></multistatus>`

func (g *Gateway) get(w http.ResponseWriter, r *http.Request, k key) {
	found := g.withServer(r.Context(), k.service, func(file *os.File) error {
		size, err := g.remote.get(r.Context(), k, file)
		if err == nil {
			g.Hits.Add(1)
			w.Header().Set("Content-Type", "application/octet-stream")
			http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(file, 0, size))
		}
		return err
	})
	if !found {
		g.Misses.Add(1)
		http.NotFound(w, r)
	}
}

// put reports success even if the entry was dropped, since some tools would otherwise fail the build.
func (g *Gateway) put(w http.ResponseWriter, r *http.Request, k key) {
	g.withServer(r.Context(), k.service, func(file *os.File) error {
		size, err := io.Copy(file, io.LimitReader(r.Body, maxEntryBytes+1))
		if err != nil {
			return err
		} else if size > maxEntryBytes {
			return errTooLarge
		}
		return g.remote.put(r.Context(), k, file, size)
	})
	_, _ = io.Copy(io.Discard, r.Body)
	w.WriteHeader(http.StatusCreated)
}

// withServer runs an exchange with an empty file, unless the server has failed lately. It reports whether that succeeded.
func (g *Gateway) withServer(ctx context.Context, service string, exchange func(*os.File) error) bool {
	if g.paused(service) {
		return false
	}
	file, err := os.CreateTemp(g.dir, "entry")
	if err == nil {
		defer file.Close()
		_ = os.Remove(file.Name())
		err = exchange(file)
	}
	if err == nil || errors.Is(err, errMiss) || ctx.Err() != nil {
		return err == nil
	}
	g.Failures.Add(1)
	if !g.paused(service) {
		g.log.Warn("building without the shared cache", "service", service, "err", err)
	}
	if !errors.Is(err, errForged) && !errors.Is(err, errTooLarge) {
		g.pausedUntil.Store(service, time.Now().Add(pauseAfterFailure))
	}
	return false
}

// Environment returns the variables that point a build's tools at the URL of a service's entries. Tools keep what they have fetched
// under the folder local, so that a build without these variables sees none of it. goHelper is a copy of this program named GoHelperName.
func Environment(url, local, goHelper string) []string {
	return []string{
		urlVariable + "=" + url, localVariable + "=" + local,
		"GOCACHEPROG='" + goHelper + "'",
		"CCACHE_REMOTE_STORAGE=" + url + "|connect-timeout=3000", // A busy builder often misses the default of 100 ms.
		"CCACHE_DIR=" + local + "/ccache", "CCACHE_COMPILERCHECK=content",
		"SCCACHE_WEBDAV_ENDPOINT=" + url,
	}
}

const urlVariable, localVariable = "FLEETWAVE_CACHE", "FLEETWAVE_CACHE_DIR"
