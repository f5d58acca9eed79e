package health

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func dialerOf(address net.Addr) Dialer {
	return func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address.String())
	}
}

func TestTheCheckBehavesAsAnHTTPClient(t *testing.T) {
	var strayed atomic.Bool
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { strayed.Store(true) }))
	defer other.Close()
	program := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/hints":
			w.WriteHeader(http.StatusEarlyHints)
		case "/hints-then-broken":
			w.WriteHeader(http.StatusEarlyHints)
			w.WriteHeader(http.StatusInternalServerError)
		case "/broken":
			w.WriteHeader(http.StatusInternalServerError)
		case "/go":
			http.Redirect(w, r, r.URL.RawQuery, http.StatusMovedPermanently)
		case "/loop":
			http.Redirect(w, r, "/loop", http.StatusFound)
		case "/nowhere":
			w.WriteHeader(http.StatusFound)
		case "/shop":
			if r.Host != "shop.test" || r.Header.Get("X-Forwarded-Proto") != "https" {
				w.WriteHeader(http.StatusBadRequest)
			}
		}
	}))
	defer program.Close()
	address := program.Listener.Addr()
	shop := map[string]string{"host": "shop.test", "x-forwarded-proto": "https"}

	const passes, redirected = "", "a redirect"
	for _, c := range []struct {
		path    string
		headers map[string]string
		want    string
	}{
		{"/", nil, passes},
		{"/hints", nil, passes},
		{"/hints-then-broken", nil, "answered 500"},
		{"/go?/", nil, passes},
		{"/go?" + program.URL, nil, passes},
		{"/go?/broken", nil, "GET /broken answered 500"},
		{"/go?" + other.URL, nil, redirected},
		{"/go?https://" + address.String(), nil, redirected},
		{"/loop", nil, redirected},
		{"/nowhere", nil, redirected},
		{"/shop", nil, "answered 400"},
		{"/shop", shop, passes},
		{"/go?/shop", shop, passes},
		{"/go?http://shop.test/shop", shop, passes},
		{"/go?http://shop.test:81/shop", shop, redirected},
	} {
		err := HTTP(dialerOf(address), address.String(), c.path, c.headers)(t.Context())
		if (err == nil) != (c.want == passes) || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %v: got %v, want %q", c.path, c.headers, err, c.want)
		}
		if errors.As(err, new(Redirected)) != (c.want == redirected) {
			t.Errorf("%s: the error is %#v", c.path, err)
		}
	}
	if strayed.Load() {
		t.Error("a check reached another server")
	}
}

func TestAProgramMayAnswerBeforeItIsAsked(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func(ctx context.Context) (net.Conn, error) {
		client, err := dialerOf(listener.Addr())(ctx)
		if err != nil {
			return nil, err
		}
		program, err := listener.Accept()
		if err == nil {
			t.Cleanup(func() { program.Close() })
			_, err = io.WriteString(program, "HTTP/1.0 204 No Content\r\n\r\n")
		}
		return client, err
	}
	if err := HTTP(dial, "program", "/", nil)(t.Context()); err != nil {
		t.Error(err)
	}
}
