package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

func TestALiveFleetOfTheLastReleaseIsUpgraded(t *testing.T) {
	upgradeLiveFleet(t, "0.5.0", "13efac9facb2ac59054652f40d2da5ba778a1eaa")
}

func TestALiveFleetOfTheReleaseBeforeThatIsUpgraded(t *testing.T) {
	upgradeLiveFleet(t, "0.4.0", "046812aa1566af679005739ee3d2b7a8778a61fa")
}

// upgradeLiveFleet builds a release from its commit in git, and the present code. It plays upgrade.txtar with them.
func upgradeLiveFleet(t *testing.T, release, commit string) {
	const present = fleet.ReleaseSeries + ".0"
	devtest.Long(t)
	t.Parallel()
	source, packages := t.TempDir(), t.TempDir()
	if err := os.Chmod(filepath.Dir(packages), 0o755); err != nil { // Programs are started through these binaries, by other users too.
		t.Fatal(err)
	}
	build := func(dir, version string) {
		devtest.Run(t, "go", "build", "-C", dir, "-trimpath", "-buildvcs=false", "-o", filepath.Join(packages, version, "fleetwave"),
			"-ldflags", "-s -X github.com/fleetwave/fleetwave/internal/operator/cli.release="+version, "./cmd/fleetwave")
	}
	devtest.Run(t, "sh", "-c", `git -C ../.. archive "$0" go.mod go.sum api cmd internal | tar -x -C "$1"`, commit, source)
	build(source, release)
	build("../..", present)

	params := scriptParams(filepath.Join(releasedFiles, "upgrade.txtar"))
	setUp := params.Setup
	params.Setup = func(env *testscript.Env) error {
		env.Setenv("PACKAGES", packages)
		env.Setenv("OLD", release)
		env.Setenv("NEW", present)
		return setUp(env)
	}
	params.Cmds["fleet"], params.Cmds["shows"], params.Cmds["load"] = emptyFleet, shows, load
	testscript.Run(t, params)
}

// fleet, in that script, lays a fleet out whose nodes are started by $WORK/start-node, and starts none. It sets $FOUNDERS to the
// flags for `fleet create`.
func emptyFleet(ts *testscript.TestScript, _ bool, _ []string) {
	fleet, err := dev.Reopen(context.Background(), dev.Config{
		Dir: inWork(ts, "fleet"), Program: inWork(ts, "start-node"), HostsPerRegion: 2, Log: slog.New(slog.DiscardHandler),
	})
	ts.Check(err)
	ts.Defer(func() { ts.Check(fleet.Stop()) })
	ts.Defer(func() { logHosts(ts, fleet) })
	*fleetOf(ts) = *fleet
	var flags []string
	for _, n := range fleet.Of(api.Role_ROLE_CONTROLLER) {
		flags = append(flags, fmt.Sprintf("--controller %s=%s=%s", n.Name, n.Region, n.Address))
	}
	ts.Setenv("FOUNDERS", strings.Join(flags, " "))
	ts.Setenv("FLEETWAVE_IDENTITY", fleet.Admin())
}

// load has two clients ask each host's app without a break, one over a connection that it keeps and one over new ones. They are stopped
// by the command no-request-failed. They send POST, which a client never repeats by itself.
func load(ts *testscript.TestScript, _ bool, _ []string) {
	ctx, stop := context.WithCancel(context.Background())
	var (
		running  sync.WaitGroup
		mu       sync.Mutex
		answered = map[string]int{}
		failures []string
	)
	ts.Defer(func() { stop(); running.Wait() })
	hosts := fleetOf(ts).Of(api.Role_ROLE_HOST)
	for _, host := range hosts {
		url := "http://" + appAddress(ts, host.Name)
		for _, reconnects := range []bool{false, true} {
			client := &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: reconnects}}
			running.Go(func() {
				defer client.CloseIdleConnections()
				for wait.Sleep(ctx, 20*time.Millisecond) {
					err := post(client, url)
					mu.Lock()
					if err == nil {
						answered[host.Name]++
					} else {
						failures = append(failures, fmt.Sprintf("%s, at %s: %v", host.Name, time.Now().Format(time.TimeOnly), err))
					}
					mu.Unlock()
				}
			})
		}
	}
	ts.SetCmd("no-request-failed", func(ts *testscript.TestScript, _ bool, _ []string) {
		stop()
		running.Wait()
		ts.Logf("answered: %v", answered)
		if len(failures) > 0 || len(answered) < len(hosts) {
			ts.Fatalf("%d requests failed:\n%s", len(failures), strings.Join(failures[:min(len(failures), 20)], "\n"))
		}
	})
}

func post(client *http.Client, url string) error {
	response, err := client.Post(url, "text/plain", strings.NewReader("an order"))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return fmt.Errorf("the status is %s", response.Status)
}
