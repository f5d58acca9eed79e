package sim

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	builderrole "github.com/fleetwave/fleetwave/internal/builder"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// These are as in internal/builder.
const (
	pollEvery   = time.Second
	extendEvery = 400 * ms
	// gitTime is for a fetch, or a checkout.
	gitTime = 50 * ms
	// A claim waits at the leader for up to claimWait.
	claimWait, claimPoll = 2 * time.Second, 50 * ms
)

// A builder watches the branches, and builds what the leader hands it.
type builder struct {
	*process
	// idle counts the jobs that have no commit, of which one asks at a time. They share the disk, which is busy until cutAt.
	idle  int
	cutAt time.Duration
}

func newBuilder(p *process) {
	b := &builder{process: p}
	p.start = func() {
		for _, svc := range p.w.services {
			if len(svc.branch) > 0 {
				b.after(time.Duration(p.w.Rand("poll", p.Name).Int64N(int64(pollEvery))), func() { b.watch(svc) })
			}
		}
		b.idle = builderrole.DefaultJobs
		b.claim()
	}
}

func (b *builder) watch(svc *service) {
	told := 0
	b.while(pollEvery, func() bool {
		merged := svc.mergedBy(b.now() - gitTime)
		if len(merged) == told {
			return true
		}
		b.call(func(t *term, reply func(func())) {
			record, _ := t.w.state.Service(svc.Name)
			seen := &api.ObserveCommitsRequest{Service: svc.Name, After: record.Head}
			for _, c := range merged[min(len(merged), svc.place(record.Head)+1):] {
				seen.Commits = append(seen.Commits, &api.Commit{Id: c.id})
			}
			if len(seen.Commits) == 0 {
				reply(func() { told = len(merged) })
				return
			}
			cmd := &api.Command{By: b.Name, Service: svc.Name, Kind: &api.Command_ObserveCommits{ObserveCommits: seen}}
			t.order(cmd, func(state.Result) { reply(func() {}) })
		}, nil)
		return true
	})
}

func (b *builder) claim() {
	life := b.life
	b.call(func(t *term, reply func(func())) {
		until := t.now() + claimWait
		t.while(claimPoll, func() bool {
			if t.over || b.life != life {
				return false
			}
			if record, c := t.leader.Claim(t.stamp(), b.Name); c != nil {
				svc := t.w.service(record.Name())
				commit := svc.branch[svc.place(c.Id)]
				attempt := c.Rebuilds + 1
				reply(func() {
					if b.idle--; b.idle > 0 {
						b.claim()
					}
					b.build(svc, commit, attempt)
				})
				return false
			}
			if t.now() >= until {
				reply(b.claim)
			}
			return t.now() < until
		})
	}, nil)
}

func (b *builder) build(svc *service, c *commit, attempt uint32) {
	began, over := b.now(), false
	next := func() {
		if !over {
			over = true
			if b.idle++; b.idle == 1 {
				b.claim()
			}
		}
	}
	b.while(extendEvery, func() bool {
		if !over {
			b.call(func(t *term, reply func(func())) {
				if t.leader.ExtendClaim(t.stamp(), b.Name, svc.Name, c.id) {
					reply(func() {})
				} else {
					reply(next)
				}
			}, nil)
		}
		return !over
	})
	finish := func(done *api.FinishCommitRequest) {
		done.Service, done.Commit, done.TookMs = svc.Name, c.id, (b.now() - began).Milliseconds()
		b.order(&api.Command{Service: svc.Name, Kind: &api.Command_FinishCommit{FinishCommit: done}},
			func(state.Result) { next() })
	}
	b.after(gitTime+svc.Build.Duration(), func() {
		switch {
		case over:
		case c.build.behaviour.Kind == scenario.BuildFails:
			finish(&api.FinishCommitRequest{Failure: "exit status 1", Attempt: attempt})
		case c.build.behaviour.Kind == scenario.BuildFlaky && !c.flaked:
			c.flaked = true
			finish(&api.FinishCommitRequest{Failure: "exit status 1", Attempt: attempt})
		default:
			turn := max(0, b.cutAt-b.now())
			b.cutAt = b.now() + turn + readTime(c.build.size, b.w.Fleet.DiskMBPerS)
			b.after(turn, func() {
				b.register(c, func(r state.Result) {
					if r.Err != nil {
						next()
					} else if !over {
						b.upload(c.build, func() { finish(&api.FinishCommitRequest{Build: c.build.ID}) })
					}
				})
			})
		}
	})
}

// mergedBy returns the commits that were on the branch at a time.
func (svc *service) mergedBy(at time.Duration) []*commit {
	if i := slices.IndexFunc(svc.branch, func(c *commit) bool { return c.mergedAt == 0 || c.mergedAt > at }); i >= 0 {
		return svc.branch[:i]
	}
	return svc.branch
}
