package web_test

import (
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/web"
)

func TestOnlyAnInvitedBrowserGetsIn(t *testing.T) {
	f := startDashboard(t, api.Role_ROLE_ADMIN)
	link := <-f.links
	jar, _ := cookiejar.New(nil)
	invited := &http.Client{Jar: jar}
	page, err := invited.Get(link)
	if err != nil || page.StatusCode != http.StatusOK {
		t.Fatal(page, err)
	}
	page.Body.Close()
	home := page.Request.URL
	origin, rollback := "http://"+home.Host, home.String()+"api/Rollback"
	if cookies := jar.Cookies(&url.URL{Scheme: "http", Host: "127.0.0.1:1", Path: "/"}); len(cookies) > 0 {
		t.Error("another server on this machine would be sent the cookie")
	}

	stranger := http.DefaultClient
	for _, test := range []struct {
		name                      string
		client                    *http.Client
		method, url, origin, host string
		want                      int
	}{
		{"a used link", stranger, "GET", link, "", "", 401},
		{"no token", stranger, "GET", origin + "/?token=", "", "", 401},
		{"no cookie", stranger, "GET", home.String(), "", "", 401},
		{"an order with no cookie", stranger, "POST", rollback, origin, "", 401},
		{"an order from another site", invited, "POST", rollback, "https://example.com", "", 403},
		{"an order from another port", invited, "POST", rollback, "http://127.0.0.1:1", "", 403},
		{"an order from nowhere", invited, "POST", rollback, "", "", 403},
		{"an order by GET", invited, "GET", rollback, "", "", 404},
		{"a name rebound to loopback", invited, "POST", rollback, "http://example.com", "example.com", 403},
		{"a call that the pages do not make", invited, "POST", home.String() + "api/CreateToken", origin, "", 405},
		{"a read", invited, "POST", home.String() + "api/ListRollouts", origin, "", 200},
	} {
		request, _ := http.NewRequest(test.method, test.url, strings.NewReader("{}"))
		request.Host = test.host
		if test.origin != "" {
			request.Header.Set("Origin", test.origin)
		}
		response, err := test.client.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != test.want {
			t.Errorf("%s: %s, want %d", test.name, response.Status, test.want)
		}
	}
	if len(f.rollbacks) > 0 {
		t.Error("an order got through")
	}
	if next := <-f.links; next == link {
		t.Error("the same link was offered again")
	}
}

func TestItListensOnlyOnLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0", "example.com:0"} {
		if err := web.Run(t.Context(), web.Config{Listen: address}); err == nil || !strings.Contains(err.Error(), "loopback") {
			t.Errorf("%s: %v", address, err)
		}
	}
}
