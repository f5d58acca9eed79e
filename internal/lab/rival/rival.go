// Package rival moves a scenario's payload over the same network with plain HTTP or with libtorrent, as a baseline for
// Fleetwave. The set-up favours the rival: it uses no TLS, its origin has the payload and its hashes before the clock
// starts, every host starts at the same instant, and nothing is synced to disk or run.
package rival

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/network"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	readyTimeout = 5 * time.Minute
	finishPoll   = 50 * time.Millisecond
)

// A Config says what to compare with.
type Config struct {
	Scenario *scenario.Scenario
	Sandbox  machine.Sandbox
	Out      string
	Log      *slog.Logger
	// System is "http" or "libtorrent".
	System string
	// Origins is how many stores have the payload at the start. With one, the job is the same as Fleetwave's.
	Origins int
	Timeout time.Duration
	Torrent Tuning
}

// A job is the configuration of one worker process. A worker appends a line to the file Ready when it is ready, starts on
// SIGUSR1, and appends the boot clock to the file Done once it holds the verified payload.
type job struct {
	Listen  netip.AddrPort   `json:"listen"`
	Origin  bool             `json:"origin"`
	Dir     string           `json:"dir"`
	Peers   []netip.AddrPort `json:"peers"`
	Ready   string           `json:"ready"`
	Done    string           `json:"done"`
	Torrent string           `json:"torrent,omitempty"`
	SHA256  string           `json:"sha256,omitempty"`
	// Settings are libtorrent's.
	Settings map[string]int `json:"settings,omitempty"`
}

type worker struct {
	scenario.Node
	network.Endpoint
	job
	machine *machine.Machine
}

// A system fills in the workers' jobs, and returns the command that takes one as its last argument.
type system func(c Config, payload string, origins, others []*worker) (command []string, err error)

var systems = map[string]system{"http": prepareHTTP, "libtorrent": prepareTorrent}

// Run moves the payload of the scenario's first ship, and measures that as `run` would.
func Run(ctx context.Context, c Config) (*result.Result, error) {
	s := c.Scenario
	first := slices.IndexFunc(s.Steps, func(step scenario.Step) bool { return step.Ship != nil })
	switch {
	case systems[c.System] == nil:
		return nil, fmt.Errorf("there is no rival %q: choose http or libtorrent", c.System)
	case first < 0:
		return nil, errors.New("the scenario has no ship step to compare")
	case c.Origins < 1 || c.Origins > len(s.Fleet.Stores):
		return nil, fmt.Errorf("origins must be between 1 and the scenario's %d stores", len(s.Fleet.Stores))
	}
	net, err := testbed.OpenNetwork(s, c.Sandbox, 1)
	if err != nil {
		return nil, err
	}
	defer net.Close()
	t := &comparison{Config: c, net: net, service: s.Service(s.Steps[first].Ship.Service)}
	defer t.close()
	if err := t.setUp(ctx, s.Steps[first].Ship.Content); err != nil {
		return nil, err
	}
	return t.measure(ctx)
}

type comparison struct {
	Config
	net       network.Network
	service   *scenario.Service
	sizeBytes int64
	workers   []*worker // origins first
}

func (t *comparison) scratch(name string) string { return filepath.Join(t.Sandbox.Scratch, name) }

