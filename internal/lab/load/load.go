// Package load is the load test behind `fleetwave-lab swell`. It runs the real control plane under a very large fleet, on
// one machine. Controllers, relays and stores are the product's own processes. Each host runs the agent's real control code,
// with its own enrolled key and TLS connection, thousands to a process. Only its disk and its programs are fakes. For a fleet
// that would not fit, stand-ins play whole relays with their hosts: see standin.go.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// The fleet's shape is that of the reference user.
const (
	regions       = 9
	hostsPerRack  = 40
	hostsPerRelay = 8000
	controllers   = 5
	stores        = 2

	// One service runs on every host, and each team's on that team's racks.
	mainService = "search"
	teams       = 49

	patience = 3 * time.Minute
	// settlesWithin is how long after a rollout hosts still report on it, and the leader sends statuses.
	settlesWithin = 8 * time.Second
)

// Config describes a run.
type Config struct {
	Hosts, Watchers int
	// Everywhere is how many services run on every host. There is always one.
	Everywhere int
	// Services is how many small ones there are besides, each on one rack and with commits of its own.
	Services int
	// StandIns has stand-ins play nearly all relays and hosts.
	StandIns bool
	// Profiles saves profiles of each phase among the logs.
	Profiles bool
	// Relays is zero for the usual number. Fewer give a small fleet's relays the load of a large one's.
	Relays          int
	RoundTrip, Bake time.Duration
	// Outage is how long the phase "leaderless" leaves the fleet without a leader.
	Outage time.Duration
	// Plain turns off the adjustments for sharing one machine: all processes get the same priority, and workers collect
	// garbage during phases.
	Plain bool
	// Traffic has the main service's hosts report their requests, and the leader observe them.
	Traffic bool
	// Phases are those of AllPhases to run once the fleet is up. None means all.
	Phases []string
	// Command, if any, is run after the phases, with the admin's credentials in FLEETWAVE_IDENTITY.
	Command []string
	// Fleetwave is the product's binary, Dir an empty folder for keys and data, and Logs a folder for logs.
	Fleetwave, Dir, Logs string
	Progress             io.Writer
}

// A Result is what a run found.
type Result struct {
	Hosts    int `json:"hosts"`
	Relays   int `json:"relays"`
	Services int `json:"services"`
	Watchers int `json:"watchers"`
	// StandIns counts the relays that were played besides, and ModelHosts those of the hosts that they played.
	StandIns   int      `json:"stand_ins"`
	ModelHosts int      `json:"model_hosts"`
	Phases     []*Phase `json:"phases"`
	// OK means that every answer was right and every target met.
	OK bool `json:"ok"`
	// Missed describes each target that was missed.
	Missed []string `json:"missed"`
}

// A Phase is the result of one experiment. If the fleet gives a wrong answer, Run returns an error and stops.
type Phase struct {
	Name    string   `json:"name"`
	Seconds float64  `json:"seconds"`
	Figures []Figure `json:"figures"`
	Load    Load     `json:"load"`
}

// A Figure is one measurement, and the target that it must stay under if it has one.
type Figure struct {
	What   string  `json:"what"`
	Value  float64 `json:"value"`
	Target float64 `json:"target,omitempty"`
}

func (f Figure) missed() bool { return f.Target > 0 && f.Value >= f.Target }

func (p *Phase) note(what string, value, target float64) {
	p.Figures = append(p.Figures, Figure{what, value, target})
}

// AllPhases names the experiments that Config.Phases can choose from, in the order in which they run.
var AllPhases = []string{"everywhere", "commits", "idle", "reboots", "leader", "relay", "reconnect", "missing", "frozen", "partition", "leaderless"}

// relayPhases are those that need every relay to be real.
var relayPhases = []string{"relay", "reconnect", "frozen", "partition"}

// lacks says what a phase would need in order to run, or is empty.
func (c Config) lacks(phase string) string {
	switch {
	case phase == "everywhere" && c.Everywhere < 2:
		return "--everywhere"
	case (phase == "commits" || phase == "add services") && c.Services == 0:
		return "--services"
	case phase == "command" && len(c.Command) == 0:
		return "a command"
	case slices.Contains(relayPhases, phase) && c.StandIns:
		return "a run without --stand-ins"
	}
	return ""
}

// noteIdleLeader holds the busiest controller to the targets for an idle leader.
func (p *Phase) noteIdleLeader() {
	p.note("cores that the leader uses", p.Load.Controller.MeanCores, 0.3)
	p.note("Mbit/s that it receives and sends", p.Load.ControllerMbit, 2)
	p.note("MB of memory in the largest controller", p.Load.Controller.PeakMB, 8000)
}

