// Package load is the load test behind `fleetwave-lab swell`. It runs the real control plane under a very large fleet, on
// one machine. Controllers, relays and stores are the product's own processes. Each host runs the agent's real control code,
// with its own enrolled key and TLS connection, thousands to a process. Only its disk and its programs are fakes.
package load

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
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
)

// Config describes a run.
type Config struct {
	Hosts, Watchers int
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
	// Fleetwave is the product's binary, Dir an empty folder for keys and data, and Logs a folder for logs.
	Fleetwave, Dir, Logs string
	Progress             io.Writer
}

// A Result is what a run found.
type Result struct {
	Hosts    int      `json:"hosts"`
	Relays   int      `json:"relays"`
	Services int      `json:"services"`
	Watchers int      `json:"watchers"`
	Phases   []*Phase `json:"phases"`
	// OK means that every answer was right and every target met.
	OK bool `json:"ok"`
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
var AllPhases = []string{"idle", "leader", "relay", "reconnect", "missing", "frozen", "partition", "leaderless"}

// Run builds the fleet, enrols it, ships every service, times a rollout, and then runs the chosen phases.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	for _, name := range cfg.Phases {
		if !slices.Contains(AllPhases, name) {
			return nil, fmt.Errorf("there is no phase %q: choose from %v", name, AllPhases)
		}
	}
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

	result := &Result{Hosts: cfg.Hosts, Relays: len(w.relays), Services: 1 + w.teams(), Watchers: cfg.Watchers}
	fmt.Fprintf(cfg.Progress, "%d hosts, %d relays, %d services, %d watchers, %v between regions\n",
		result.Hosts, result.Relays, result.Services, result.Watchers, cfg.RoundTrip)
	met := true
	for _, phase := range []struct {
		name string
		run  func(context.Context, *Phase) error
	}{
		{"enrol", t.enrol}, {"ship all", t.shipAll}, {"rollout", t.timeRollout}, {"idle", t.idle},
		{"leader", t.killLeader}, {"relay", t.killRelay}, {"reconnect", t.killAllRelays}, {"missing", t.missing},
		{"frozen", t.freezeRelay}, {"partition", t.partitionLeader}, {"leaderless", t.killMajority},
	} {
		if len(cfg.Phases) > 0 && slices.Contains(AllPhases, phase.name) && !slices.Contains(cfg.Phases, phase.name) {
			continue
		}
		var err error
		if !cfg.Plain {
			if err = w.callWorkers(ctx, "Collect", struct{}{}); err != nil {
				return result, err
			}
		}
		p, began := &Phase{Name: phase.name}, time.Now()
		p.Load = w.measure(ctx, &t.watchers, func() { err = phase.run(ctx, p) })
		p.Seconds = time.Since(began).Seconds()
		p.print(cfg.Progress)
		result.Phases = append(result.Phases, p)
		if err != nil {
			return result, fmt.Errorf("%s: %w", p.Name, err)
		}
		met = met && !slices.ContainsFunc(p.Figures, Figure.missed)
	}
	result.OK = met
	return result, nil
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
