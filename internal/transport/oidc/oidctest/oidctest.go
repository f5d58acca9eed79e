// Package oidctest runs a real identity provider for tests: npm's oidc-provider, as examples/sign-in sets it up.
package oidctest

import (
	"bufio"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/oidc"
)

// A Provider is stopped when its test ends.
type Provider struct {
	Issuer string
	// Stop takes the provider down sooner.
	Stop func()
	t    *testing.T
}

// Start skips the test unless oidc-provider is installed in bin/tools, where .ci/run puts it. The provider will return
// browsers to /callback on any loopback port, and to these URIs.
func Start(t *testing.T, redirectURIs ...string) *Provider {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	installed := filepath.Join(root, "bin", "tools", "node_modules")
	if _, err := os.Stat(filepath.Join(installed, "oidc-provider")); err != nil {
		t.Skip("needs `npm install --prefix bin/tools oidc-provider@8`")
	}

	// Another process may take the port before the provider does.
	for range 5 {
		port := freePort(t)
		cmd := exec.Command("node", append([]string{filepath.Join(root, "examples", "sign-in", "provider.mjs"), port}, redirectURIs...)...)
		cmd.Env = append(os.Environ(), "NODE_PATH="+installed)
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		output, _ := cmd.StdoutPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		stop := sync.OnceFunc(func() { cmd.Process.Kill(); cmd.Wait() })
		t.Cleanup(stop)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if issuer, ok := strings.CutPrefix(lines.Text(), "The issuer is "); ok {
				go io.Copy(io.Discard, output)
				return &Provider{Issuer: issuer, Stop: stop, t: t}
			}
		}
	}
	t.Fatal("the provider does not start")
	return nil
}

func freePort(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

var (
	formAction  = regexp.MustCompile(`<form[^>]* action="([^"]+)"`)
	hiddenField = regexp.MustCompile(`<input type="hidden" name="([^"]+)" value="([^"]*)"`)
)

// Browse does what a person would: it opens the link, and submits each form as that user until there are no more.
func (p *Provider) Browse(link, user string) {
	jar, _ := cookiejar.New(nil)
	p.BrowseWith(&http.Client{Jar: jar}, link, user)
}

// BrowseWith is Browse for a caller that needs the cookies afterwards.
func (p *Provider) BrowseWith(browser *http.Client, link, user string) {
	response, err := browser.Get(link)
	for range 10 {
		if err != nil {
			p.t.Errorf("signing in as %s: %v", user, err)
			return
		}
		page, _ := io.ReadAll(response.Body)
		response.Body.Close()
		action := formAction.FindSubmatch(page)
		if action == nil {
			return
		}
		fields := url.Values{"login": {user}, "password": {"any"}}
		for _, field := range hiddenField.FindAllSubmatch(page, -1) {
			fields.Set(string(field[1]), html.UnescapeString(string(field[2])))
		}
		target, _ := response.Request.URL.Parse(html.UnescapeString(string(action[1])))
		response, err = browser.PostForm(target.String(), fields)
	}
	p.t.Errorf("the forms for %s never end", user)
}

// IDToken returns a genuine token for a user and a client, which is "fleetwave" or "another-product". That of the user
// "hasty" expires after a second.
func (p *Provider) IDToken(client, user string) string {
	provider := &api.Provider{Name: "test", Issuer: p.Issuer, ClientId: client, Scopes: []string{"openid", "email", "profile"}}
	token, err := oidc.ByDeviceCode(p.t.Context(), provider, func(link, _ string) { p.Browse(link, user) })
	if err != nil {
		p.t.Error(err)
	}
	return token.ID
}
