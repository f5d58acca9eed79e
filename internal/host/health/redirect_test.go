package health

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWhatTheTargetOfARedirectShows(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusUnauthorized, http.StatusServiceUnavailable} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if len(r.Cookies()) > 0 {
				w.WriteHeader(status)
				return
			}
			http.SetCookie(w, &http.Cookie{Name: "seen", Value: "yes"})
			http.Redirect(w, r, "/login", http.StatusFound)
		}))
		defer server.Close()
		address := server.Listener.Addr().String()
		err := HTTP(func(context.Context) (net.Conn, error) { return net.Dial("tcp", address) }, address, "/up", nil)(t.Context())
		if provesNothing := errors.As(err, new(Redirected)); (err == nil) != (status == http.StatusOK) || provesNothing != (status == http.StatusUnauthorized) {
			t.Errorf("after a %d, the check ends with %v", status, err)
		}
	}
}
