package load

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// This file times what an operator looks at, with the product's own command line and dashboard.

const lookEvery = 3 * time.Second

// whileOperatorsLook runs work. Meanwhile it runs `fleetwave status` and opens the dashboard's overview, in turn.
func (t *loadTest) whileOperatorsLook(ctx context.Context, p *Phase, work func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	openOverview, err := t.startDashboard(ctx)
	if err != nil {
		return fmt.Errorf("starting the dashboard: %w", err)
	}
	looks := []struct {
		what string
		do   func() error
		took []time.Duration
	}{
		{what: "`fleetwave status`", do: func() error { return t.command(ctx, "status") }},
		{what: "the dashboard's overview to get every service", do: openOverview},
	}
	var group errgroup.Group
	ended := make(chan struct{})
	group.Go(func() error { defer close(ended); return work() })
	group.Go(func() error {
		for turn := 0; turn < len(looks) || !wait.Ready(ended); turn++ {
			look, began := &looks[turn%len(looks)], time.Now()
			if err := look.do(); err != nil {
				return fmt.Errorf("waiting for %s: %w", look.what, err)
			}
			look.took = append(look.took, time.Since(began))
			wait.SleepUnless(ctx, lookEvery/time.Duration(len(looks)), ended)
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	for _, look := range looks {
		slices.Sort(look.took)
		p.note(fmt.Sprintf("seconds for %s: the median of %d", look.what, len(look.took)), look.took[len(look.took)/2].Seconds(), 0)
		p.note("  the slowest wait for "+look.what, slices.Max(look.took).Seconds(), 1)
	}
	return nil
}

// startDashboard runs one until ctx ends. It returns a function that opens the overview's stream, reads the first status, and hangs up.
func (t *loadTest) startDashboard(ctx context.Context) (openOverview func() error, err error) {
	dashboard := exec.CommandContext(ctx, t.Fleetwave, "dashboard", "--json", "--identity", filepath.Join(t.Dir, "identity", identity.FirstAdmin))
	out, err := dashboard.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := dashboard.Start(); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = dashboard.Wait() })
	var said struct{ Link string }
	if err := json.NewDecoder(out).Decode(&said); err != nil {
		return nil, err
	}
	cookies, _ := cookiejar.New(nil)
	browser := &http.Client{Transport: &http.Transport{}, Jar: cookies, Timeout: patience}
	page, err := browser.Get(said.Link)
	if err != nil {
		return nil, err
	}
	page.Body.Close()
	return func() error {
		stream, err := browser.Get(page.Request.URL.JoinPath("api/status").String())
		if err != nil {
			return err
		}
		defer stream.Body.Close()
		for lines := bufio.NewReader(stream.Body); ; {
			if line, err := lines.ReadString('\n'); err != nil || strings.Contains(line, fmt.Sprintf("%q", smallName(t.Services-1))) && strings.Contains(line, `"services"`) {
				return err
			}
		}
	}, nil
}
