package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	// The first build is set-up and is not measured, so it gets the longest deadline that the product allows.
	firstDeadline = 45 * time.Minute
	// firstTimeout is how long the lab waits for the first build, in addition to the time for its transfer.
	firstTimeout = 5 * time.Minute
)

var fronts = map[string]api.Run_Front{
	"http": api.Run_FRONT_HTTP, "tcp": api.Run_FRONT_TCP, "kernel": api.Run_FRONT_KERNEL, "inherit": api.Run_FRONT_INHERIT,
}

// A Service is one of the scenario's services: what the lab has made for it, and what it has seen of it.
type Service struct {
	*scenario.Service
	bed  *Bed
	port uint16
	// idleRunners has the machines that can take a job of the service's CI.
	idleRunners chan *Node

	merging sync.Mutex
	branch  branch.Branch
	// pulledAt is when the authors last looked at the branch, and branchErr is why they have stopped.
	pulledAt  time.Duration
	branchErr error

	mu       sync.Mutex
	payload  program.Payload
	settings settings
	// programs has what the lab made, by the build's hash if it was shipped and by the commit's if it was merged. It also has
	// what Fleetwave pushed beside the branch, by the program's ID.
	programs  map[string]program.Recipe
	ranAs     map[string]string         // the ID of the program that hosts started, by build
	probes    map[string]*history.Probe // the last answer or failure, by host
	signalled map[string]time.Duration  // when a program last got SIGTERM, by host
	rollouts  map[string]*Rollout
	holdings  map[string][]Holding // by build
	// canaryRuns are those in the last status.
	canaryRuns []*api.CanaryRun
	// following is cancelled by Forget, which ends the goroutines that wait for rollouts.
	following     context.Context
	stopFollowing context.CancelFunc
}

func newService(b *Bed, index int) *Service {
	spec := &b.Scenario.Services[index]
	following, stopFollowing := context.WithCancel(b.life)
	payload := program.NewPayload(spec.SizeBytes(), b.Scenario.Rand("edits", spec.Name).Uint64())
	payload.Files = spec.Files
	return &Service{
		following: following, stopFollowing: stopFollowing, Service: spec, bed: b, port: b.Network.Port(firstServicePort + index),
		branch: branch.Branch{Service: spec.Name}, payload: payload, idleRunners: make(chan *Node, *b.Scenario.Fleet.Builders),
		programs: map[string]program.Recipe{}, ranAs: map[string]string{}, probes: map[string]*history.Probe{},
		rollouts: map[string]*Rollout{}, holdings: map[string][]Holding{}, signalled: map[string]time.Duration{},
	}
}

// Hosts lists the nodes that run the service, those that joined included.
func (s *Service) Hosts() []*Node {
	return slices.DeleteFunc(s.bed.Nodes(scenario.Host), func(n *Node) bool { return !s.Includes(n.Node) })
}

// CountedHosts is Hosts without the canaries.
func (s *Service) CountedHosts() []*Node {
	return slices.DeleteFunc(s.Hosts(), func(n *Node) bool { return n.CanaryOf != "" })
}

// Next returns the recipe of the service's next build. Its payload derives from that of the previous recipe, whether or not
// that one was rolled out.
func (s *Service) Next(content scenario.Content, behaviour scenario.Behaviour) program.Recipe {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.payload = s.payload.Next(content)
	return program.Recipe{Payload: s.payload, Behaviour: behaviour, Hosts: s.bed.Scenario.Confined(s.Name, behaviour)}
}

// recordProgram adds a program to the history.
func (s *Service) recordProgram(r program.Recipe, step int, build string) {
	s.bed.Recorder.Record(history.Event{Program: &history.Program{
		ID: r.ID(), Service: s.Name, Step: step, Build: build, Behaviour: r.Behaviour, Hosts: r.Hosts,
	}})
}

func (s *Service) remember(key string, r program.Recipe) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.programs[key] = r
}

// ProgramOf returns the ID of the program that hosts have started as a build, or "" if none has logged that.
func (s *Service) ProgramOf(build string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ranAs[build]
}

