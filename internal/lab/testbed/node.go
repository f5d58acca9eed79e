package testbed

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	restartDelay = time.Second
	// hostsPerCore is how many hosts share a core when their GOMAXPROCS is worked out. If hundreds of agents each started
	// threads for every core, they would use up the computer's 32,768 process IDs.
	hostsPerCore               = 18
	minHostCores, maxHostCores = 2, 4

	// A node's ports. Those of the services follow.
	mainPort, innerPort, firstServicePort = 0, 1, 2
)

var apiRoles = map[scenario.Role]api.Role{
	scenario.Controller: api.Role_ROLE_CONTROLLER,
	scenario.Store:      api.Role_ROLE_STORE,
	scenario.Relay:      api.Role_ROLE_RELAY,
	scenario.Builder:    api.Role_ROLE_BUILDER,
	scenario.Host:       api.Role_ROLE_HOST,
}

var commands = map[scenario.Role]string{
	scenario.Controller: "controller",
	scenario.Store:      "store",
	scenario.Relay:      "relay",
	scenario.Builder:    "builder",
	scenario.Host:       "agent",
}

// FaultSupport is what must be set up before a node starts for some faults to be possible. Each item slows the node, so only
// nodes that such a fault may hit get it.
type FaultSupport struct {
	// Disk is a file system of the node's own, for power_loss, slow_disk and disk_full.
	Disk bool
	// Clock is a wall clock that can be set.
	Clock bool
	// SnapshotAge is how far back the disk can be rewound. Each snapshot freezes the node for a moment.
	SnapshotAge time.Duration
	// Tamper puts a proxy on the node's port that can alter the bytes that it serves.
	Tamper bool
}

// A Node is one machine of the fleet.
type Node struct {
	scenario.Node
	network.Endpoint
	// Address is where the fleet finds it.
	Address netip.AddrPort
	// Disk faults affect DataDir only, and leave the credentials in IdentityDir intact.
	DataDir, IdentityDir string
	// Disk is nil if the node has no file system of its own. DiskErr then says why.
	Disk    *machine.Disk
	DiskErr error
	// ClockFile holds the offset of the node's wall clock. It is "" unless FaultSupport.Clock is set.
	ClockFile string
	// Local calls a controller from that controller's own machine. The lab uses it to observe, never to give orders.
	Local *client.Client

	bed         *Bed
	binary      string
	log         *os.File
	support     FaultSupport
	tamperProxy *tamperProxy
	localAPI    *api.Node // where Near connects

	// decommissioned hides the node from Bed.Nodes. stopping is set while the lab waits for the main process to exit after
	// SIGTERM.
	decommissioned, stopping atomic.Bool

	mu      sync.Mutex
	machine *machine.Machine
	// downs and pauses count the active faults that keep each scope of processes killed or frozen.
	downs, pauses map[machine.Scope]int
	snapshots     []snapshot
}

// add creates the nodes without starting them. It attaches them in order, so that a node has the same address in every run.
func (b *Bed) add(specs []scenario.Node) ([]*Node, error) {
	var nodes []*Node
	for _, spec := range specs {
		n, err := b.attach(spec)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, n)
	}
	err := Each(nodes, (*Node).setUp)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.nodes = append(b.nodes, nodes...)
	return nodes, err
}

func (b *Bed) attach(spec scenario.Node) (*Node, error) {
	endpoint, err := b.Network.Attach(spec)
	return &Node{
		Node: spec, Endpoint: endpoint, Address: netip.AddrPortFrom(endpoint.IP, b.Network.Port(mainPort)),
		DataDir: b.dataDir(spec), IdentityDir: b.Scratch("id", spec.Name), binary: b.Fleetwave,
		bed: b, downs: map[machine.Scope]int{}, pauses: map[machine.Scope]int{},
	}, err
}

func (b *Bed) dataDir(spec scenario.Node) string {
	if spec.Role == scenario.Host && b.HostData != "" {
		return filepath.Join(b.HostData, spec.Name, "data")
	}
	return b.Scratch(spec.Name, "data")
}

