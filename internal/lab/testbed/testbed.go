// Package testbed runs a scenario's fleet as real processes, and records what can be seen of it from outside. It acts on the
// fleet as a user would, through the command line, the public API and git. It offers the operations on one node that faults
// are made of; packages play, chaos and fault decide what happens when.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// parallelism bounds how many nodes are worked on at once.
	parallelism = 16
	// bootTimeout is for each stage of bringing the fleet up, and allows for hundreds of nodes on two cores.
	bootTimeout = 5 * time.Minute
	// apiPoll is the pause between calls that wait for something.
	apiPoll = 250 * time.Millisecond
)

// A Config says what to run, and where.
type Config struct {
	Scenario *scenario.Scenario
	Sandbox  machine.Sandbox
	// Out is the run's folder, for the history and the nodes' logs.
	Out string
	// HostData, if set, is where hosts keep their files instead of the sandbox, so that they alone can be on a real disk.
	HostData string
	// Fleetwave is the binary under test. The default is the one beside the lab's.
	Fleetwave string
	// Upgrade, if set, is another binary that nodes can be moved to.
	Upgrade string
	// WarmUpSpeed multiplies the links' rates until the first builds have landed. The default is 1.
	WarmUpSpeed float64
	// FaultSupport says what each node needs for the faults that may hit it. If it is nil, no node needs anything.
	FaultSupport func(scenario.Node) FaultSupport
	// WholeChecks has programs check every byte of their payload at each start. Otherwise they check a sample, which
	// does not disturb a timing, and every byte only at the end of the run.
	WholeChecks bool
	// SampleUse records what the nodes are doing every second, for `fleetwave-lab phases`.
	SampleUse bool
	// Beside, if set, is a shell command that runs beside a scenario's steps.
	Beside string
	// Multihost is nil if the whole fleet is on this machine.
	Multihost *Multihost
	Log       *slog.Logger
}

// A Bed is a testbed: a running fleet and its recorder. It is safe for concurrent use.
type Bed struct {
	Config
	Network  network.Network
	Recorder *history.Recorder
	// Admin is the operator as whom the lab acts, and API is its own client.
	Admin *identity.Identity
	API   *client.Client
	// WarmUpTraffic is what the network had carried when Open returned.
	WarmUpTraffic network.Traffic

	lab      string
	tokens   map[string]string // by Node.tokenKey
	services map[string]*Service

	// life ends when the bed is closed, which then waits for its workers.
	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup
	// abandon makes Open fail with the given cause. It has no effect once Open has returned.
	abandon context.CancelCauseFunc

	probeRequests atomic.Int64
	joining       sync.Mutex
	// connecting is held while the links to the repositories are made or removed.
	connecting sync.Mutex

	mu       sync.Mutex
	nodes    []*Node
	shippers map[int]bool
	shipCPU  time.Duration
}

