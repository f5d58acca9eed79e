// Package upgrade is `fleetwave-lab upgrade`. It rolls out sound and faulty agents to a fleet of real processes while clients use its
// programs, and checks from outside that no client notices, and that a faulty agent gets no further than the first wave.
package upgrade

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/play"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// Steps are what a run can do. Those of faultyAgents expect a rollback. Of the others, all but rollback upgrade to the sound agent:
// power-cut cuts some hosts' power during its trial, and outage freezes the controllers once it has proved itself there.
var Steps = []string{"crash", "hang", "no-connection", "no-programs", "no-checks", "sound", "power-cut", "outage", "rollback"}

const (
	patience = 4 * time.Minute
	// outageLasts is longer than an agent has to prove itself.
	outageLasts = 40 * time.Second
)

// Options say what to do.
type Options struct {
	Steps []string
	Waves []float64
	Bake  time.Duration
	// Source is the repository. Sound, if set, is the binary to upgrade to in place of one that is built there.
	Source, Sound string
}

type run struct {
	*play.Experiment
	Options
	binaries map[string]string // by step; "" has the sound one
	// version is what every host should be running between the steps, and installed is what it began with.
	version, installed string
	// began and ended bound the steps. In between, no client may notice anything except on the hosts that lost power.
	began, ended time.Duration
	lostPower    []string
	// misjudged are the hosts on which a faulty supervisor has called a program unhealthy. That is replaced, and no request may fail for it.
	misjudged []string
	// observer's calls stay out of the history, since the checker knows only the scenario's services.
	observer *client.Client
}

// Run starts the scenario's fleet and services, and does the steps in place of the scenario's own.
func Run(ctx context.Context, c testbed.Config, o Options) (*result.Result, error) {
	r := &run{Options: o, binaries: map[string]string{}}
	if err := r.buildAll(ctx, &c); err != nil {
		return nil, err
	}
	c.FaultSupport = func(n scenario.Node) testbed.FaultSupport {
		return testbed.FaultSupport{Disk: slices.Contains(o.Steps, "power-cut") && isVictim(c.Scenario, n)}
	}
	return play.Conduct(ctx, c, func(e *play.Experiment) {
		r.Experiment, r.observer = e, client.New(e.Admin)
		defer r.observer.Close()
		if err := r.act(ctx); err != nil {
			r.Violation("%v", err)
		}
	}, r.checkClients)
}

// isVictim picks the hosts whose power may be cut: the first rack.
func isVictim(s *scenario.Scenario, n scenario.Node) bool {
	return n.Role == scenario.Host && n.Region == s.Fleet.Regions[0].Name && n.Rack == 0
}

func (r *run) buildAll(ctx context.Context, c *testbed.Config) error {
	agents := map[string]agent{}
	if c.Fleetwave == "" {
		agents["installed"] = agent{version: installedVersion}
	}
	if r.Sound == "" {
		agents[""] = agent{version: soundVersion}
	}
	for _, step := range r.Steps {
		if a, faulty := faultyAgents[step]; faulty {
			agents[step] = a
		} else if !slices.Contains(Steps, step) {
			return fmt.Errorf("there is no step %q: choose from %s", step, strings.Join(Steps, ", "))
		}
	}
	c.Log.Info("building agents", "count", len(agents))
	for name, a := range agents {
		binary, err := a.build(ctx, r.Source, filepath.Join(c.Sandbox.Scratch, "agents"))
		if err != nil {
			return err
		}
		r.binaries[name] = binary
	}
	r.binaries[""] = cmp.Or(r.Sound, r.binaries[""])
	c.Fleetwave, c.Upgrade = cmp.Or(c.Fleetwave, r.binaries["installed"]), r.binaries[""]
	return nil
}

func versionOf(binary string) (string, error) {
	var answer struct{ Version string }
	out, err := exec.Command(binary, "version", "--json").Output()
	if err == nil {
		err = json.Unmarshal(out, &answer)
	}
	return answer.Version, err
}

