package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fleetwave/fleetwave/internal/control/forge/forgetest"
)

// forge starts a stand-in for GitHub and GitLab at $FORGE, in front of the app's repository. It writes the token to $WORK/token.
// $FORGE/shown lists its statuses and pull requests. The script gains these commands:
//
//	forge-is up|down
//	close-pull NUMBER [MERGED_AS]
func startForge(ts *testscript.TestScript, _ bool, _ []string) {
	origin := inWork(ts, "origin")
	inOrigin := func(args ...string) string {
		out, _ := exec.Command("git", append([]string{"-C", origin}, args...)...).Output() // A branch may be missing.
		return strings.TrimSpace(string(out))
	}
	forge := forgetest.New(
		func(branch string) string { return inOrigin("rev-parse", "--quiet", "--verify", "refs/heads/"+branch) },
		func(branch string) { inOrigin("branch", "-D", branch) },
	)
	var down atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/shown":
			forge.Lock()
			defer forge.Unlock()
			for commit, status := range forge.Statuses {
				fmt.Fprintln(w, commit, status.Name, status.State, status.Description, status.Link)
			}
			for i, pr := range forge.PullRequests {
				fmt.Fprintf(w, "pull %d closed=%t auto=%s %s %q\n", i+1, pr.Closed, pr.AutoMerge, pr.Branch, pr.Title+"\n"+pr.Body)
			}
		case down.Load():
			w.WriteHeader(http.StatusBadGateway)
		default:
			forge.ServeHTTP(w, r)
		}
	}))
	ts.Defer(server.Close)
	ts.Setenv("FORGE", server.URL)
	ts.Check(os.WriteFile(inWork(ts, "token"), []byte(forgetest.Token+"\n"), 0o600))
	ts.SetCmd("forge-is", func(_ *testscript.TestScript, _ bool, args []string) { down.Store(args[0] == "down") })
	ts.SetCmd("close-pull", func(ts *testscript.TestScript, _ bool, args []string) {
		number, err := strconv.Atoi(args[0])
		ts.Check(err)
		forge.Lock()
		defer forge.Unlock()
		pr := forge.PullRequests[number-1]
		pr.Closed, pr.MergedAs = true, strings.Join(args[1:], "")
	})
}
