package web_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// nginxInFront has nginx's defaults, which buffer answers, and keeps browsers on the first instance while that lives.
const nginxInFront = `daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off;
  client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
  upstream dashboards { server 127.0.0.1:%s; server 127.0.0.1:%s backup; }
  server {
    listen 127.0.0.1:%s ssl;
    ssl_certificate %s; ssl_certificate_key %s;
    location / { proxy_pass http://dashboards; }
  }
}`

func TestTwoInstancesBehindAProxyWithManyHostsAndCommits(t *testing.T) {
	devtest.Need(t, "nginx")
	c, port := newCompanyWithoutDashboard(t, "https://dashboard.test")
	firstPort, secondPort, tls := supervisortest.Port(t), supervisortest.Port(t), c.certificateFlags()
	first := c.serve(firstPort)
	c.serve(secondPort)
	config := c.file(fmt.Sprintf(nginxInFront, firstPort, secondPort, port, tls[1], tls[3]))
	c.start(exec.Command("nginx", "-p", t.TempDir(), "-e", "stderr", "-c", config), port)

	repository, merge := c.repository()
	merge("Take orders", "echo one")
	c.apply("name: shop\nsource: {repository: " + repository + ", build: cp program run, output: run, poll: 100ms, paths: [program]}\n" +
		"run: {command: ./run}\nhosts: {region: [us-east, eu-west]}\nrollout: {waves: [100], bake: 0s}\n")
	b := newBrowser(t)
	b.signsIn(c.url+"/?service=shop", "bob")
	b.sees("#commits tbody tr", "Take orders", "Shipped")

	t.Log("what is left out of a long list is said")
	for i := range 55 {
		devtest.Run(t, "git", "-C", repository, "-c", "user.name=Ken", "-c", "user.email=ken@example.com", "commit", "--allow-empty", "-qm", "Note "+strconv.Itoa(i))
	}
	merge("Take cards", "echo two")
	b.sees("#commits tbody tr", "Take cards", "Shipped")
	b.sees("#commits", "only the newest 50 are listed")
	token := c.Do(t, "token", "create", "--role", "host", "--label", "region=paris")
	for i := range 110 {
		node := &api.Node{Name: fmt.Sprint("paris-", i), Region: "paris", Address: "127.0.0.1:1"}
		if _, err := client.Enrol(t.Context(), "", tokenIn.FindString(token), node); err != nil {
			t.Fatal(err)
		}
	}
	b.searches("paris")
	b.sees("#found", "100 of 110 hosts")

	t.Log("when its instance dies, a page signs in to the other, and goes on giving orders")
	b.searches("sho")
	b.clicks("#found a", "shop")
	b.mayLoseServer.Store(true)
	first.Process.Kill()
	b.sees("body", "Authorize")
	b.clicks("button", "Continue")
	b.sees("#operator", "bob@example.com")
	b.orders("Freeze", "a sale")
	b.sees("#main", "frozen until", "a sale")
}

var tokenIn = regexp.MustCompile(`(?m)^\S+$`)