// Open starts the fleet, and returns when every service is healthy on its first build and the links are as the scenario
// says. It must be called inside machine.Sandboxed, by a binary that has the commands of Internal.
func Open(ctx context.Context, c Config) (_ *Bed, err error) {
	b := &Bed{Config: c, services: map[string]*Service{}, tokens: map[string]string{}, shippers: map[int]bool{}}
	b.life, b.end = context.WithCancel(context.Background())
	ctx, b.abandon = context.WithCancelCause(ctx)
	defer b.abandon(nil)
	defer func() {
		if err != nil {
			if cause := context.Cause(ctx); cause != ctx.Err() {
				err = cause
			}
			b.Close()
		}
	}()
	stages := []func(context.Context) error{b.prepare, b.startServers, b.startHosts, b.startServices, b.endWarmUp}
	if b.driving() {
		stages = []func(context.Context) error{b.prepare, b.findServers, b.awaitHosts, b.startServices}
	} else if b.sharing() {
		stages = []func(context.Context) error{b.prepare, b.startShare}
	}
	for _, stage := range stages {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *Bed) endWarmUp(ctx context.Context) error {
	if err := b.Network.SetSpeed(1); err != nil {
		return err
	}
	return b.awaitIdle(ctx)
}

func (b *Bed) prepare(context.Context) (err error) {
	if stores := b.Scenario.Fleet.Stores; !slices.ContainsFunc(stores, func(r string) bool { return r != stores[0] }) {
		return errors.New("no build is ready until stores of two regions have it: add a region to fleet.stores")
	}
	if b.lab, err = os.Executable(); err != nil {
		return err
	}
	if b.Fleetwave == "" {
		b.Fleetwave = filepath.Join(filepath.Dir(b.lab), "fleetwave")
	}
	if b.Fleetwave, err = filepath.Abs(b.Fleetwave); err == nil {
		_, err = os.Stat(b.Fleetwave)
	}
	if err != nil {
		return fmt.Errorf("%w: run `make build`, or name the binary with --fleetwave", err)
	}
	if b.driving() {
		b.Network = b.Multihost.Plan.Remote()
	} else if b.sharing() {
		b.Network = b.Multihost.Share
	} else if b.Network, err = OpenNetwork(b.Scenario, b.Sandbox, max(b.WarmUpSpeed, 1)); err != nil {
		return err
	} else if !b.Network.Shaped() {
		b.Log.Warn("links are not limited or delayed, so no time counts as a result", "because", b.Sandbox.UnshapedBecause)
	}
	logs := filepath.Join(b.Out, "logs")
	if err := errors.Join(os.MkdirAll(logs, 0o755), os.MkdirAll(string(b.outages()), 0o755)); err != nil {
		return err
	}
	if b.Recorder, err = history.Create(b.Out); err != nil {
		return err
	}
	b.Recorder.Record(history.Event{Begin: &history.Begin{
		Scenario: b.Scenario, Mode: "real", Shaped: b.Network.Shaped(), WallUnixMs: time.Now().UnixMilli(),
	}})
	return b.followProcessLog()
}

// OpenNetwork builds the best network that the sandbox allows.
func OpenNetwork(s *scenario.Scenario, box machine.Sandbox, speed float64) (network.Network, error) {
	if box.UnshapedBecause != "" {
		return network.Loopback()
	}
	n, err := network.Shaped(s, speed)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", machine.ErrNoNamespaces, err)
	}
	return n, nil
}

// Scratch returns a path in the folder that is removed after the run.
func (b *Bed) Scratch(parts ...string) string {
	return filepath.Join(append([]string{b.Sandbox.Scratch}, parts...)...)
}

