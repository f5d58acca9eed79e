package health

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"strings"
)

const (
	// maxResponseBytes is how much of each answer is read.
	maxResponseBytes = 64 << 10
	maxRedirects     = 10
)

// A Redirected is the error of a check that ended in a redirect, or in a refusal by the page that one led to. That says nothing of the
// program's health, since many frameworks redirect before any handler runs.
type Redirected struct {
	Path, Location string
	Status         int
	Followed       bool // Status is that of Location
}

func (r Redirected) Error() string {
	if r.Followed {
		return fmt.Sprintf("GET %.200s answered %d, after a redirect from %s: give the check a path that answers by itself", r.Location, r.Status, r.Path)
	}
	return fmt.Sprintf("GET %s answered %d, a redirect to %.200q that the check does not follow: give it a path that answers by itself, "+
		"or set run.health.headers, as to {X-Forwarded-Proto: https}", r.Path, r.Status, r.Location)
}

// HTTP passes if a GET of the path ends in a 2xx status. The request names the program's address as its host, unless the headers have a
// Host. Redirects are followed while they stay with that host and with plain HTTP. Whatever they say, only dial makes connections.
func HTTP(dial Dialer, address, path string, headers map[string]string) Check {
	header := http.Header{"User-Agent": {"fleetwave-health"}}
	for name, value := range headers {
		header.Set(name, value)
	}
	site := "http://" + cmp.Or(header.Get("Host"), address)
	return func(ctx context.Context) error {
		cookies, _ := cookiejar.New(nil) // A redirect may set one that its target needs.
		client := http.Client{Transport: dial, CheckRedirect: stayOnSite, Jar: cookies}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, site+path, nil)
		if err != nil {
			return err
		}
		request.Header = header.Clone()
		response, err := client.Do(request)
		if err != nil {
			return fmt.Errorf("GET %s: %w", path, errors.Unwrap(err)) // The rest has the address, which differs from host to host.
		}
		response.Body.Close()
		switch asked, status := response.Request.URL.RequestURI(), response.StatusCode; {
		case status >= http.StatusOK && status < http.StatusMultipleChoices:
			return nil
		case status >= http.StatusMultipleChoices && status < http.StatusBadRequest:
			return Redirected{Path: asked, Status: status, Location: response.Header.Get("Location")}
		case status < http.StatusInternalServerError && response.Request.Response != nil:
			return Redirected{Path: path, Status: status, Location: asked, Followed: true}
		default:
			return fmt.Errorf("GET %s answered %d", asked, status)
		}
	}
}

func stayOnSite(next *http.Request, earlier []*http.Request) error {
	host := func(r *http.Request) string { return strings.TrimSuffix(strings.ToLower(r.URL.Host), ":80") }
	if next.URL.Scheme != "http" || host(next) != host(earlier[0]) || len(earlier) > maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

// RoundTrip makes one request on a connection of its own, and returns the final answer without its body. http.Transport would fail a
// program that answers before it has been asked, as the simplest servers do.
func (dial Dialer) RoundTrip(request *http.Request) (*http.Response, error) {
	conn, err := dial(request.Context())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(request.Context(), func() { conn.Close() })()

	last := *request
	last.Close = true
	if err := last.Write(conn); err != nil {
		return nil, err
	}
	in := bufio.NewReader(io.LimitReader(conn, maxResponseBytes))
	response, err := http.ReadResponse(in, request)
	for err == nil && isInterim(response.StatusCode) {
		response, err = http.ReadResponse(in, request)
	}
	if err != nil {
		return nil, err
	}
	// The body is read because some servers log an error if the client hangs up before the end.
	_, _ = io.Copy(io.Discard, response.Body)
	response.Body = http.NoBody
	return response, nil
}

func isInterim(status int) bool {
	return status >= http.StatusContinue && status < http.StatusOK && status != http.StatusSwitchingProtocols
}
