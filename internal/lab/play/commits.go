package play

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// rolloutsPerWait is how many rollouts a commit may have to wait for: the one that it just missed, its own, and a search
	// for a culprit.
	rolloutsPerWait = 3
	// quiet is how long the fleet must be idle before a step whose last commit is bad counts as ended.
	quiet = 3 * time.Second
)

type commits struct {
	*step
	recipes []program.Recipe

	mu     sync.Mutex
	merges []*history.Merge
	merged map[string]bool
	// known holds the commits as ListCommits last returned them, by ID.
	known map[string]*api.Commit
}

func newCommits(st *step) *commits {
	c, spec := &commits{step: st, merged: map[string]bool{}}, st.spec.Commits
	for position := 1; position <= spec.Count; position++ {
		c.recipes = append(c.recipes, st.service.Next(spec.Content, spec.BehaviourAt(position)))
	}
	return c
}

func (c *commits) act(ctx context.Context) {
	for i, at := range c.Scenario.MergeTimes(c.number) {
		if !wait.Sleep(ctx, c.began()+at-clock.Boot()) {
			return
		}
		merge, err := c.service.Merge(c.recipes[i], c.number, i+1)
		if err != nil {
			c.abort(err)
			return
		}
		c.mu.Lock()
		c.merges, c.merged[merge.Commit] = append(c.merges, merge), true
		c.mu.Unlock()
	}
	if err := c.await(ctx); err != nil {
		c.Log.Warn("giving up on a step until the faults are undone", "number", c.number, "error", err)
	}
}

func (c *commits) finish(ctx context.Context) {
	if len(c.unshipped()) > 0 {
		c.await(ctx)
	}
	if err := testbed.Retry(ctx, c.patience(), "the list of commits", func() error { return c.list(ctx) }); err != nil {
		c.Violation("step %d: %v", c.number, err)
	}
}

// await returns when every sound commit has shipped and the fleet has finished building and trying the bad ones.
func (c *commits) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.service.Build.Duration()+rolloutsPerWait*c.patience())
	defer cancel()
	if !testbed.Await(ctx, func() bool { return len(c.unshipped()) == 0 }) {
		return fmt.Errorf("commits %v have not shipped", c.unshipped())
	}
	if len(c.merges) == 0 || c.merges[len(c.merges)-1].Sound {
		return nil
	}
	busy := time.Now()
	return testbed.Retry(ctx, result.Forever, "the last commits to be built and tried", func() error {
		err := c.list(ctx)
		last := c.known[c.merges[len(c.merges)-1].Commit]
		running := slices.ContainsFunc(c.rollouts(), func(r testbed.Rollout) bool { return r.Ending == nil })
		if err != nil || running || last.GetBuilt() == nil {
			busy = time.Now()
		}
		// A build that is on its way to the second store has no rollout yet.
		tried := slices.ContainsFunc(c.rollouts(),
			func(r testbed.Rollout) bool { return r.Release.GetBuild() == last.GetBuild() })
		if idle := time.Since(busy); idle < quiet || last.GetBuild() != "" && !tried && idle < slack {
			return errors.Join(err, errors.New("they are being built or rolled out"))
		}
		return nil
	})
}

func (c *commits) list(ctx context.Context) error {
	known, err := c.service.Commits(ctx)
	if err == nil {
		c.known = known
	}
	return err
}

// carriers returns, for each merged commit, the first successful rollout that contained it, or nil. What a rollout contains
// is worked out from the lab's own order of merges, so that the product is not trusted for it.
func (c *commits) carriers() []*testbed.Rollout {
	c.mu.Lock()
	merges := c.merges
	c.mu.Unlock()
	carriers := make([]*testbed.Rollout, len(merges))
	if len(merges) == 0 {
		return nil
	}
	carried := 0
	for _, r := range c.service.Rollouts(c.began()) {
		if testbed.Outcome(r.Rollout) != scenario.Succeeded {
			continue
		}
		for ; carried < len(merges) &&
			c.service.Position(merges[carried].Commit) <= c.service.Position(r.Release.GetCommit()); carried++ {
			carriers[carried] = &r
		}
	}
	return carriers
}

// unshipped lists the positions of the sound commits that no success contains.
func (c *commits) unshipped() (positions []int) {
	for i, r := range c.carriers() {
		if r == nil && c.recipes[i].Behaviour.Sound() {
			positions = append(positions, i+1)
		}
	}
	return positions
}

func (c *commits) rollouts() []testbed.Rollout {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(c.service.Rollouts(c.began()), func(r testbed.Rollout) bool {
		return !c.merged[r.Release.GetCommit()]
	})
}

func (c *commits) builds() (builds []string) {
	for _, r := range c.rollouts() {
		builds = append(builds, r.Release.GetBuild())
	}
	return builds
}

func (c *commits) outcome() string { return "" }

func (c *commits) measure(record *result.Record, out *result.Step) {
	rollouts := c.rollouts()
	out.Floor = result.Of(float64(c.Scenario.CommitsFloor(c.spec.Commits)))
	out.Commits = &result.Commits{Rollouts: len(rollouts), Culprits: []int{}}
	out.Ending, out.MostExposed = c.endings(record, rollouts)
	for _, r := range rollouts {
		if testbed.Outcome(r.Rollout) == scenario.RolledBack {
			out.RolledBack++
		}
	}
	var sound []time.Duration
	for i, r := range c.carriers() {
		merge := c.merges[i]
		if c.known[merge.Commit].GetCulpritBecause() != "" {
			out.Culprits = append(out.Culprits, merge.Position)
		}
		out.Each = append(out.Each, nil)
		if r == nil {
			continue
		}
		took := r.EndSeen - merge.Began
		out.Each[i] = result.Seconds(took)
		if merge.Sound {
			sound = append(sound, took)
		}
	}
	// Percentiles that left out the commits that never shipped would look better than the truth.
	if len(c.unshipped()) == 0 {
		out.MergeToHealthy = result.SpreadOf(sound)
	}
}