func (b *Bed) startServers(ctx context.Context) error {
	specs := b.Scenario.Fleet.Nodes()
	b.Log.Info("making machines", "count", len(specs))
	if _, err := b.add(specs); err != nil {
		return err
	}
	create := []string{"fleet", "create", "--dir", b.Scratch("id")}
	for _, n := range b.Nodes(scenario.Controller) {
		create = append(create, "--controller", fmt.Sprintf("%s=%s=%s", n.Name, n.Region, n.Address))
	}
	_, _, err := b.Command(ctx, create...)
	if err != nil {
		return fmt.Errorf("fleetwave fleet create: %w", err)
	}
	if b.Admin, err = identity.Load(b.Scratch("id", identity.FirstAdmin)); err != nil {
		return err
	}
	b.API = b.Client("lab")
	if err := Each(b.Nodes(scenario.Controller),
		func(n *Node) error { return errors.Join(n.forwardLocalPort(), n.boot()) }); err != nil {
		return err
	}
	for _, n := range b.Nodes(scenario.Store, scenario.Relay, scenario.Builder, scenario.Host) {
		if b.tokens[n.tokenKey()] != "" {
			continue
		}
		request := fleet.TokenRequestFor(apiRoles[n.Role], n.Name, hostsPerToken)
		request.TtlMs = (24 * time.Hour).Milliseconds()
		err := Retry(ctx, bootTimeout, "the controllers to give a token", func() error {
			response, err := b.API.CreateToken(ctx, request)
			b.tokens[n.tokenKey()] = response.GetToken()
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := Each(b.Nodes(scenario.Store, scenario.Relay, scenario.Builder), (*Node).boot); err != nil {
		return err
	}
	return b.awaitServers(ctx)
}

// hostsPerToken is high, since a scenario may start any number of hosts late.
const hostsPerToken = 1 << 20

// tokenKey is the same for nodes that share a token.
func (n *Node) tokenKey() string {
	if fleet.NeedsOwnToken(apiRoles[n.Role]) {
		return n.Name
	}
	return string(n.Role)
}

func (b *Bed) awaitServers(ctx context.Context) error {
	return Retry(ctx, bootTimeout, "stores and relays to enrol", func() error {
		err := b.API.RefreshMemberList(ctx)
		got, want := len(b.Admin.MemberList().GetServers()), len(b.Nodes(scenario.Controller, scenario.Store, scenario.Relay))
		if err == nil && got < want {
			err = fmt.Errorf("the member list has %d of %d servers", got, want)
		}
		return err
	})
}

func (b *Bed) startHosts(ctx context.Context) error {
	hosts := b.Nodes(scenario.Host)
	b.Log.Info("enrolling hosts", "count", len(hosts))
	if err := Each(hosts, (*Node).boot); err != nil {
		return err
	}
	return b.awaitHosts(ctx)
}

func (b *Bed) awaitHosts(ctx context.Context) error {
	hosts := b.Nodes(scenario.Host)
	return Retry(ctx, bootTimeout, "hosts to report", func() error {
		_, leader, err := b.describeLeader(ctx)
		if err == nil && int(leader.PresentHostCount) < len(hosts) {
			err = fmt.Errorf("%d of %d are present", leader.PresentHostCount, len(hosts))
		}
		return err
	})
}

func (b *Bed) startServices(ctx context.Context) error {
	b.Log.Info("rolling out the first builds")
	var all []*Service
	for i := range b.Scenario.Services {
		s := newService(b, i)
		b.services[s.Name], all = s, append(all, s)
	}
	if err := b.connectRepositories(); err != nil {
		return err
	}
	for _, host := range b.Nodes(scenario.Host) {
		b.startProbes(host)
	}
	b.startWatchers()
	for _, s := range all {
		b.workers.Go(s.watchCanaryRuns)
	}
	return Each(all, func(s *Service) error { return s.start(ctx) })
}

// awaitIdle waits until the traffic caused by the first builds has stopped, but for ten seconds at most.
func (b *Bed) awaitIdle(ctx context.Context) error {
	const period, most = 250 * time.Millisecond, 10 * time.Second
	const idleBytesPerNode = 20_000
	for began := time.Now(); b.Network.Shaped() && time.Since(began) < most; {
		before, err1 := b.Network.Traffic()
		wait.Sleep(ctx, period)
		after, err2 := b.Network.Traffic()
		if err := errors.Join(err1, err2, ctx.Err()); err != nil {
			return err
		}
		b.WarmUpTraffic = after
		moved := after.Since(before).Into
		if !slices.ContainsFunc(b.Nodes(scenario.Host, scenario.Store),
			func(n *Node) bool { return moved[n.Name] > idleBytesPerNode }) {
			break
		}
	}
	return nil
}

// Join starts new, empty hosts in a region.
func (b *Bed) Join(region string, count int) ([]*Node, error) {
	r := b.Scenario.Fleet.Region(region)
	b.joining.Lock()
	defer b.joining.Unlock()
	var specs []scenario.Node
	for i := 0; len(specs) < count; i++ {
		if b.Node(r.Joiner(i).Name) == nil {
			specs = append(specs, r.Joiner(i))
		}
	}
	nodes, err := b.add(specs)
	if err != nil {
		return nil, err
	}
	return nodes, Each(nodes, func(n *Node) error {
		b.startProbes(n)
		return n.boot()
	})
}

// Nodes lists the nodes that have one of the roles, or all nodes if none is given. It omits decommissioned nodes.
func (b *Bed) Nodes(roles ...scenario.Role) []*Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.nodes), func(n *Node) bool {
		return n.decommissioned.Load() || roles != nil && !slices.Contains(roles, n.Role)
	})
}

// Node returns the node of that name, or nil.
func (b *Bed) Node(name string) *Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.nodes, func(n *Node) bool { return n.Name == name }); i >= 0 {
		return b.nodes[i]
	}
	return nil
}

// Service returns one of the scenario's services.
func (b *Bed) Service(name string) *Service { return b.services[name] }

// Mark records the start of a phase, and returns its time.
func (b *Bed) Mark(phase history.Phase) time.Duration {
	now := clock.Boot()
	b.Recorder.Record(history.Event{At: now, Phase: phase})
	return now
}

// Close ends every process, and the history.
func (b *Bed) Close() error {
	b.end()
	b.workers.Wait()
	Each(b.nodes, func(n *Node) error { n.close(); return nil })
	if b.Network != nil {
		b.Network.Close()
	}
	if b.Recorder == nil {
		return nil
	}
	return b.Recorder.Close()
}