func (t *comparison) setUp(ctx context.Context, content scenario.Content) (err error) {
	recipe := program.Recipe{Payload: program.NewPayload(t.service.SizeBytes(), t.Scenario.Seed).Next(content)}
	if t.sizeBytes, err = recipe.Make(t.scratch("origin"), t.scratch("cache")); err != nil {
		return err
	}
	for _, n := range t.Scenario.Fleet.Nodes() {
		if n.Role != scenario.Store && !t.service.Includes(n) {
			continue
		}
		w := &worker{Node: n, job: job{Dir: t.scratch(n.Name), Ready: t.scratch("ready"), Done: t.scratch("done")}}
		if w.Endpoint, err = t.net.Attach(n); err != nil {
			return err
		}
		w.Listen, w.Origin = netip.AddrPortFrom(w.IP, t.net.Port(0)), len(t.workers) < t.Origins
		if w.Origin {
			w.Dir = t.scratch("origin")
		}
		if n.Role == scenario.Store {
			w.Done = os.DevNull
		}
		t.workers = append(t.workers, w)
	}
	payload := filepath.Join(t.scratch("origin"), program.PayloadFile)
	command, err := systems[t.System](t.Config, payload, t.workers[:t.Origins], t.workers[t.Origins:])
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(t.Out, "workers.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	t.Log.Info("starting workers", "count", len(t.workers))
	ctx, failed := context.WithCancel(ctx)
	defer failed()
	err = testbed.Each(t.workers, func(w *worker) (err error) {
		text, _ := json.Marshal(w.job)
		if err := os.MkdirAll(w.Dir, 0o755); err != nil {
			return err
		}
		w.machine, err = machine.Boot(machine.Config{
			Command: append(slices.Clip(command), string(text)), Env: []string{"GOMAXPROCS=4"},
			Log: log, Within: w.Do, Exited: func(string) { failed() },
		})
		if err != nil {
			return err
		}
		return w.machine.Start()
	})
	if err != nil {
		return err
	}
	return testbed.Retry(ctx, readyTimeout, "the workers", func() error {
		if ready := len(t.times("ready")); ready < len(t.workers) {
			return fmt.Errorf("%d of %d are ready: see %s", ready, len(t.workers), log.Name())
		}
		return nil
	})
}

// times reads the boot clocks that workers have appended to a file.
func (t *comparison) times(name string) (times []time.Duration) {
	text, _ := os.ReadFile(t.scratch(name))
	for word := range strings.FieldsSeq(string(text)) {
		ns, _ := strconv.ParseInt(word, 10, 64)
		times = append(times, time.Duration(ns))
	}
	slices.Sort(times)
	return times
}

func (t *comparison) usage() (total machine.Usage) {
	for _, w := range t.workers {
		u := w.machine.Usage()
		if total.CPU += u.CPU; w.Role == scenario.Host {
			total.PeakRSSBytes = max(total.PeakRSSBytes, u.PeakRSSBytes)
		}
	}
	return total
}

func (t *comparison) measure(ctx context.Context) (*result.Result, error) {
	hosts := t.Scenario.HostsOf(t.service.Name)
	r := &result.Result{
		Scenario: t.Scenario.Name, Mode: "real", System: t.System, Shaped: t.net.Shaped(), Hosts: len(hosts),
		Notes: []string{fmt.Sprintf("transfer only, from %d origin(s), with no TLS and no faults", t.Origins)},
	}
	usedBefore := t.usage()
	before, _ := t.net.Traffic()
	t.Log.Info("the clock has started")
	busy, began := machine.MeterCores(), clock.Boot()
	for _, w := range t.workers {
		for _, pid := range w.machine.PIDs(machine.Main) {
			syscall.Kill(pid, syscall.SIGUSR1)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	for len(t.times("done")) < len(hosts) && wait.Sleep(ctx, finishPoll) {
	}
	after, _ := t.net.Traffic()
	r.CPUBusyPercent = result.Of(busy())
	used, finished := t.usage(), t.times("done")
	for i := range finished {
		finished[i] -= began
	}

	transfer := &result.Transfer{SizeBytes: t.sizeBytes}
	transfer.SetFinished(finished, len(hosts))
	transfer.SetCPU(used.CPU-usedBefore.CPU, len(finished))
	if t.net.Shaped() {
		transfer.SetTraffic(after.Since(before), &t.Scenario.Fleet, hosts)
	}
	if len(finished) == len(hosts) {
		transfer.AllStaged = result.Seconds(finished[len(finished)-1])
	} else {
		r.Violations = []string{
			fmt.Sprintf("only %d of %d hosts finished: raise --timeout, or lower --size-mb", len(finished), len(hosts)),
		}
	}
	r.AgentPeakRSSMB = *result.Of(float64(used.PeakRSSBytes) / 1e6)
	r.Steps = []*result.Step{{
		Kind: "ship", Service: t.service.Name, Transfer: transfer,
		Floor: result.Of(float64(t.Scenario.ShipFloor(t.service.Name, t.sizeBytes))),
	}}
	return r, nil
}

func (t *comparison) close() {
	testbed.Each(t.workers, func(w *worker) error {
		if w.machine != nil {
			w.machine.Close()
		}
		return nil
	})
}
