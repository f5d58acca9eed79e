package play

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	counterPoll = 100 * time.Millisecond
	commitsPoll = time.Second
	// recentCommits is how far back from the newest commit the meter looks for builds that have become ready.
	recentCommits = 40
)

// A buildMeter measures each build of a step from the end of its build command until it is ready.
type buildMeter struct {
	*step
	// counters has the builders' counters of bytes sent, in order of time.
	counters []counters
	// builds is by the build's hash.
	builds map[string]readyBuild
	newest uint64
}

type counters struct {
	at   time.Duration
	sent map[string]int64
}

type readyBuild struct {
	builder      string
	sizeBytes    int64
	built, ready time.Duration
}

// readCounters reads the kernel's counters until the context ends.
func (m *buildMeter) readCounters(ctx context.Context) {
	for more := m.Network.Shaped(); more; more = wait.Sleep(ctx, counterPoll) {
		traffic, err := m.Network.Traffic()
		if err != nil {
			return
		}
		now := counters{clock.Boot(), map[string]int64{}}
		for _, n := range m.Nodes(scenario.Builder) {
			now.sent[n.Name] = traffic.OutOf[n.Name]
		}
		m.counters = append(m.counters, now)
	}
}

// readBuilds asks about builds until the context ends, since the fleet soon forgets them. The calls are not recorded.
func (m *buildMeter) readBuilds(ctx context.Context) {
	c := client.New(m.Admin)
	defer c.Close()
	for m.Multihost == nil && wait.Sleep(ctx, commitsPoll) {
		after := max(m.newest, recentCommits) - recentCommits
		page, _ := c.ListCommits(ctx, &api.ListCommitsRequest{Service: m.service.Name, AfterSeq: after, Limit: 2 * recentCommits})
		for _, commit := range page.GetCommits() {
			m.newest = max(m.newest, commit.Seq)
			if _, known := m.builds[commit.Build]; known || commit.Build == "" || len(commit.Without) > 0 {
				continue
			}
			build, err := c.GetBuild(ctx, &api.GetBuildRequest{Build: commit.Build})
			if build.GetReady() != nil || connect.CodeOf(err) == connect.CodeNotFound {
				m.add(commit, build)
			}
		}
	}
}

func (m *buildMeter) add(commit *api.Commit, build *api.Build) {
	b := readyBuild{builder: commit.Builder, sizeBytes: build.GetSizeBytes()}
	m.service.ReadBranch(func(on *branch.Branch) {
		if c := on.Commit(commit.Id); build != nil && c != nil && c.Step == m.number {
			b.built = program.BuiltAt(m.Scratch("cache"), c.Program)
			b.ready = clock.Boot() - time.Since(time.UnixMilli(build.Ready.WallUnixMs))
		}
	})
	m.builds[commit.Build] = b
}

// figures returns the medians. The bytes are all that the builder sent between the readings around those two times.
func (m *buildMeter) figures() (builtToReady, copies result.Number) {
	var seconds, shares []float64
	for _, b := range m.builds {
		if b.built == 0 || b.ready < b.built {
			continue
		}
		seconds = append(seconds, (b.ready - b.built).Seconds())
		after := func(t time.Duration) int {
			i, _ := slices.BinarySearchFunc(m.counters, t, func(c counters, t time.Duration) int { return cmp.Compare(c.at, t) })
			return i
		}
		if from, until := after(b.built)-1, after(b.ready); from >= 0 && until < len(m.counters) {
			sent := m.counters[until].sent[b.builder] - m.counters[from].sent[b.builder]
			shares = append(shares, float64(sent)/float64(b.sizeBytes))
		}
	}
	return result.Median(seconds), result.Median(shares)
}
