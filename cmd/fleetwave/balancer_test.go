package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// balancer FILE starts `fleetwave dns` at $DNS, and a real HAProxy with the file as its configuration. That is to take clients at $BALANCER,
// and to show its state at $STATS.
func startBalancer(ts *testscript.TestScript, _ bool, args []string) {
	ip, _, err := net.SplitHostPort(fleetOf(ts).Of(api.Role_ROLE_RELAY)[0].Address)
	ts.Check(err)
	for variable, port := range map[string]string{"DNS": "17401", "BALANCER": "17402", "STATS": "17403"} {
		ts.Setenv(variable, net.JoinHostPort(ip, port))
	}
	config := ts.MkAbs(args[0])
	ts.Check(os.WriteFile(config, []byte(os.Expand(ts.ReadFile(config), ts.Getenv)), 0o644))
	for _, command := range [][]string{{"fleetwave", "dns", "--listen", ts.Getenv("DNS")}, {"/usr/sbin/haproxy", "-db", "-f", config}} {
		server := exec.Command(command[0], command[1:]...)
		server.Env = append(os.Environ(), "FLEETWAVE_IDENTITY="+fleetOf(ts).Admin())
		ts.Check(server.Start())
		ts.Defer(func() {
			server.Process.Kill()
			server.Wait()
		})
	}
}

// load ADDRESS sends requests until the script says none-failed.
func startLoad(ts *testscript.TestScript, _ bool, args []string) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var failures []error
	sent := 0
	running.Go(func() {
		for ; wait.Sleep(ctx, 20*time.Millisecond); sent++ {
			if _, err := fetchPatiently(args[0]); err != nil {
				failures = append(failures, err)
			}
		}
	})
	stop := func() { cancel(); running.Wait() }
	ts.Defer(stop)
	ts.SetCmd("none-failed", func(ts *testscript.TestScript, _ bool, _ []string) {
		if stop(); sent == 0 || len(failures) > 0 {
			ts.Fatalf("%d of %d requests failed: %v", len(failures), sent, failures)
		}
	})
}

// fetchPatiently outwaits a busy machine, so that only a refusal or an error counts as a failure.
func fetchPatiently(address string) (string, error) {
	client := http.Client{Timeout: 2 * time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s at %s", response.Status, time.Now().Format(time.StampMilli))
	}
	return string(page), err
}