func (n *Node) setUp() (err error) {
	b := n.bed
	if b.FaultSupport != nil {
		n.support = b.FaultSupport(n.Node)
	}
	switch {
	case !n.support.Disk:
		n.DiskErr = errors.New("it was not given a disk of its own")
	case !b.Network.Shaped():
		n.DiskErr = fmt.Errorf("it has no disk of its own, because %s", b.Sandbox.UnshapedBecause)
	default:
		n.Disk, n.DiskErr = machine.NewDisk(filepath.Dir(n.DataDir), b.diskBytes())
	}
	if n.support.Tamper && b.Network.Shaped() {
		if n.tamperProxy, err = newTamperProxy(n); err != nil {
			return err
		}
	}
	if b.Upgrade != "" {
		n.binary = b.Scratch(n.Name + ".fleetwave")
		if err := n.Install(b.Fleetwave); err != nil {
			return err
		}
	}
	if n.support.Clock {
		n.ClockFile = b.Scratch(n.Name + ".clock")
	}
	if n.log, err = os.Create(filepath.Join(b.Out, "logs", n.Name+".log")); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(n.DataDir, 0o755), n.ClearMemory())
}

func (n *Node) memoryDir() string { return filepath.Join(n.bed.Sandbox.MemoryDir(), n.Name) }

// ClearMemory drops the files that a host or a controller has in memory, as a reboot does. Pass it to Kill in the after function.
func (n *Node) ClearMemory() error {
	if n.Role != scenario.Controller && n.Role != scenario.Host {
		return nil
	}
	return errors.Join(machine.RemoveAll(n.memoryDir()), os.MkdirAll(n.memoryDir(), 0o755))
}

// diskBytes is the size of a node's disk: enough for every build that a run may keep. The image is sparse.
func (b *Bed) diskBytes() int64 {
	const base, buildsKept = 8 << 30, 100
	size := int64(base)
	for _, s := range b.Scenario.Services {
		size += buildsKept * s.SizeBytes()
	}
	return size
}

func (n *Node) command() (args, env []string) {
	b := n.bed
	args = []string{n.binary, commands[n.Role], "--identity", n.IdentityDir, "--data", n.DataDir}
	if n.Role == scenario.Builder {
		args = append(args, "--trust-committers")
	} else {
		args = append(args, "--listen", n.listenAddress().String())
	}
	if n.Role != scenario.Controller {
		args = append(args, "--name", n.Name, "--region", n.Region, "--advertise", n.Address.String())
		env = append(env, "FLEETWAVE_TOKEN="+b.tokens[n.tokenKey()])
	}
	if n.Role == scenario.Controller {
		env = append(env, "RUNTIME_DIRECTORY="+n.memoryDir())
	}
	if n.Role == scenario.Host {
		args = append(args, "--rack", n.RackName(), "--bind", n.Loopback.String(), "--trust-programs")
		for key, value := range b.Scenario.Fleet.Labels(n.Node) {
			args = append(args, "--label", key+"="+value)
		}
		memory := "auto"
		if bytes := b.Scenario.Fleet.HostMemoryBytes(); bytes > 0 {
			memory = fmt.Sprint(bytes)
		}
		args = append(args, "--build-memory-dir", n.memoryDir(), "--build-memory", memory)
		share := max(minHostCores, hostsPerCore*runtime.NumCPU()/len(b.Nodes(scenario.Host)))
		env = append(env, fmt.Sprintf("GOMAXPROCS=%d", min(share, maxHostCores, runtime.NumCPU())))
	}
	if b.sharing() {
		env = append(env, "PATH="+b.Scratch("bin")+":"+os.Getenv("PATH"))
	}
	if n.ClockFile != "" {
		env = append(env, clock.OffsetFileEnv+"="+n.ClockFile)
	}
	return args, env
}

func (n *Node) boot() (err error) {
	args, env := n.command()
	n.bed.Recorder.Record(history.Event{Node: &n.Node})
	return n.change(func() error {
		n.machine, err = machine.Boot(machine.Config{
			Command: args, Env: env, Log: n.log, Within: n.Do, Exited: n.exited, Unwatched: n.bed.sharing(),
		})
		if err == nil && n.support.SnapshotAge > 0 {
			n.bed.workers.Go(func() { n.takeSnapshots(n.support.SnapshotAge) })
		}
		return err
	})
}

