// Package dev runs a whole fleet on one machine, for trying Fleetwave and for testing it: three regions, every node a
// process of its own on a loopback address of its own, and no need for root. It starts them with the commands that an
// operator would use.
package dev

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/analysis"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

const (
	// MaxHostsPerRegion keeps a fleet within 256 addresses.
	MaxHostsPerRegion = 80

	hostsPerRack = 4
	maxFleets    = 256
	firstPort    = 7400
	// metricsOffset is how far above a node's own port it serves its metrics.
	metricsOffset = 2000

	startTimeout = 2 * time.Minute
	stopTimeout  = 5 * time.Second
	pollEvery    = 50 * time.Millisecond
)

var defaultRegions = []string{"us-east", "eu-west", "ap-south"}

// Config says where a fleet lives, and how large it is.
type Config struct {
	// Dir must be empty, or not exist.
	Dir string
	// Program is the path of fleetwave.
	Program        string
	HostsPerRegion int
	// Regions replaces the usual three. There must be at least three, and 250 nodes at most.
	Regions []string
	// Builders is how many regions have a builder. Zero means one.
	Builders int
	// Address, if set, is the first of the fleet's block of loopback addresses. A fleet waits until no other is using them.
	Address string
	// Env is added to the environment of every node.
	Env []string
	Log *slog.Logger
}

// A Fleet is the processes of one local fleet.
type Fleet struct {
	Config
	Nodes []*api.Node

	claim     net.Listener // reserves this fleet's block of loopback addresses
	processes map[string]*process
	stopping  context.Context
	stop      context.CancelFunc
}

type process struct {
	*os.Process
	exited chan struct{}
}

// Start returns once every node has joined and every host is reporting to the leader.
func Start(ctx context.Context, cfg Config) (*Fleet, error) {
	if entries, _ := os.ReadDir(cfg.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: remove it, or choose another folder", cfg.Dir)
	}
	f, err := Reopen(ctx, cfg)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := f.start(ctx); err != nil {
		return nil, errors.Join(err, f.Stop())
	}
	return f, nil
}

// Reopen returns a fleet none of whose nodes is running. If its folder is that of an earlier fleet with the same Config and
// Address, Restart starts them.
func Reopen(ctx context.Context, cfg Config) (_ *Fleet, err error) {
	if cfg.HostsPerRegion < 1 || cfg.HostsPerRegion > MaxHostsPerRegion {
		return nil, fmt.Errorf("a region can have 1 to %d hosts", MaxHostsPerRegion)
	}
	f := &Fleet{Config: cfg, processes: map[string]*process{}}
	if f.Dir, err = filepath.Abs(f.Dir); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(f.LogDir(), 0o755); err != nil {
		return nil, err
	}
	if f.Address == "" {
		f.claim, err = claimAddresses(0)
	} else {
		f.claim, err = awaitAddress(ctx, f.Address)
	}
	if err != nil {
		return nil, err
	}
	f.stopping, f.stop = context.WithCancel(context.Background())
	if f.Regions == nil {
		f.Regions = defaultRegions
	}
	f.Nodes = layOut(f.claim.Addr().(*net.TCPAddr), f.Regions, cfg.HostsPerRegion, max(1, cfg.Builders))
	return f, nil
}

func awaitAddress(ctx context.Context, address string) (net.Listener, error) {
	for {
		claim, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || !wait.Sleep(ctx, pollEvery) {
			return claim, err
		}
	}
}

// claimAddresses finds a block of loopback addresses that nothing on this machine uses, from a given block on, and holds its first.
func claimAddresses(from int) (net.Listener, error) {
	var err error
	for n := from; n < maxFleets; n++ {
		var claim net.Listener
		if claim, err = net.Listen("tcp", fmt.Sprintf("127.74.%d.1:%d", n, firstPort+n)); err != nil {
			continue
		}
		if !hasListenersBeside(claim.Addr().(*net.TCPAddr).IP.To4()) {
			return claim, nil
		}
		claim.Close()
		err = syscall.EADDRINUSE
	}
	return nil, fmt.Errorf("finding free loopback addresses: %w", err)
}