// Run builds the fleet, enrols it, ships every service, times a rollout, and then runs the chosen phases.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	for _, name := range cfg.Phases {
		if !slices.Contains(AllPhases, name) {
			return nil, fmt.Errorf("there is no phase %q: choose from %v", name, AllPhases)
		} else if needed := cfg.lacks(name); needed != "" {
			return nil, fmt.Errorf("the phase %s needs %s", name, needed)
		}
	}
	if cfg.Everywhere < 0 || cfg.Services < 0 {
		return nil, errors.New("a number of services cannot be negative")
	}
	cfg.Everywhere = max(1, cfg.Everywhere)
	if cfg.Hosts < 1 {
		return nil, fmt.Errorf("a fleet of %d hosts shows nothing", cfg.Hosts)
	}
	w := &cluster{Config: cfg, wan: wan{roundTrip: cfg.RoundTrip}}
	defer w.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &loadTest{cluster: w}
	if err := t.start(ctx); err != nil {
		return nil, err
	}

	result := &Result{Hosts: cfg.Hosts, Relays: len(w.relays), Services: cfg.Everywhere + w.teams() + cfg.Services, Watchers: cfg.Watchers}
	if cfg.StandIns {
		result.StandIns, result.ModelHosts = regions*w.relaysPerRegion(), cfg.Hosts-w.referenceHosts()
		fmt.Fprintf(cfg.Progress, "%d stand-ins play further relays, and %d of the hosts\n", result.StandIns, result.ModelHosts)
	}
	fmt.Fprintf(cfg.Progress, "%d hosts, %d relays, %d services, %d watchers, %v between regions\n",
		result.Hosts, result.Relays, result.Services, result.Watchers, cfg.RoundTrip)
	for _, phase := range []struct {
		name string
		run  func(context.Context, *Phase) error
	}{
		{"enrol", t.enrol}, {"ship all", t.shipAll}, {"add services", t.addServices}, {"rollout", t.timeRollout},
		{"everywhere", t.shipEverywhere}, {"commits", t.playCommits}, {"idle", t.idle}, {"reboots", t.reboot},
		{"leader", t.killLeader}, {"relay", t.killRelay}, {"reconnect", t.killAllRelays}, {"missing", t.missing},
		{"frozen", t.freezeRelay}, {"partition", t.partitionLeader}, {"leaderless", t.killMajority}, {"command", t.runCommand},
	} {
		leftOut := len(cfg.Phases) > 0 && slices.Contains(AllPhases, phase.name) && !slices.Contains(cfg.Phases, phase.name)
		if leftOut || cfg.lacks(phase.name) != "" {
			continue
		}
		var err error
		if !cfg.Plain {
			if err = w.callWorkers(ctx, "Collect", struct{}{}); err != nil {
				return result, err
			}
		}
		if phase.name == "idle" {
			wait.Sleep(ctx, settlesWithin)
		}
		p, began := &Phase{Name: phase.name}, time.Now()
		p.Load = w.measure(ctx, p.Name, &t.watchers, func() { err = phase.run(ctx, p) })
		p.Seconds = time.Since(began).Seconds()
		if p.Name == "idle" {
			p.noteIdleLeader()
		}
		p.print(cfg.Progress)
		result.Phases = append(result.Phases, p)
		if err != nil {
			return result, fmt.Errorf("%s: %w", p.Name, err)
		}
		for _, f := range p.Figures {
			if f.missed() {
				result.Missed = append(result.Missed, fmt.Sprintf("%s: %.4g, for under %g: %s", p.Name, f.Value, f.Target, strings.TrimSpace(f.What)))
			}
		}
	}
	result.OK = len(result.Missed) == 0
	return result, nil
}

func (t *loadTest) runCommand(ctx context.Context, _ *Phase) error {
	cmd := exec.CommandContext(ctx, t.Command[0], t.Command[1:]...)
	cmd.Env = append(os.Environ(), "FLEETWAVE_IDENTITY="+filepath.Join(t.Dir, "identity", identity.FirstAdmin))
	cmd.Stdout, cmd.Stderr = t.Progress, t.Progress
	return cmd.Run()
}

func (w *cluster) teams() int { return min(teams, (w.Hosts+hostsPerRack-1)/hostsPerRack) }

// most returns 99.5% of a number of hosts.
func most(hosts int) int { return hosts - fleet.MayBeMissing(hosts) }

func (p *Phase) print(out io.Writer) {
	fmt.Fprintf(out, "\n%s (%.1f s)\n", p.Name, p.Seconds)
	for _, f := range p.Figures {
		verdict := ""
		if f.missed() {
			verdict = fmt.Sprintf("  MISSED: the target is under %g", f.Target)
		}
		fmt.Fprintf(out, "  %9.4g  %s%s\n", f.Value, f.What, verdict)
	}
	l := p.Load
	fmt.Fprintf(out, "  busiest controller %v; busiest relay %v; all hosts %.1f cores; machine %.0f%% busy\n",
		l.Controller, l.Relay, l.HostCores, l.BusyPercent)
	fmt.Fprintf(out, "  controllers receive %.0f records/s (%.1f Mbit/s) and send %.0f (%.1f Mbit/s); status p99 %.0f ms of %d\n",
		l.RecordsIn, l.MbitIn, l.RecordsOut, l.MbitOut, l.StatusP99Ms, l.StatusRequests)
}

func (u Usage) String() string {
	return fmt.Sprintf("%.2f cores (peak %.1f), %.0f MB", u.MeanCores, u.PeakCores, u.PeakMB)
}
