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
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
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
	// written has what each node's disk wrote during the step, for the nodes that have one of their own.
	written map[string]int64
	cpu     result.CPUTimes
}

type counters struct {
	at   time.Duration
	sent map[string]int64
}

type readyBuild struct {
	builder   string
	sizeBytes int64
	// built is zero for a build that leaves commits out.
	built, registered, ready time.Duration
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
			if _, known := m.builds[commit.Build]; known || commit.Build == "" {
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
	onBootClock := func(at *api.Stamp) time.Duration { return clock.Boot() - time.Since(time.UnixMilli(at.WallUnixMs)) }
	m.service.ReadBranch(func(on *branch.Branch) {
		if c := on.Commit(commit.Id); build != nil && c != nil && c.Step == m.number {
			b.registered, b.ready = onBootClock(build.Registered), onBootClock(build.Ready)
			if len(commit.Without) == 0 {
				b.built = program.BuiltAt(m.Scratch("cache"), c.Program)
			}
		}
	})
	m.builds[commit.Build] = b
}

// countCosts measures CPU time, and what the disks write, until the context ends.
func (m *buildMeter) countCosts(ctx context.Context) {
	read := func() map[string]int64 {
		counts := map[string]int64{}
		for _, n := range slices.Concat(m.Nodes(scenario.Store), m.service.CountedHosts()) {
			if n.Disk == nil {
				continue
			}
			if bytes, err := n.Disk.WrittenBytes(); err == nil {
				counts[n.Name] = bytes
			}
		}
		return counts
	}
	before, cpuBefore := read(), m.CPUTimes()
	<-ctx.Done()
	m.cpu = m.CPUTimes().Since(cpuBefore)
	m.written = read()
	for name := range m.written {
		m.written[name] -= before[name]
	}
}

// sent returns all that a build's builder sent between the readings around a time and the build's being ready, over its size.
func (m *buildMeter) sent(b readyBuild, since time.Duration) (share float64, known bool) {
	after := func(t time.Duration) int {
		i, _ := slices.BinarySearchFunc(m.counters, t, func(c counters, t time.Duration) int { return cmp.Compare(c.at, t) })
		return i
	}
	from, until := after(since)-1, after(b.ready)
	if from < 0 || until >= len(m.counters) || m.service.CI != nil { // A published build does not name its machine.
		return 0, false
	}
	return float64(m.counters[until].sent[b.builder]-m.counters[from].sent[b.builder]) / float64(b.sizeBytes), true
}

// measure fills in the figures for builds and their costs.
func (m *buildMeter) measure(out *result.Step) {
	var seconds, shares []float64
	costs := result.Costs{SizeBytes: m.service.SizeBytes()}
	for _, b := range m.builds {
		if b.ready == 0 {
			continue
		}
		costs.Builds++
		if share, known := m.sent(b, b.registered); known {
			costs.Sent = append(costs.Sent, share)
		}
		if b.built == 0 || b.ready < b.built {
			continue
		}
		seconds = append(seconds, (b.ready - b.built).Seconds())
		if share, known := m.sent(b, b.built); known {
			shares = append(shares, share)
		}
	}
	out.BuiltToReady, out.BuilderCopies = result.Median(seconds), result.Median(shares)
	costs.StoreBytes, costs.HostBytes = m.writtenBy(m.Nodes(scenario.Store)), m.writtenBy(m.service.CountedHosts())
	out.SetCosts(costs)
	if out.SwitchesPerHost != nil && costs.Builds > 0 {
		switches := *out.SwitchesPerHost * float64(len(m.service.CountedHosts()))
		out.RoleCPU = m.cpu.ByRole(m.work(costs.SizeBytes, costs.Builds, switches))
	}
}

func (m *buildMeter) writtenBy(nodes []*testbed.Node) (all []int64) {
	for _, n := range nodes {
		if bytes, known := m.written[n.Name]; known {
			all = append(all, bytes)
		}
	}
	return all
}
