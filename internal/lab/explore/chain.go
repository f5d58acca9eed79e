package explore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file plays the feature Order: three services of one branch, each after the one before, under the usual faults. The first is a
// migration. chainsource.go has their builds, chainpeople.go their authors and operators, and chainchecker.go what must hold.

const migration, backend, frontend = "migration", "backend", "frontend"

var chainServices = []string{migration, backend, frontend}

// A chain takes a run's place as the world's Model. Each host is in one of its services.
type chain struct {
	*run
	// changed has the services whose paths each change is under. Its defect, if it has one, is in the first.
	changed map[*commit][]string
}

func (w *run) playChain() {
	c := &chain{run: w, changed: map[*commit][]string{}}
	checker := newChainChecker(c)
	w.Model, w.Observer, w.source.digits = c, checker, 3
	c.populate()
	c.merge(&commit{}, chainServices...)
	c.converge()

	w.storming = true
	w.keepBreaking()
	c.keepActing()
	c.await(stormLength, func() bool { return false })
	w.storming = false
	c.await(maxFaultLength, func() bool { return w.activeFaults == 0 })
	c.mergeFix()
	c.converge()

	// With no fault to delay it, a rollback must reach the later service's hosts first.
	c.merge(&commit{}, backend, frontend)
	c.converge()
	c.await(time.Minute, func() bool { return false })
	checker.demandsOrderBack = true
	c.order(backend, &api.Command{Kind: &api.Command_Rollback{Rollback: &api.RollbackRequest{Rollout: c.record(backend).Stable().Rollout}}})
	if !c.await(backWithin, func() bool { return checker.hostServing(w.source.head) == nil }) && !w.failed() {
		w.violate("P5", "%s still serves %s, which %s has rolled back", checker.hostServing(w.source.head).Name, w.source.head.id, backend)
	}
}

func (c *chain) populate() {
	var labels []map[string]string
	canaries, builders := 2, 2
	if c.has[SlowBuilds] { // Probes take three groups.
		canaries, builders = 8, 8
	}
	for _, service := range chainServices {
		labels = append(labels, slices.Repeat([]map[string]string{{"tier": service}}, 3)...)
		if c.has[Canaries] && service != migration {
			labels = append(labels, slices.Repeat([]map[string]string{{"tier": service, "canary": "yes"}}, canaries)...)
		}
	}
	size := fleetSize{controllers: pick(c.run, []int{3, 5}), relays: 2, hosts: len(labels), builders: builders, labels: labels}
	size.repository, size.services = chainRepository{repository{c.run}, c}, chainServices
	c.startFleet(size, func() (err error) {
		for i, name := range chainServices {
			spec := c.drawService(name, chainServices[max(0, i-1):i])
			err = errors.Join(err, c.Log.Insert(&api.Command{Service: name, Kind: &api.Command_ApplyService{ApplyService: spec}}))
		}
		return err
	})
}

func (c *chain) drawService(name string, after []string) *api.Service {
	spec := &api.Service{
		Name: name, After: after, Hosts: &api.Selector{Labels: map[string]*api.Values{"tier": {AnyOf: []string{name}}}},
		Source: &api.Source{Repository: "repository", BuildCommand: "make", Output: name, Paths: []string{name}},
		Run:    &api.Run{Command: []string{name}, Once: name == migration},
		Policy: &api.Policy{DeadlineMs: deadline.Milliseconds()},
	}
	if name == migration {
		return spec
	}
	spec.Run.Health = &api.Health{StartTimeoutMs: 5000}
	spec.Policy.WavesPercent, spec.Policy.BakeMs = pick(c.run, [][]float64{{100}, {30, 100}}), pick(c.run, []int64{0, 1000})
	if spec.Source.Hold = c.chance(0.7); c.has[Reverts] && c.chance(0.7) {
		spec.Source.OnCulprit, spec.Source.RevertAfterMs = api.Source_ON_CULPRIT_REVERT, new(pick(c.run, []int64{0, 20_000}))
	}
	if c.has[Canaries] {
		spec.Policy.Canary = canaryRule(2)
	}
	if c.has[Turns] {
		spec.Policy.MaxUnavailable = &api.Amount{Hosts: 2}
	}
	if c.has[Stages] && c.chance(0.7) {
		first := &api.Selector{Labels: map[string]*api.Values{"region": {AnyOf: []string{"region-0"}}}}
		spec.Stages = []*api.RolloutStage{{Name: "first", Hosts: first}, {Name: "rest", SoakMs: pick(c.run, []int64{0, 5000})}}
	}
	return spec
}