// HasSource reports whether the service has a repository.
func (s *Service) HasSource() bool { return s.bed.Scenario.HasSource(s.Service) }

// InContainer reports whether the service's programs run in containers. Without root, or on separate machines, they run as
// plain processes whatever the scenario says.
func (s *Service) InContainer() bool {
	return s.Container && !s.HasSource() && s.bed.Network.Shaped() && !s.bed.driving()
}

// Spec returns the service's definition for ApplyService.
func (s *Service) Spec() *api.Service {
	b := s.bed
	env := map[string]string{program.EnvLab: b.lab, program.EnvLog: b.processLog(), "GOMAXPROCS": "1"}
	if b.Multihost == nil {
		env[program.EnvOutages] = string(b.outages())
	}
	if s.Start > 0 {
		env[program.EnvStart] = fmt.Sprint(s.Start)
	}
	if b.driving() {
		env[program.EnvLab] = labWrapper
		delete(env, program.EnvLog)
	}
	if b.WholeChecks {
		env[program.EnvCheck] = "whole"
	}
	// A scenario's deadlines are scaled-down versions of 45 and 10 minutes, and the other timeouts scale with them. The
	// lower bounds allow for a computer that runs hundreds of hosts.
	startTimeout := min(max(s.Deadline/9, 10), 60) + s.longestStart()
	spec := &api.Service{
		Name: s.Name,
		Run: &api.Run{
			User:    "root", // The program writes to the lab's log, and may be told to attack its host.
			Command: []string{program.Command}, Env: env, Front: fronts[s.Front], Listen: fmt.Sprintf(":%d", s.port),
			DrainMs: millis(s.Drain()), Health: &api.Health{HttpPath: program.HealthPath, StartTimeoutMs: millis(startTimeout)},
		},
		Hosts: program.Selector(&b.Scenario.Fleet, s.Service), Policy: program.Policy(s.Service),
	}
	s.mu.Lock()
	s.settings.addTo(spec.Run)
	s.mu.Unlock()
	if os.Geteuid() != 0 && !b.driving() {
		spec.Run.User = "" // The agents are not root either, and programs run as their user.
	}
	if s.StopFirst {
		spec.Run.Replace, spec.Run.DrainStated = api.Run_REPLACE_STOP_FIRST, true
	}
	for _, stage := range s.Stages {
		spec.Stages = append(spec.Stages, &api.RolloutStage{
			Name: stage.Region, SoakMs: millis(stage.Soak), Approval: stage.Approval,
			Hosts: &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{stage.Region}}}},
		})
	}
	if s.InContainer() {
		spec.Run.Runtime, spec.Run.User, spec.Run.Command = api.Run_RUNTIME_CONTAINER, "", nil
		spec.Run.Mounts = []string{b.lab, b.processLog() + ":rw", b.procLink(), string(b.outages())}
		spec.StartFirstStated, spec.Run.DrainStated = !s.StopFirst, true // Programs only append to the writable file.
		env[program.EnvProc] = b.procLink()
	}
	if s.HasSource() {
		spec.Source = &api.Source{Repository: s.repositoryAddress(), Branch: branchName}
		if s.CI == nil {
			spec.Source.BuildCommand, spec.Source.VerifyCommand, spec.Source.Output = s.buildCommand(), s.verifyCommand(), "out"
		}
		program.SetOnCulprit(spec.Source, s.Service)
	}
	return spec
}

// buildCommand is the line of shell that turns a checkout into the folder out.
func (s *Service) buildCommand() string {
	b := s.bed
	outside := fmt.Sprintf("%s=%s %s=%s", program.EnvOutages, quote(string(b.outages())), program.EnvRegion, b.buildersRegion())
	return strings.Join([]string{outside, quote(b.lab), buildCommand, ".", "out", quote(b.Scratch("cache"))}, " ")
}

func (s *Service) verifyCommand() string { return quote(s.bed.lab) + " " + verifyCommand + " out" }

