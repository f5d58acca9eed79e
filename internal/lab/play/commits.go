package play

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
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
	plans []*branch.Plan
	built *buildMeter
	bars  *barMeter
	// known holds the commits as ListCommits last returned them, by ID.
	known map[string]*api.Commit
}

func newCommits(st *step) *commits {
	return &commits{
		step: st, plans: st.service.Plans(st.number),
		built: &buildMeter{step: st, builds: map[string]readyBuild{}},
		bars:  &barMeter{step: st, barred: map[string]bool{}, buildsOf: map[string][]string{}},
	}
}

func (c *commits) act(ctx context.Context) {
	var meters sync.WaitGroup
	defer meters.Wait()
	metering, stop := context.WithCancel(ctx)
	defer stop()
	meters.Go(func() { c.built.readCounters(metering) })
	meters.Go(func() { c.built.readBuilds(metering) })
	meters.Go(func() { c.built.countCosts(metering) })
	meters.Go(func() { c.bars.keepReading(metering) })

	for i, at := range c.Scenario.MergeTimes(c.number) {
		if !wait.Sleep(ctx, c.began()+at-clock.Boot()) {
			return
		}
		if _, err := c.service.Merge(c.plans[i]); err != nil {
			c.abort(err)
			return
		}
	}
	if err := c.await(ctx); err != nil {
		c.Log.Warn("giving up on a step until the faults are undone", "number", c.number, "error", err)
	}
}

func (c *commits) finish(ctx context.Context) {
	if len(c.unshipped()) > 0 {
		c.await(ctx)
	}
	err := testbed.Retry(ctx, c.patience(), "the lists of commits and bars", func() error {
		return errors.Join(c.list(ctx), c.bars.readBars(ctx, c.API))
	})
	if err != nil {
		c.Violation("step %d: %v", c.number, err)
	}
	for _, commit := range c.known {
		c.bars.addCommit(commit)
	}
}

// await returns when every sound commit has shipped and the fleet has finished building and trying the bad ones.
func (c *commits) await(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, (c.service.Build+c.service.Every).Duration()+rolloutsPerWait*c.patience())
	defer cancel()
	busy := time.Now()
	return testbed.Retry(ctx, result.Forever, "the last commits to be built and tried", func() error {
		if unshipped := c.unshipped(); len(unshipped) > 0 {
			busy = time.Now()
			return fmt.Errorf("commits %v have not shipped", unshipped)
		}
		var head *branch.Commit
		c.service.ReadBranch(func(b *branch.Branch) { head = b.Head() })
		if head.Sound && c.service.Canary.Groups == 0 {
			return nil
		}
		err := c.list(ctx)
		last := c.known[head.Commit]
		running := slices.ContainsFunc(c.rollouts(), func(r testbed.Rollout) bool { return r.Ending == nil })
		if err != nil || running || last.GetBuilt() == nil || c.canariesAreBusy() {
			busy = time.Now()
		}
		// A build that is on its way to the second store has no rollout yet.
		tried := head.Sound || slices.ContainsFunc(c.rollouts(),
			func(r testbed.Rollout) bool { return r.Release.GetBuild() == last.GetBuild() })
		if idle := time.Since(busy); idle < quiet || last.GetBuild() != "" && !tried && idle < slack {
			return errors.Join(err, errors.New("they are being built or rolled out"))
		}
		return nil
	})
}

func (c *commits) canariesAreBusy() bool {
	for _, commit := range c.known {
		if commit.Canary != nil && commit.Canary.Ended == nil || c.service.Holds() && branch.AwaitsVerdict(commit) {
			return true
		}
	}
	return false
}

func (c *commits) list(ctx context.Context) error {
	known, err := c.service.Commits(ctx)
	if err == nil {
		c.known = known
	}
	return err
}

func (c *commits) successes() (all []branch.Success) {
	for _, r := range c.service.Rollouts(c.began()) {
		if testbed.Outcome(r.Rollout) == scenario.Succeeded {
			all = append(all, branch.Success{
				Commit: r.Release.GetCommit(), At: r.EndSeen, Program: c.service.ProgramOf(r.Release.GetBuild()), Rollout: r.Rollout,
			})
		}
	}
	return all
}

func (c *commits) unshipped() (positions []int) {
	successes := c.successes()
	c.service.ReadBranch(func(b *branch.Branch) { positions = b.Unshipped(c.number, successes) })
	return positions
}

// badCommits lists the IDs of the step's commits that brought in a fault.
func (c *commits) badCommits() (ids []string) {
	c.service.ReadBranch(func(b *branch.Branch) {
		for _, commit := range b.Commits {
			if commit.Step == c.number && commit.Bad {
				ids = append(ids, commit.Commit)
			}
		}
	})
	return ids
}

func (c *commits) rollouts() []testbed.Rollout {
	all := c.service.Rollouts(c.began())
	c.service.ReadBranch(func(b *branch.Branch) {
		all = slices.DeleteFunc(all, func(r testbed.Rollout) bool {
			commit := b.Commit(r.Release.GetCommit())
			return commit == nil || commit.Step != c.number
		})
	})
	return all
}

func (c *commits) builds() (builds []string) {
	for _, r := range c.rollouts() {
		builds = append(builds, r.Release.GetBuild())
	}
	return builds
}

func (c *commits) outcome() string { return "" }

func (c *commits) measure(record *result.Record, out *result.Step) {
	rollouts, successes := c.rollouts(), c.successes()
	out.Floor = result.Of(float64(c.Scenario.CommitsFloor(c.spec.Commits)))
	if err := c.service.ReadBranch(func(b *branch.Branch) {
		out.Commits = b.Figures(c.number, successes, func(id string) *api.Commit { return c.known[id] })
		out.SetBuilds(program.CountBuilds(c.Scratch("cache"), c.number))
		out.WithAllCounted = b.WithAllCounted(c.number, successes, c.Scenario.Service(c.service.Name), record)
		out.Barred = b.Positions(c.number, c.bars.wasBarred)
	}); err != nil {
		c.Violation("%v", err)
	}
	out.Ending, out.MostExposed = c.endings(record, rollouts)
	record.MeasureHosts(out.Commits, c.service.Name, c.began(), c.ended())
	c.built.measure(out)
	for _, r := range rollouts {
		if out.Rollouts++; testbed.Outcome(r.Rollout) == scenario.RolledBack {
			out.RolledBack++
		}
	}
}