// Behaviour has a migration take a while, and in a storm fail now and then.
func (c *chain) Behaviour(_ *world.Host, release *api.Release) scenario.Behaviour {
	switch once := release.Run.Once; {
	case once && c.storming && c.chance(0.15), !c.source.buildOf[release.Build].sound():
		return scenario.Behaviour{Kind: scenario.CrashOnStart}
	case once:
		return scenario.Behaviour{Kind: scenario.Healthy, Start: scenario.Seconds(pick(c.run, []float64{0, 1, 8}))}
	}
	return scenario.Behaviour{Kind: scenario.Healthy}
}

// strikeSoon aims a fault at a host that is about to run a migration, since the storm's own would seldom meet one.
func (c *chain) strikeSoon(h *host) {
	c.after(c.between(0, pick(c.run, []time.Duration{time.Second, 5 * time.Second})), func() {
		switch {
		case !h.Running() || h.Down():
		case c.chance(0.4):
			c.note("fault: kill the agent of %s", h.Name)
			h.Kill()
			h.Programs.After(c.between(0, time.Second), h.Start)
		default:
			c.note("fault: reboot %s", h.Name)
			h.powerOff()
			h.disk = pick(c.run, append([]disk{{}, h.disk}, h.pastDisks[max(0, len(h.pastDisks)-2):]...))
			h.disk.builds = slices.Clone(h.disk.builds)
			h.boot()
		}
	})
}

func (c *chain) record(service string) *state.Service {
	svc, _ := c.Log.Truth.Service(service) // None is ever deleted.
	return svc
}

// send gives a command to every controller that thinks it leads.
func (c *chain) send(service string, cmd *api.Command) {
	cmd.Service = service
	for _, controller := range c.Log.Controllers {
		if controller.Term != nil {
			controller.Term.Order(cmd, func(leaderdriver.Outcome) {})
		}
	}
}

// await reports whether done came true within the limit. It stops at the first violation.
func (c *chain) await(limit time.Duration, done func() bool) bool {
	for end := c.now() + limit; c.now() < end && !c.failed(); {
		if c.Clock.RunUntil(time.Second, c.failed); done() {
			return true
		}
	}
	return false
}

// converge demands that every service ships the head, while people give the orders that its status asks for.
func (c *chain) converge() {
	converged := func() bool {
		c.attend()
		return c.unconverged() == ""
	}
	if c.await(convergeWithin, converged) || c.failed() {
		return
	}
	for _, service := range chainServices {
		if leader := c.Log.Leader(); leader != nil {
			c.note("%s waits for %q", service, leader.Status(service).WaitingFor)
		}
		for _, waiting := range c.record(service).Line() {
			c.note("%s of %s: waits %t, without %v, status %v; hold {%v}; awaits {%v}; round {%v}; next %v", waiting.Id, service, waiting.Waits, waiting.Lacks,
				waiting.Status, waiting.Hold, c.record(service).Awaits(waiting), waiting.Trial.GetOpen(), waiting.Next)
		}
	}
	c.violate("P9", "%v after the last fault, %s", convergeWithin, c.unconverged())
}

func (c *chain) unconverged() string {
	for _, service := range chainServices {
		svc := c.record(service)
		if svc.Head != c.source.head.id || svc.StableIn(len(svc.Stages)-1).GetBuild() != c.buildFor(service, c.source.tree()).id {
			return fmt.Sprintf("%s has not shipped in %s", c.source.head.id, service)
		}
	}
	for _, h := range c.hosts {
		if service := h.Labels["tier"]; service != migration && h.Serving(service).GetRelease().GetId() != c.record(service).Stable().Id {
			return h.Name + " is not on its goal"
		}
	}
	return ""
}