func millis(s scenario.Seconds) int64 { return s.Duration().Milliseconds() }

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }

func (s *Service) longestStart() scenario.Seconds {
	longest := s.Start
	for _, step := range s.bed.Scenario.Steps {
		if _, service, _ := step.Head(); service == s.Name {
			for _, b := range step.Behaviours() {
				longest = max(longest, b.Start)
			}
		}
	}
	return longest
}

func (s *Service) apply(ctx context.Context, spec *api.Service) error {
	if _, err := s.bed.API.ApplyService(ctx, &api.ApplyServiceRequest{Service: spec}); err != nil {
		return fmt.Errorf("applying the service %s: %w", s.Name, err)
	}
	return nil
}

// start brings the first build to every host, with no waves or bakes, and then applies the scenario's policy.
func (s *Service) start(ctx context.Context) error {
	// A policy that the product refuses should fail the run now, and not after the first build.
	first := s.Spec()
	first.Source = nil
	first.Policy.Canary, first.Policy.EveryMs = nil, 0 // These need a source.
	if err := s.apply(ctx, first); err != nil {
		return err
	}
	first = s.Spec()
	first.Stages = nil
	first.Policy = &api.Policy{WavesPercent: []float64{100}, DeadlineMs: firstDeadline.Milliseconds()}
	recipe := s.Next(scenario.Content{Kind: scenario.Same}, scenario.Behaviour{Kind: scenario.Healthy})
	began := clock.Boot()
	var err error
	if s.HasSource() {
		// Merge the first build. If it were shipped by hand, the first commit would roll it out a second time.
		err = s.createRepository(recipe)
	}
	if err == nil {
		err = s.apply(ctx, first)
	}
	if err == nil && !s.HasSource() {
		err = s.shipFirst(ctx, recipe)
	}
	if err != nil {
		return err
	}
	s.startCI()

	timeout := firstTimeout + 4*s.bed.Scenario.ShipFloor(s.Name, s.SizeBytes()).Duration()
	limited, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var ending *api.Ending
	Await(limited, func() bool {
		if rollouts := s.Rollouts(began); len(rollouts) > 0 {
			ending = rollouts[0].Ending
		}
		return ending != nil
	})
	if ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
		return fmt.Errorf("the first build of %s did not succeed within %v: %s", s.Name, timeout, s.explain(ending))
	}
	return errors.Join(s.Converge(ctx, timeout), s.apply(ctx, s.Spec()))
}

func (s *Service) shipFirst(ctx context.Context, recipe program.Recipe) error {
	bundle, err := s.Pack(recipe, 0)
	if err != nil {
		return err
	}
	shipment := s.Ship(bundle)
	if Await(ctx, func() bool { return shipment.State().Decided() }) && shipment.State().Rollout == "" {
		return fmt.Errorf("shipping the first build of %s: %s", s.Name, shipment.State().Error)
	}
	return ctx.Err()
}

// explain returns the reason for a rollout's ending or, if there is none yet, what the status says it is waiting for.
func (s *Service) explain(ending *api.Ending) string {
	if ending != nil {
		return ending.Reason
	}
	status, err := s.bed.API.GetStatus(s.bed.life, &api.StatusRequest{Service: s.Name})
	if err != nil || len(status.Services) == 0 {
		return fmt.Sprintf("there is no status (%v)", err)
	}
	return fmt.Sprintf("waiting for %s (%v)", status.Services[0].WaitingFor, status.Services[0].Counts)
}

// Converge waits until no rollout is running and every host answers probes with the goal's program.
func (s *Service) Converge(ctx context.Context, timeout time.Duration) error {
	return s.converge(ctx, timeout, false)
}

// ComeToRest is like Converge, for a branch whose last commits may be bad. An obsolete release may then stay at its gate, and every
// host must serve the release of its own stage.
func (s *Service) ComeToRest(ctx context.Context, timeout time.Duration) error {
	return s.converge(ctx, timeout, true)
}

