package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// keeps-serving PATTERN gives each host a client, which asks for the app's page again and again until kept-serving. That fails if
// any request has, or if a host's page has matched the pattern and later does not.
func keepsServing(ts *testscript.TestScript, _ bool, args []string) {
	pattern, hosts := regexp.MustCompile(args[0]), fleetOf(ts).Of(api.Role_ROLE_HOST)
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var answers atomic.Int64
	failures := make([]error, len(hosts))
	for i, host := range hosts {
		address := appAddress(ts, host.Name)
		running.Go(func() {
			for matched := false; failures[i] == nil && wait.Sleep(ctx, 10*time.Millisecond); answers.Add(1) {
				page, err := fetchPage(address)
				if err != nil || matched && !pattern.MatchString(page) {
					failures[i] = fmt.Errorf("%s has answered %q, with the error %v", host.Name, page, err)
				}
				matched = pattern.MatchString(page)
			}
		})
	}
	end := func() { stop(); running.Wait() }
	ts.Defer(end)
	loads.Store(ts, func() {
		end()
		ts.Logf("The clients have sent %d requests.", answers.Load())
		ts.Check(errors.Join(failures...))
	})
}

// loads has, for each script, the function that ends its clients and judges their answers.
var loads sync.Map

// kept-serving ends those clients.
func keptServing(ts *testscript.TestScript, _ bool, _ []string) {
	judge, _ := loads.LoadAndDelete(ts)
	judge.(func())()
}