func (r *run) act(ctx context.Context) (err error) {
	if r.installed, err = versionOf(r.Fleetwave); err != nil {
		return err
	}
	r.version, r.began = r.installed, r.Mark(history.ClockStarted)
	// The controllers go first, as they would by their package.
	for _, n := range r.Nodes(scenario.Controller) {
		if err := errors.Join(n.Install(r.Upgrade), n.Restart(ctx, patience), r.awaitHosts(ctx)); err != nil {
			return err
		}
	}
	for _, step := range r.Steps {
		r.Log.Info("step", "do", step)
		began := time.Now()
		outcome, err := r.step(ctx, step)
		if err == nil {
			err = r.awaitHosts(ctx)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
		r.Result.Notes = append(r.Result.Notes, fmt.Sprintf("%s: %s; every host was on %s after %.1f s", step, outcome, r.version, time.Since(began).Seconds()))
	}
	r.ended = r.Mark(history.Healed)
	_, _, _ = r.Command(ctx, "hosts", "--limit", "3", "--identity", r.Admin.Dir()) // for logs/commands.log
	_, _, _ = r.Command(ctx, "doctor", "--identity", r.Admin.Dir())
	return r.shipEverywhere(ctx)
}

func (r *run) step(ctx context.Context, step string) (outcome string, err error) {
	if step == "rollback" {
		r.version = r.installed
		_, _, err := r.Command(ctx, "rollback", fleet.AgentService, "--identity", r.Admin.Dir())
		return "ordered", err
	}
	_, faulty := faultyAgents[step]
	binary := cmp.Or(r.binaries[step], r.binaries[""])
	version, err := versionOf(binary)
	if err != nil {
		return "", err
	}
	var faults sync.WaitGroup
	during, cancel := context.WithCancel(ctx)
	defer faults.Wait()
	defer cancel()
	injected := r.Faults.Injected()
	faults.Go(func() { r.inject(during, step, version) })
	rollout, err := r.rollOut(ctx, binary)
	if err != nil {
		return "", err
	}

	hosts, starts := r.startsOf(version, r.Nodes(scenario.Host))
	for _, h := range hosts {
		if step == "no-checks" {
			r.misjudged = append(r.misjudged, h.Name)
		}
	}
	ending, wave := rollout.Ending, append(rollout.Waves, nil)[0]
	firstWave := int(wave.GetSize() + min(wave.GetExtraHosts(), 1)) // Any wave may take a second host from the region of a failure.
	outcome = fmt.Sprintf("%s in wave %d (%s), with %d starts on %d hosts", ending.Outcome, len(rollout.Waves), ending.Reason, starts, len(hosts))
	switch {
	case faulty && (ending.Cause != api.Cause_CAUSE_VERDICT || len(rollout.Waves) > 1 || len(hosts) > firstWave || starts != len(hosts)):
		return "", fmt.Errorf("want a verdict in wave 1 after one start on each of %d hosts at most, but got %s", firstWave, outcome)
	case faulty:
		return outcome, nil
	case ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED || starts != r.Result.Hosts+len(r.lostPower):
		return "", fmt.Errorf("want a success after one start on each host and another after each power cut, but got %s", outcome)
	case step != "sound" && r.Faults.Injected() == injected:
		return "", errors.New("the fault was never injected")
	}
	r.version = version
	return outcome, nil
}

func (r *run) rollOut(ctx context.Context, binary string) (*api.Rollout, error) {
	waves := strings.ReplaceAll(strings.Trim(fmt.Sprint(r.Waves), "[]"), " ", ",")
	out, _, err := r.Command(ctx, "upgrade", binary, "--waves", waves, "--bake", r.Bake.String(), "--detach", "--json", "--identity", r.Admin.Dir())
	if err != nil {
		return nil, err
	}
	rollout := new(api.Rollout)
	if err := protojson.Unmarshal([]byte(out), rollout); err != nil {
		return nil, err
	}
	id := rollout.Id
	err = testbed.Retry(ctx, patience, "the upgrade to end", func() (err error) {
		if rollout, err = r.observer.GetRollout(ctx, &api.GetRolloutRequest{Rollout: id}); err == nil && rollout.Ending == nil {
			err = errors.New("it is running")
		}
		return err
	})
	return rollout, err
}

// startsOf reads in the launchers' logs where a version has been started, and how often.
func (r *run) startsOf(version string, among []*testbed.Node) (hosts []scenario.Node, starts int) {
	for _, n := range among {
		log, _ := os.ReadFile(filepath.Join(r.Out, "logs", n.Name+".log"))
		if count := bytes.Count(log, []byte(`msg="started an agent" version=`+version+" ")); count > 0 {
			hosts, starts = append(hosts, n.Node), starts+count
		}
	}
	return hosts, starts
}

// inject brings about a step's fault, if it has one, once the version is on trial.
func (r *run) inject(ctx context.Context, step, version string) {
	spec, lasts, among := scenario.Fault{Do: scenario.Pause, Target: scenario.Target{Role: scenario.Controller}}, outageLasts, r.Nodes(scenario.Host)
	if step == "power-cut" {
		spec, lasts = scenario.Fault{Do: scenario.PowerLoss, Target: scenario.Target{Role: scenario.Host}}, 2*time.Second
		among = slices.DeleteFunc(among, func(n *testbed.Node) bool { return !isVictim(r.Scenario, n.Node) })
	} else if step != "outage" {
		return
	}
	var hit []scenario.Node
	if !testbed.Await(ctx, func() bool { hit, _ = r.startsOf(version, among); return hit != nil }) {
		return
	}
	if step == "outage" {
		wait.Sleep(ctx, r.Bake/2)
		hit = nil
		for _, n := range r.Nodes(scenario.Controller) {
			hit = append(hit, n.Node)
		}
	}
	active, err := r.Faults.Inject(spec, hit)
	if err == nil {
		if step == "power-cut" {
			r.lostPower = active.Nodes
		}
		wait.Sleep(ctx, lasts)
		err = active.Undo()
	}
	if err != nil {
		r.Violation("%v", err)
	}
}

// awaitHosts waits until every host reports the version that it should have, and is healthy on all of its goals.
func (r *run) awaitHosts(ctx context.Context) error {
	return testbed.Retry(ctx, patience, "every host to be on "+r.version, func() error {
		list, err := r.observer.ListHosts(ctx, &api.ListHostsRequest{Limit: uint32(r.Result.Hosts)})
		for _, h := range list.GetHosts() {
			astray := func(s *api.HostService) bool { return !s.Healthy || s.ServingBuild != s.GoalBuild }
			if h.AgentVersion != r.version || slices.ContainsFunc(h.Services, astray) {
				return fmt.Errorf("%s has %q, and %v", h.Node.Name, h.AgentVersion, h.Services)
			}
		}
		return err
	})
}

// shipEverywhere shows that the agents still do their job.
func (r *run) shipEverywhere(ctx context.Context) error {
	for _, spec := range r.Scenario.Services {
		s := r.Service(spec.Name)
		bundle, err := s.Pack(s.Next(scenario.Content{Kind: "fresh"}, scenario.Behaviour{Kind: "healthy"}), 1)
		if err != nil {
			return err
		}
		shipment := s.Ship(bundle)
		err = testbed.Retry(ctx, patience, "a rollout of "+spec.Name+" after the upgrades", func() error {
			if ending := s.Rollout(shipment.State().Rollout).GetEnding(); ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
				return fmt.Errorf("it has not succeeded: %v", ending)
			}
			return nil
		})
		if err = errors.Join(err, s.Converge(ctx, patience), s.RefreshRollouts(ctx)); err != nil {
			return err
		}
		s.RecordFinalState(ctx, patience)
	}
	return nil
}

// checkClients goes by the probes, of which the history has those that failed or were answered by another process than the last.
func (r *run) checkClients(*result.Record) {
	events, err := history.Read(r.Out)
	if err != nil {
		r.Violation("%v", err)
	}
	pids := map[[2]string]int{}
	for _, e := range events {
		p := e.Probe
		if p == nil || slices.Contains(r.lostPower, p.Host) || p.Sent > cmp.Or(r.ended, clock.Boot()) {
			continue
		}
		program := [2]string{p.Host, p.Service}
		before := pids[program]
		if replaced := before != 0 && before != p.PID && !slices.Contains(r.misjudged, p.Host); p.Sent >= r.began && (p.Error != "" || replaced) {
			r.Violation("P3: during the upgrades a request to %s on %s got process %d in place of %d: %s", p.Service, p.Host, p.PID, before, p.Error)
		}
		pids[program] = p.PID
	}
}