// hasListenersBeside reports whether anything listens at another address of the same block. The programs of a fleet that has been
// killed go on doing that, and would keep their ports from those of the next.
func hasListenersBeside(first net.IP) bool {
	const listening = "0A"
	table, _ := os.ReadFile("/proc/net/tcp")
	for line := range strings.Lines(string(table)) {
		var address uint32
		if fields := strings.Fields(line); len(fields) > 3 && fields[3] == listening {
			_, _ = fmt.Sscanf(fields[1], "%x:", &address)
		}
		if ip := binary.NativeEndian.AppendUint32(nil, address); bytes.Equal(ip[:3], first[:3]) && ip[3] != first[3] {
			return true
		}
	}
	return false
}

func layOut(claimed *net.TCPAddr, regions []string, hostsPerRegion, builders int) (nodes []*api.Node) {
	add := func(role api.Role, name, region, rack string) {
		address := net.TCPAddr{IP: slices.Clone(claimed.IP.To4()), Port: claimed.Port}
		address.IP[3] += byte(1 + len(nodes))
		nodes = append(nodes, &api.Node{Role: role, Name: name, Region: region, Rack: rack, Address: address.String()})
	}
	addServers := func(role api.Role, regions []string) {
		for _, region := range regions {
			add(role, fleet.RoleName(role)+"-"+region, region, "")
		}
	}
	addServers(api.Role_ROLE_CONTROLLER, regions[:3])
	addServers(api.Role_ROLE_RELAY, regions)
	addServers(api.Role_ROLE_STORE, regions[:2])
	addServers(api.Role_ROLE_BUILDER, regions[:builders])
	for _, region := range regions {
		for i := range hostsPerRegion {
			add(api.Role_ROLE_HOST, fmt.Sprintf("%s-%d", region, i+1), region, fmt.Sprintf("rack-%d", 1+i/hostsPerRack))
		}
	}
	return nodes
}

// Admin is the folder with the admin's credentials.
func (f *Fleet) Admin() string { return f.IdentityDir(identity.FirstAdmin) }

// IdentityDir is the folder with a node's credentials.
func (f *Fleet) IdentityDir(name string) string { return filepath.Join(f.Dir, "identities", name) }

// LogDir has a file for each node.
func (f *Fleet) LogDir() string { return filepath.Join(f.Dir, "logs") }

func (f *Fleet) logFile(name string) string { return filepath.Join(f.LogDir(), name+".log") }
func (f *Fleet) dataDir(name string) string { return filepath.Join(f.Dir, "data", name) }

// Of returns the nodes of one role.
func (f *Fleet) Of(role api.Role) []*api.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(n *api.Node) bool { return n.Role != role })
}

// Signal sends a signal to one node's process.
func (f *Fleet) Signal(name string, signal os.Signal) error {
	if p := f.processes[name]; p != nil {
		return p.Signal(signal)
	}
	return fmt.Errorf("there is no node %s", name)
}

// ProcessID returns the id of a node's process.
func (f *Fleet) ProcessID(name string) int { return f.processes[name].Pid }

// MetricsAddress is where a node serves /metrics and /healthz.
func (f *Fleet) MetricsAddress(n *api.Node) string {
	address := netip.MustParseAddrPort(n.Address)
	return netip.AddrPortFrom(address.Addr(), address.Port()+metricsOffset).String()
}

// Halt stops one node as an init system would, and returns once it has gone. An agent's programs keep running.
func (f *Fleet) Halt(n *api.Node) {
	if p := f.processes[n.Name]; p != nil {
		p.Signal(syscall.SIGTERM)
		p.Signal(syscall.SIGCONT)
		defer time.AfterFunc(stopTimeout, func() { p.Kill() }).Stop()
		<-p.exited
	}
}

// Restart halts a node if it runs, and starts it again from the file that is now at Program.
func (f *Fleet) Restart(n *api.Node) error {
	f.Halt(n)
	return f.spawn(n, "")
}

