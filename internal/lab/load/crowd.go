package load

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"runtime"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	// maxCrowd keeps a process under 20,000 open files even while every host has two connections.
	maxCrowd = 8000
	// enrolling is how many hosts of one crowd enrol at once.
	enrolling = 128

	// A crowd collects its garbage only when it has used this much.
	crowdBaseBytes, bytesPerHost = 256 << 20, 400 << 10

	crowdEnv = "FLEETWAVE_SWELL_CROWD"
)

// BeCrowd never returns if this process was started by Run to be a crowd of hosts. Call it first thing in main.
func BeCrowd() {
	if os.Getenv(crowdEnv) == "" {
		return
	}
	if os.Getenv("GOGC") == "off" {
		useHugePages()
	}
	serveProfiles()
	server := rpc.NewServer()
	if err := server.Register(&Crowd{hosts: map[int]*host{}}); err != nil {
		panic(err)
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

// useHugePages marks the addresses that the heap will have. A real host has a small heap and a processor's caches to
// itself, where each turn of one of thousands begins with finding its pages again.
func useHugePages() {
	heap := make([]byte, debug.SetMemoryLimit(-1))
	_ = unix.Madvise(heap, unix.MADV_HUGEPAGE) // It is only slower without.
	runtime.GC()
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// A Crowd is the hosts of one process. Its methods are called by Run, through net/rpc.
type Crowd struct {
	diary diary
	mu    sync.Mutex
	hosts map[int]*host
}

type host struct {
	agent.Host
	stop func()
}

// An Enrolment names the hosts that a crowd is to be.
type Enrolment struct {
	Token string
	Hosts []int
}

// Enrol has each host make a key, enrol, and start at once.
func (c *Crowd) Enrol(e Enrolment, _ *struct{}) error {
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(enrolling)
	for _, i := range e.Hosts {
		group.Go(func() error {
			id, err := client.Enrol(ctx, "", e.Token, hostNode(i))
			if err != nil {
				return err
			}
			disk := newDisk(&c.diary, id.Node().Number)
			h := &host{Host: agent.Host{Identity: id, Payload: disk, Memory: disk, Supervisor: c.diary.newSupervisor, Log: log}}
			h.start()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.hosts[i] = h
			return nil
		})
	}
	return group.Wait()
}

func (h *host) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = h.Run(ctx) }) // only a real disk can make it fail
	h.stop = func() { cancel(); running.Wait() }
}

// Stop switches off those of the hosts that are in this crowd.
func (c *Crowd) Stop(hosts []int, _ *struct{}) error {
	return c.each(hosts, func(h *host) { h.stop() })
}

// Start switches them on again.
func (c *Crowd) Start(hosts []int, _ *struct{}) error { return c.each(hosts, (*host).start) }

func (c *Crowd) each(hosts []int, do func(*host)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range hosts {
		if h := c.hosts[i]; h != nil {
			do(h)
		}
	}
	return nil
}

// Collect collects the garbage. That stalls thousands of hosts for seconds, and a real one for no time at all.
func (c *Crowd) Collect(struct{}, *struct{}) error {
	runtime.GC()
	return nil
}

// Times returns the wall times, in milliseconds, at which hosts took a step.
func (c *Crowd) Times(s step, times *[]int64) error {
	c.diary.mu.Lock()
	defer c.diary.mu.Unlock()
	*times = c.diary.times[s]
	return nil
}

// A step is something that a host does in a rollout.
type step = struct {
	Build string
	Stage int
}

// A host learns in turn that a build is staged, that it is to run it, that all are, and that it has succeeded. Apart
// from those, it switches.
const (
	staged = 1 + iota
	assigned
	lastWave
	ended
	switched
)

// A diary records when a crowd's hosts took each step.
type diary struct {
	goals sync.Map // parsed, by signature

	mu    sync.Mutex
	times map[step][]int64
}

func (d *diary) note(s step) {
	now := clock.Wall().UnixMilli()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.times == nil {
		d.times = map[step][]int64{}
	}
	d.times[s] = append(d.times[s], now)
}

type parsedGoal struct {
	api.Goal
	shares fleet.Shares
}

// stepOf returns how far a goal takes a host.
func (d *diary) stepOf(signed *api.Signed, host uint32) step {
	known, ok := d.goals.Load(string(signed.GetSignature()))
	if !ok {
		g := new(parsedGoal)
		_ = proto.Unmarshal(signed.GetBody(), &g.Goal) // the host has opened it already
		g.shares = fleet.Partition(&g.Goal)
		known, _ = d.goals.LoadOrStore(string(signed.GetSignature()), g)
	}
	g := known.(*parsedGoal)
	switch a := g.shares.Of(host); {
	case fleet.IsCandidate(&g.Goal, a.Release) && a.AllHosts:
		return step{a.Release.Build, lastWave}
	case fleet.IsCandidate(&g.Goal, a.Release):
		return step{a.Release.Build, assigned}
	case len(g.Stage) > 0 && g.Stage[0].Build != g.Stable.GetBuild():
		return step{g.Stage[0].Build, staged}
	default:
		return step{g.Stable.GetBuild(), ended}
	}
}

// hostNode places the i-th host. Whole racks are dealt to the regions, and to the teams, in turn.
func hostNode(i int) *api.Node {
	rack := i / hostsPerRack
	n := &api.Node{
		Role: api.Role_ROLE_HOST, Region: regionName(rack % regions), Rack: fmt.Sprint("r", rack/regions),
		Labels: map[string]string{"team": teamName(rack % teams)},
	}
	n.Name = fmt.Sprintf("%s-%s-h%d", n.Region, n.Rack, i%hostsPerRack)
	n.Address = n.Name + ".invalid:7000" // nothing dials a host here
	return n
}

func regionName(i int) string { return fmt.Sprint("region", i) }
func teamName(i int) string   { return fmt.Sprint("team", i) }
