package explore

import (
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	ms = time.Millisecond
	// tendEvery is the gap between a leader's idle steps and between rounds of replication. It is longer than in the
	// product, which makes a seed several times cheaper.
	tendEvery = 100 * ms
)

// A run is one seed's world, with the people and the faults that act on it. It is that world's Model. Everything is on
// one clock, so any event may act as the director.
type run struct {
	*world.World
	stores    []*store
	relays    []*relay
	hosts     []*host
	hostNamed map[string]*host
	source    *source
	people    *people
	checker   *checker

	has  Mix
	pace pace
	// spec is the service file, as people last applied it.
	spec *api.Service
	// confirmedAnExclusion is set once an order has been allowed to take most hosts out of the count.
	confirmedAnExclusion bool
	// endures is set if the run goes on after a violation.
	endures bool

	// storming is set while faults and orders are being drawn.
	storming bool
	// converging is set while the fleet is required to ship every commit.
	converging   bool
	activeFaults int
	// calmSince is when a fault was last undone.
	calmSince time.Duration
	// diskLag is what a slow disk adds to each of a controller's entries.
	diskLag map[*world.Process]time.Duration
	// onSuccessProposed is set by a fault that waits for that moment.
	onSuccessProposed func(*world.Term)

	trace           io.Writer
	digest          hash.Hash64
	counts, excuses Counts
	violations      []string
	// hotfixes is by id.
	hotfixes map[string]*hotfix
	// tryouts has the build of each tryout, by its id. It is nil unless the run has that feature.
	tryouts map[string]*build
}

// A pace says how long the service's own work takes, and how its commits get on with each other.
type pace struct {
	compile, leastFetch, mostFetch time.Duration
	// A program's start, and the push of a revert, take up to one of these times, drawn afresh for each.
	launch, push []time.Duration
	// conflicts is the chance that a commit without a defect, which may be a fix, conflicts with a culprit before it.
	conflicts float64
}

var stormPace = pace{
	leastFetch: 100 * ms, mostFetch: 2 * time.Second, conflicts: 0.2,
	launch: []time.Duration{100 * ms, 3 * time.Second}, push: []time.Duration{300 * ms, 8 * time.Second},
}

func newRun(seed uint64, pace pace, trace io.Writer) *run {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	w := &run{
		hostNamed: map[string]*host{}, source: newSource(), has: Mix{}, pace: pace,
		spec: &api.Service{
			Name: serviceName, Run: &api.Run{Command: []string{"./server"}},
			Source: &api.Source{Repository: "repository", BuildCommand: "make", Output: "server"},
		},
		trace: trace, digest: fnv.New64a(), counts: Counts{}, excuses: Counts{},
	}
	w.people, w.checker = &people{run: w}, newChecker(w)
	w.World = world.New(world.Config{
		Model: w, Observer: w.checker, Clock: &swarmsim.Clock{}, Random: rand.New(rand.NewChaCha8(key)),
		StepEvery: tendEvery, LosesEntries: true, AuditEvery: 16, AgentLog: w.agentLog(),
	})
	w.every(tendEvery, w.Tend)
	return w
}

// agentLog adds the agents' own logs to the trace, in virtual time. They are no part of the digest.
func (w *run) agentLog() *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", fmt.Sprintf("%.3f", w.now().Seconds()))
		}
		return a
	}}))
}

// newProcess gives the process a clock that runs up to 1% fast or slow.
func (w *run) newProcess(n *api.Node) *world.Process {
	p := w.NewProcess(n, w.Clock, w.Random)
	p.ClockRate = 0.991 + 0.018*w.Random.Float64()
	return p
}

func (w *run) Delay(p *world.Process, op world.Operation) time.Duration {
	switch op {
	case world.Election:
		takes := time.Second
		for w.chance(0.5) {
			takes += tendEvery
		}
		return takes
	case world.Commit:
		return w.diskLag[p] + w.between(delays[op].least, delays[op].most)
	case world.Launch:
		return w.between(10*ms, pick(w, w.pace.launch))
	}
	return w.between(delays[op].least, delays[op].most)
}