func (s *Service) converge(ctx context.Context, timeout time.Duration, mayBeObsolete bool) error {
	err := s.awaitGoal(ctx, timeout, mayBeObsolete)
	if err != nil && s.onlyFallbacksRemain(ctx) {
		s.bed.Log.Info("waiting for hosts that have fallen back to try their goal again", "service", s.Name)
		return s.awaitGoal(ctx, longestFallback, mayBeObsolete)
	}
	return err
}

func (s *Service) awaitGoal(ctx context.Context, timeout time.Duration, mayBeObsolete bool) error {
	return Retry(ctx, timeout, "every host of "+s.Name+" to be on its goal", func() error {
		answer, err := s.bed.API.GetService(ctx, &api.GetServiceRequest{Service: s.Name})
		if err != nil {
			return err
		}
		if answer.ActiveRollout != "" {
			return fmt.Errorf("rollout %s is running: %s", answer.ActiveRollout, s.explain(nil))
		}
		held := false
		for _, stage := range answer.Stages {
			for _, gate := range stage.Waiting {
				if held = true; !mayBeObsolete || !strings.HasPrefix(gate.WaitingFor, "a later release") {
					return fmt.Errorf("stage %s is waiting for %s", stage.Name, gate.WaitingFor)
				}
			}
		}
		if held {
			return s.eachStageAnswers(ctx, answer.Stages)
		}
		goal := answer.GetGoal().GetStable()
		if goal == nil {
			// The first build was withdrawn, so there is nothing to run.
			return nil
		}
		want, known := s.recipeOf(goal)
		if !known {
			return fmt.Errorf("the goal is build %s, which the lab never made", goal.Build)
		}
		if s.bed.driving() {
			return s.allReport(ctx, goal.Build)
		}
		return s.allAnswerWith(ctx, s.Hosts(), want)
	})
}

// eachStageAnswers checks that the hosts of each stage serve its stable release. Canaries serve that of the first.
func (s *Service) eachStageAnswers(ctx context.Context, stages []*api.StageStatus) error {
	for i, stage := range stages {
		want, known := s.recipeOf(&api.Release{Build: stage.StableBuild, Commit: stage.StableCommit})
		if !known {
			return fmt.Errorf("stage %s has build %s, which the lab never made", stage.Name, stage.StableBuild)
		}
		hosts := slices.DeleteFunc(s.Hosts(), func(n *Node) bool {
			if n.CanaryOf != "" {
				return i > 0
			}
			return n.Region != s.Stages[i].Region
		})
		if err := s.allAnswerWith(ctx, hosts, want); err != nil {
			return err
		}
	}
	return nil
}

// recipeOf returns the program that a release should be. A release that leaves out some commits names a commit of the branch, but
// is built from one beside it, which the lab knows by the program that hosts have run.
func (s *Service) recipeOf(release *api.Release) (recipe program.Recipe, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range []string{release.Build, s.ranAs[release.Build], release.Commit} {
		if recipe, known = s.programs[key]; known {
			break
		}
	}
	return recipe, known
}

func (s *Service) allAnswerWith(ctx context.Context, hosts []*Node, want program.Recipe) error {
	var mu sync.Mutex
	var wrong []string
	Each(hosts, func(n *Node) error {
		p := s.ask(ctx, n, "/")
		// A host that cannot keep its goal alive is right to run the fallback, and to try the goal again.
		doomed := !want.Behaviour.Sound() && program.Applies(want.Behaviour, want.Hosts, n.Name, n.Region)
		if !doomed && (p.Error != "" || p.Program != want.ID()) {
			mu.Lock()
			defer mu.Unlock()
			wrong = append(wrong, fmt.Sprintf("%s (%s)", n.Name, strings.TrimSpace(p.Program+" "+p.Error)))
		}
		return nil
	})
	if len(wrong) == 0 {
		return nil
	}
	const shown = 5
	slices.Sort(wrong)
	return fmt.Errorf("%d do not serve %s, such as %s",
		len(wrong), want.ID(), strings.Join(wrong[:min(shown, len(wrong))], ", "))
}
