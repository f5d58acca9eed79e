// Package sharedcache lets the builders of a service share what compilers have made, through any HTTP server that takes GET and PUT.
//
// Builds never talk to that server, and do not have its login. They talk to a Gateway in their builder, in their tools' own protocols.
// It keeps each service's entries apart, and signs each. So an entry that is damaged, or that anybody but a build of the same service
// has written, is a miss. So is every entry while the server is down or slow. See journal/shared-cache.md.
package sharedcache

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

const (
	// patience is how long the server may go without taking or giving a byte.
	patience      = 3 * time.Second
	maxEntryBytes = 16 << 30
	minKeyLength  = 16
)

var (
	errMiss   = errors.New("the cache has no such entry")
	errForged = errors.New("an entry is damaged, or was not written by a builder")
	// errTooLarge is about one entry, and says nothing against the server.
	errTooLarge = errors.New("an entry is too large for the cache")
)

// A remote is the server that builders share. Each of its files is an entry, followed by the signature.
type remote struct {
	address        *url.URL
	user, password string
	signingKey     string // It never leaves the builder, so the server cannot forge an entry.
	client         *http.Client
	patience       time.Duration
}

// A key names an entry: its service, and the path that the build's tool has asked for.
type key struct{ service, path string }

func newRemote(address, login string) (*remote, error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https"):
		return nil, errors.New("the address must begin with http:// or https://")
	case parsed.User != nil:
		return nil, errors.New("the address has a login, which builds could read: put it in the login's file")
	}
	login, signingKey, _ := strings.Cut(login, "\n")
	user, password, named := strings.Cut(strings.TrimSpace(login), ":")
	if signingKey = strings.TrimSpace(signingKey); !named || len(signingKey) < minKeyLength || signingKey == password {
		return nil, fmt.Errorf("the login's file must have the server's USER:PASSWORD, and on a second line another random key of at least %d characters", minKeyLength)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.DisableCompression = 64, true
	noRedirects := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &remote{parsed, user, password, signingKey, &http.Client{Transport: transport, CheckRedirect: noRedirects}, patience}, nil
}

// mac returns a keyed hash that differs for each purpose and key.
func (r *remote) mac(purpose string, k key) hash.Hash {
	mac := hmac.New(sha256.New, []byte(r.signingKey))
	fmt.Fprintf(mac, "%q %q %q\n", purpose, k.service, k.path)
	return mac
}

// url has the form of an action's result in Bazel's protocol, which servers for that accept too.
func (r *remote) url(k key) string {
	return r.address.JoinPath(k.service, "ac", hex.EncodeToString(r.mac("name", k).Sum(nil))).String()
}

// sign returns the signature of the first bytes of a file.
func (r *remote) sign(k key, file *os.File, size int64) ([]byte, error) {
	mac := r.mac("entry", k)
	_, err := io.Copy(mac, io.NewSectionReader(file, 0, size))
	return mac.Sum(nil), err
}

// get fetches an entry into an empty file, and returns its size once its signature has been checked.
func (r *remote) get(ctx context.Context, k key, into *os.File) (int64, error) {
	received, err := r.exchange(ctx, http.MethodGet, k, nil, into)
	if err != nil {
		return 0, err
	}
	size, signature := received-sha256.Size, make([]byte, sha256.Size)
	if _, err := into.ReadAt(signature, size); err != nil {
		return 0, errForged
	}
	right, err := r.sign(k, into, size)
	if err == nil && !hmac.Equal(signature, right) {
		err = errForged
	}
	return size, err
}

// put appends the signature to a file, and sends both.
func (r *remote) put(ctx context.Context, k key, file *os.File, size int64) error {
	signature, err := r.sign(k, file, size)
	if err == nil {
		_, err = file.WriteAt(signature, size)
	}
	if err == nil {
		_, err = r.exchange(ctx, http.MethodPut, k, io.NewSectionReader(file, 0, size+sha256.Size), io.Discard)
	}
	return err
}

// exchange makes one request, whose body may be nil, and returns the size of the answer.
func (r *remote) exchange(ctx context.Context, method string, k key, body *io.SectionReader, answer io.Writer) (int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(r.patience, func() { cancel(fmt.Errorf("the server has been silent for %v", r.patience)) })
	defer watchdog.Stop()
	moved := func() { watchdog.Reset(r.patience) }

	request, err := http.NewRequestWithContext(ctx, method, r.url(k), nil)
	if err != nil {
		return 0, err
	}
	request.SetBasicAuth(r.user, r.password)
	if body != nil {
		request.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(watchedReader{io.NewSectionReader(body, 0, body.Size()), moved}), nil
		}
		request.Body, _ = request.GetBody()
		request.ContentLength = body.Size()
		request.Header["Idempotency-Key"] = nil // It is then sent again if the server had just closed an idle connection.
	}
	response, err := r.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusNotFound && method == http.MethodGet:
		_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // That lets the connection be used again.
		return 0, errMiss
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return 0, errTooLarge
	case response.StatusCode/100 != 2:
		return 0, fmt.Errorf("the server answers a %s with %s", method, response.Status)
	}
	return io.Copy(answer, watchedReader{io.LimitReader(response.Body, maxEntryBytes+sha256.Size), moved})
}

type watchedReader struct {
	io.Reader
	moved func()
}

func (w watchedReader) Read(p []byte) (int, error) {
	defer w.moved()
	return w.Reader.Read(p)
}