var delays = [...]struct{ least, most time.Duration }{
	world.StepDown:        {500 * ms, 8 * time.Second},
	world.Commit:          {5 * ms, 150 * ms},
	world.MakeDurable:     {0, 60 * ms},
	world.ReachMajority:   {ms, 80 * ms},
	world.Comparison:      {0, 2 * time.Second},
	world.SaveMemory:      {ms, 40 * ms},
	world.OrderSupervisor: {0, 30 * ms},
	world.HearSupervisor:  {0, 10 * ms},
	world.Drain:           {0, time.Second},
}

// Latency now and then holds a message up for seconds, but only during a storm.
func (w *run) Latency(_, _ *world.Process) time.Duration {
	if w.storming && w.chance(0.005) {
		return w.between(0, 3*time.Second)
	}
	return w.between(ms, 80*ms)
}

// Behaviour is that of the release's oldest defect that shows on the host.
func (w *run) Behaviour(h *world.Host, release *api.Release) scenario.Behaviour {
	if hasBadSettings(release) {
		return scenario.Behaviour{Kind: scenario.CrashOnStart}
	}
	host := w.hostNamed[h.Name]
	for _, d := range w.source.buildOf[release.Build].defects {
		if d.stage == 0 || d.stage == host.stage() && !host.isCanary() {
			return scenario.Behaviour{Kind: d.kind, S: scenario.Seconds(d.after.Seconds())}
		}
	}
	return scenario.Behaviour{Kind: scenario.Healthy}
}

func (w *run) Compare(request *rollout.Analysis) rollout.Finding {
	return world.Verdict(w.source.buildOf[request.New.Build].sound())
}

// service returns the true record of the fleet's one service.
func (w *run) service() *state.Service { return w.Log.Truth.Services()[0] }

// shownCommits and shownBars are what the API would show of the service, if every entry of the log were durable.
func (w *run) shownCommits() []*api.Commit { return w.service().Commits }
func (w *run) shownBars() []*api.Bar       { return w.service().Bars }

func (w *run) now() time.Duration { return w.Clock.Now() }

func (w *run) after(d time.Duration, do func()) { w.Clock.After(d, do) }

func (w *run) every(d time.Duration, do func()) {
	w.after(d, func() {
		do()
		w.every(d, do)
	})
}

// runUntil reports whether done came true within the limit. It asks once a second, and stops at the first violation.
func (w *run) runUntil(limit time.Duration, done func() bool) bool {
	for end := w.now() + limit; w.now() < end && !w.failed(); {
		w.Clock.RunUntil(time.Second, w.failed)
		w.checker.checkTimeLimits()
		if done() {
			return true
		}
	}
	return false
}

func (w *run) pass(d time.Duration) { w.runUntil(d, func() bool { return false }) }

func (w *run) failed() bool { return len(w.violations) > 0 && !w.endures }

// note adds a line to the trace and to the digest.
func (w *run) note(format string, args ...any) {
	line := fmt.Appendf(fmt.Appendf(nil, "%9.3f  ", w.now().Seconds()), format+"\n", args...)
	w.digest.Write(line)
	if w.trace != nil {
		w.trace.Write(line)
	}
}

func (w *run) violate(promise, format string, args ...any) {
	w.violations = append(w.violations, fmt.Sprintf("%s at %.3f s: %s", promise, w.now().Seconds(), fmt.Sprintf(format, args...)))
	w.note("VIOLATION %s", w.violations[len(w.violations)-1])
}

func (w *run) chance(p float64) bool { return w.Random.Float64() < p }

func (w *run) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Random.Int64N(int64(most-least)+1))
}

func pick[T any](w *run, from []T) T { return from[w.Random.IntN(len(from))] }