func (f *Fleet) start(ctx context.Context) error {
	if err := identity.CreateFleet(f.IdentityDir(""), f.Of(api.Role_ROLE_CONTROLLER)); err != nil {
		return err
	}
	admin, err := identity.Load(f.Admin())
	if err != nil {
		return err
	}
	c := client.New(admin)
	c.Patience = startTimeout
	defer c.Close()

	tokens := map[api.Role]string{api.Role_ROLE_CONTROLLER: ""}
	for _, n := range f.Nodes {
		if _, ok := tokens[n.Role]; !ok || fleet.NeedsOwnToken(n.Role) {
			request := fleet.TokenRequestFor(n.Role, n.Name, len(f.Nodes))
			request.TtlMs = startTimeout.Milliseconds()
			created, err := c.CreateToken(ctx, request)
			if err != nil {
				return fmt.Errorf("the controllers did not come up: %w", err)
			}
			tokens[n.Role] = created.Token
		}
		if err := f.spawn(n, tokens[n.Role]); err != nil {
			return err
		}
	}
	if err := f.awaitAllJoined(ctx, admin); err != nil {
		return err
	}
	return c.RefreshMemberList(ctx)
}

func (f *Fleet) spawn(n *api.Node, token string) error {
	args := []string{fleet.RoleName(n.Role), "--identity", f.IdentityDir(n.Name), "--data",
		f.dataDir(n.Name), "--listen", n.Address, "--metrics-listen", f.MetricsAddress(n)}
	if n.Role != api.Role_ROLE_CONTROLLER {
		args = append(args, "--name", n.Name, "--region", n.Region, "--advertise", n.Address)
	}
	if n.Role == api.Role_ROLE_CONTROLLER && analysis.CheckNamespaces() != nil {
		args = append(args, "--trust-comparisons")
	}
	if n.Role == api.Role_ROLE_BUILDER {
		args = append(args, "--trust-committers")
	}
	if n.Role == api.Role_ROLE_HOST {
		ip, _, _ := net.SplitHostPort(n.Address)
		args = append(args, "--rack", n.Rack, "--bind", ip, "--trust-programs")
		args[0] = "agent"
	}
	log, err := os.OpenFile(f.logFile(n.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(f.Program, args...)
	cmd.Env = slices.Concat(os.Environ(), f.Env, []string{"FLEETWAVE_TOKEN=" + token})
	cmd.Stdout, cmd.Stderr = log, log
	// Ctrl-C reaches this process only, which then stops the nodes in order. Linux may share the processors out by session, and
	// each supervisor has one, so nodes that shared a session would starve.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	p := &process{cmd.Process, make(chan struct{})}
	f.processes[n.Name] = p
	go func() {
		defer close(p.exited)
		cmd.Wait()
		if f.stopping.Err() == nil {
			f.Log.Warn("a node has stopped", "name", n.Name, "how", cmd.ProcessState, "log", log.Name())
		}
	}()
	return nil
}

func (f *Fleet) awaitAllJoined(ctx context.Context, admin *identity.Identity) error {
	hosts, servers := len(f.Of(api.Role_ROLE_HOST)), len(f.Of(api.Role_ROLE_RELAY))+len(f.Of(api.Role_ROLE_STORE))
	var controllers []*client.Client
	for _, n := range f.Of(api.Role_ROLE_CONTROLLER) {
		c := client.Pinned(admin, n)
		defer c.Close()
		controllers = append(controllers, c)
	}
	for ctx.Err() == nil {
		for _, c := range controllers {
			d, _ := c.Describe(ctx, &api.DescribeRequest{})
			if d.GetIsLeader() && int(d.PresentHostCount) == hosts && len(d.Linked) == servers {
				return nil
			}
		}
		for name, p := range f.processes {
			if wait.Ready(p.exited) {
				return fmt.Errorf("%s did not start: see %s", name, f.logFile(name))
			}
		}
		time.Sleep(pollEvery)
	}
	return fmt.Errorf("waiting for every node to join: %w", ctx.Err())
}

// Stop ends every process: the nodes, and then the supervisors and programs, which are built to outlive their agents.
func (f *Fleet) Stop() error {
	f.stop()
	defer f.claim.Close()
	errs := make([]error, len(f.Nodes))
	var stopped sync.WaitGroup
	for i, n := range f.Nodes {
		stopped.Go(func() {
			f.Halt(n)
			if n.Role == api.Role_ROLE_HOST {
				errs[i] = agent.StopPrograms(f.dataDir(n.Name))
			}
		})
	}
	stopped.Wait()
	return errors.Join(errs...)
}