func (n *Node) exited(status string) {
	if n.stopping.Load() {
		n.note("stopped: " + status)
		n.change(func() error { return nil })
		return
	}
	n.bed.Recorder.Record(history.Event{Exit: &history.Exit{Node: n.Name, Status: status}})
	n.bed.Log.Warn("a node ended by itself, and will be started again", "node", n.Name, "status", status, "log", n.log.Name())
	n.bed.abandon(fmt.Errorf("%s ended (%s): see %s", n.Name, status, n.log.Name()))
	n.change(func() error { n.downs[machine.Main]++; return nil })
	if wait.Sleep(n.bed.life, restartDelay) {
		n.change(func() error { n.downs[machine.Main]--; return nil })
	}
}

// change calls alter, which updates the counts of faults, and then starts, freezes or thaws the node's processes to match
// them.
func (n *Node) change(alter func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	err := alter()
	if err == nil && n.machine != nil {
		if n.pauses[machine.Everything] > 0 {
			n.machine.Freeze(machine.Everything)
			return nil
		}
		if n.downs[machine.Everything]+n.downs[machine.Main] == 0 {
			err = n.machine.Start()
		}
		if n.pauses[machine.Main] > 0 {
			n.machine.Freeze(machine.Main)
		}
		n.machine.Thaw(n.pauses[machine.Main] > 0)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

// Pause freezes the node, or only its main process, until resume is called.
func (n *Node) Pause(scope machine.Scope) (resume func() error, err error) {
	resume = func() error { return n.change(func() error { n.pauses[scope]--; return nil }) }
	return resume, n.change(func() error { n.pauses[scope]++; return nil })
}

// Kill ends the node's processes, or only its main one, until restart is called. Either function may be nil: before is
// called when they are frozen, and after when they are gone.
func (n *Node) Kill(scope machine.Scope, before, after func() error) (restart func() error, err error) {
	restart = func() error { return n.change(func() error { n.downs[scope]--; return nil }) }
	return restart, n.change(func() (err error) {
		n.downs[scope]++
		n.machine.Freeze(scope)
		n.note("killed")
		if before != nil {
			err = before()
		}
		if err = errors.Join(err, n.machine.Kill(scope)); err == nil && after != nil {
			err = after()
		}
		return err
	})
}

// PauseSupervisors freezes the host's supervisors until resume is called, and returns how many it found.
func (n *Node) PauseSupervisors() (count int, resume func() error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	count, release := n.machine.HoldSupervisors()
	return count, func() error { return n.change(func() error { release(); return nil }) }
}

// WatchSupervisors is that of the host's machine.
func (n *Node) WatchSupervisors() (stop func() time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machine.WatchSupervisors()
}

// KillSupervisors kills the host's supervisors, and returns how many it found. Starting others is the agent's job.
func (n *Node) KillSupervisors() (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machine.KillSupervisors()
}

// KillPrograms kills the programs that the host is running, and returns how many processes it found.
func (n *Node) KillPrograms() (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.machine.KillCommand(n.bed.lab, serveCommand)
}

// Frozen calls f while nothing on the node runs, and no fault starts or ends there.
func (n *Node) Frozen(f func() error) error {
	var err error
	return errors.Join(n.change(func() error {
		n.machine.Freeze(machine.Everything)
		err = f()
		return nil
	}), err)
}

// Locked calls f while no fault starts or ends on the node.
func (n *Node) Locked(f func(*machine.Machine) error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return f(n.machine)
}

// Running reports whether the main process is neither killed nor paused.
func (n *Node) Running() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.downs[machine.Everything]+n.downs[machine.Main]+n.pauses[machine.Everything]+n.pauses[machine.Main] == 0
}

// Usage is what the node has used so far.
func (n *Node) Usage() machine.Usage {
	n.mu.Lock()
	m := n.machine
	n.mu.Unlock()
	if m == nil {
		return machine.Usage{}
	}
	return m.Usage()
}

func (n *Node) note(what string) {
	fmt.Fprintf(n.log, "--- %s lab: %s\n", time.Now().Format("15:04:05.000"), what)
}

func (n *Node) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.machine != nil {
		n.machine.Close()
		n.machine = nil
	}
	if n.Disk != nil {
		n.Disk.Close()
	}
	n.log.Close()
	if n.bed.Multihost == nil {
		machine.RemoveAll(n.DataDir)
		machine.RemoveAll(n.memoryDir())
	}
}
