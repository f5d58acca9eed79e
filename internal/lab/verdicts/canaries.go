package verdicts

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// CanaryRow has a fleet of its own, with two canaries and four other hosts. Its builds are commits that fail 30% of requests.
const CanaryRow = "errors-on-canaries"

const canarySettings = `source: {repository: %s, build: 'true', output: out, poll: 200ms}
rollout: {waves: [100], bake: 5s, traffic: judge, canary: {hosts: {name: [%s]}}}`

var (
	canaryShape = Shape{Regions: 3, HostsPerRegion: 2, RequestsPerSecond: 300, Connections: 300}
	canaries    = []string{"region1-1", "region2-1"}
)

// runOnCanaries merges a bad commit for each trial, and then a sound one. The verdict is bad if the canaries stopped the
// first, and good if it reached another host.
func runOnCanaries(ctx context.Context, fleetwave string, trials []Trial, done func(Trial)) (err error) {
	f, err := startFleet(ctx, fleetwave, canaryShape, trials[0].Seed)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	if _, err := f.commit(ctx, Behaviour{Name: "first"}); err != nil {
		return err
	}
	if err := f.apply(ctx, fmt.Sprintf(canarySettings, f.repository(), strings.Join(canaries, ", "))); err != nil {
		return err
	}
	stable := "first"
	for _, t := range trials {
		if err := f.settle(ctx, stable); err != nil {
			return err
		}
		if err := f.tryOnCanaries(ctx, &t); err != nil {
			return err
		}
		done(t)
		stable = fmt.Sprint("fix-", t.Seed)
		if _, err := f.commit(ctx, Behaviour{Name: stable}); err != nil {
			return err
		}
	}
	return nil
}

func (f *loadedFleet) tryOnCanaries(ctx context.Context, t *Trial) error {
	bad, began := Behaviour{Name: fmt.Sprint(t.Row, "-", t.Seed), Failing: 0.3}, time.Now()
	commit, err := f.commit(ctx, bad)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for t.Verdict == "" {
		run := f.canaryRunOf(ctx, commit)
		t.Evidence, t.Requests, t.Seconds = run.GetReason(), f.answeredBy(bad.Name), time.Since(began).Seconds()
		switch {
		case run.GetResult() == api.CanaryRun_RESULT_PASSED || f.servesBeyondCanaries(bad.Name):
			t.Verdict = "good"
		case run.GetResult() == api.CanaryRun_RESULT_FAILED:
			t.Verdict = "bad"
		case !wait.Sleep(ctx, pollEvery):
			t.Verdict = "other"
		}
	}
	return nil
}

// canaryRunOf returns a commit's latest canary run, or nil.
func (f *loadedFleet) canaryRunOf(ctx context.Context, commit string) *api.CanaryRun {
	list, _ := f.api.ListCommits(ctx, &api.ListCommitsRequest{Service: service})
	for _, c := range list.GetCommits() {
		if c.Id == commit {
			return c.Canary
		}
	}
	return nil
}

func (f *loadedFleet) servesBeyondCanaries(build string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for host, s := range f.streaks {
		if s.build == build && !slices.Contains(canaries, host) {
			return true
		}
	}
	return false
}

func (f *loadedFleet) repository() string { return filepath.Join(f.work, "repository") }

// commit commits a build to the repository, which it creates if it must, and returns the commit's id.
func (f *loadedFleet) commit(ctx context.Context, b Behaviour) (string, error) {
	if err := b.write(filepath.Join(f.repository(), "out")); err != nil {
		return "", err
	}
	var output []byte
	for _, args := range []string{"init -b main", "add .", "-c user.name=a -c user.email=a@example.com commit -m " + b.Name, "rev-parse HEAD"} {
		git := exec.CommandContext(ctx, "git", strings.Fields(args)...)
		git.Dir = f.repository()
		var err error
		if output, err = git.CombinedOutput(); err != nil {
			return "", fmt.Errorf("git %s: %w: %s", args, err, output)
		}
	}
	return strings.TrimSpace(string(output)), nil
}
