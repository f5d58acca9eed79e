package builder

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

var errRefused = errors.New("fatal: Authentication failed for 'https://git.example.com/'")

func TestRefusedLoginsStayUnderAServersLimit(t *testing.T) {
	for _, c := range []struct{ repositories, tokens int }{{1, 1}, {4, 1}, {100, 1}, {6, 6}} {
		synctest.Test(t, func(t *testing.T) {
			var r refusals
			var failures []time.Time
			for range 900 {
				for i := range c.repositories {
					from := remoteOf(fmt.Sprintf("https://bot:token-%d@git.example.com/%d.git", i%c.tokens, i))
					if err := r.try(from, func() error { failures = append(failures, time.Now()); return errRefused }); err != errRefused {
						t.Fatalf("the error is %v", err)
					}
				}
				time.Sleep(time.Second)
			}
			for i := 29; i < len(failures); i++ {
				if failures[i].Sub(failures[i-29]) <= 3*time.Minute {
					t.Fatalf("%+v: 30 logins have failed within three minutes", c)
				}
			}
		})
	}
}

func TestALoginWorksSoonAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r refusals
		const expired = "https://bot:expired@git.example.com/web.git"
		works := func(address string) bool { return r.try(remoteOf(address), func() error { return nil }) == nil }
		for range 600 {
			r.try(remoteOf(expired), func() error { return errRefused })
			time.Sleep(time.Second)
		}
		if !works("https://bot:new@git.example.com/web.git") {
			t.Error("a new token has to wait")
		}
		time.Sleep(maxRefusalPause)
		for range 2 {
			if !works(expired) {
				t.Error("a login that is valid again is not tried")
			}
		}
		for range 600 {
			r.try(remoteOf("https://bot:new@git.example.com/forbidden.git"), func() error { return errRefused })
			if time.Sleep(time.Second); !works("https://bot:new@git.example.com/web.git") {
				t.Fatal("one repository's refusals keep a login from another")
			}
		}
	})
}

func TestGitsRefusalIsRecognised(t *testing.T) {
	w := newWorld(t)
	var logins atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, req *http.Request) {
		if _, _, given := req.BasicAuth(); given {
			logins.Add(1)
		}
		answer.Header().Set("WWW-Authenticate", `Basic realm="git"`)
		answer.WriteHeader(http.StatusUnauthorized)
	}))
	defer server.Close()
	w.service.Source.Repository = strings.Replace(server.URL, "//", "//bot:"+t.Name()+"@", 1) + "/web.git"
	began := time.Now()
	for range 50 {
		if _, err := remoteTip(t.Context(), w.repo, w.service.Source); err == nil || !strings.Contains(err.Error(), "Authentication failed") {
			t.Fatalf("the error is %v", err)
		}
	}
	if most := 2 * (1 + int32(time.Since(began)/minRefusalPause)); logins.Load() > most {
		t.Errorf("the login was tried %d times", logins.Load())
	}
}

func TestGitHasAHomeEvenIfTheBuilderHasNone(t *testing.T) {
	t.Setenv("HOME", "")
	var home strings.Builder
	if err := self().run(t.Context(), "/", &home, nil, "sh", "-c", `printf %s "$HOME"`); err != nil || home.Len() == 0 {
		t.Errorf("its home is %q (%v)", &home, err)
	}
}
