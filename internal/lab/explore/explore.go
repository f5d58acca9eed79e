// Package explore runs the product's deciding code under random faults, in virtual time: it is `fleetwave-lab explore`.
//
// The fleet is package world's. This package adds random delays, disks on which a download just takes a while, people
// who give orders, the faults, and a checker that holds what happens against the promises. Raft itself and the boot
// guard are tested in internal/control/consensus, and everything together on real processes by package chaos.
//
// A run checks safety throughout a storm of faults and orders, then heals everything and demands convergence. It then
// puts the fleet into a degraded state and demands progress while that lasts, and ends with a second storm in which some
// hosts have slow links. All chance comes from the seed, so a seed replays exactly.
package explore

import (
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	stormLength     = 3 * time.Minute
	slowStormLength = time.Minute
	// convergeWithin allows for a host that gave up on the stable build, and waits before it tries again.
	convergeWithin = 40 * time.Minute

	serviceName = "search"
	deadline    = time.Minute
)

// A Report is the result of one seed.
type Report struct {
	Seed       uint64
	Violations []string
	Counts
	// Digest sums up everything that happened. It is the same whenever the seed is.
	Digest uint64
}

// Counts says how much a run exercised.
type Counts struct {
	Faults, Elections, LossyElections, Successes, Rollbacks, Withdrawals, Activations, CutOffStarts, StopsFirst int
	Reverts, CanaryPasses, CanaryFailures, Turns, StageEntries, LateVerdicts                                    int
}

// Add adds another run's counts.
func (c *Counts) Add(d Counts) {
	*c = Counts{
		c.Faults + d.Faults, c.Elections + d.Elections, c.LossyElections + d.LossyElections, c.Successes + d.Successes,
		c.Rollbacks + d.Rollbacks, c.Withdrawals + d.Withdrawals, c.Activations + d.Activations, c.CutOffStarts + d.CutOffStarts,
		c.StopsFirst + d.StopsFirst, c.Reverts + d.Reverts, c.CanaryPasses + d.CanaryPasses, c.CanaryFailures + d.CanaryFailures,
		c.Turns + d.Turns,
		c.StageEntries + d.StageEntries, c.LateVerdicts + d.LateVerdicts,
	}
}

func (c Counts) String() string {
	return fmt.Sprintf("%d faults, %d elections (%d lost entries), %d successes, %d rollbacks, %d withdrawals, "+
		"%d activations (%d while cut off), %d stops that made way, %d reverts, %d canary passes and %d failures, %d turns, "+
		"%d entries to later stages and %d verdicts there",
		c.Faults, c.Elections, c.LossyElections, c.Successes, c.Rollbacks, c.Withdrawals, c.Activations, c.CutOffStarts, c.StopsFirst,
		c.Reverts, c.CanaryPasses, c.CanaryFailures, c.Turns, c.StageEntries, c.LateVerdicts)
}

// Run plays one seed. If trace is not nil, it gets a line for everything that happens.
func Run(seed uint64, trace io.Writer) Report {
	w := newRun(seed, trace)
	w.populate(revertsCulprits(seed), hasCanaries(seed), hasStages(seed))
	if seed >= FirstStopFirstSeed {
		service := proto.CloneOf(w.service().Spec)
		if seed >= FirstTurnsSeed {
			w.boundSwitching(service)
		}
		w.keepChangingReplace(service)
	}

	w.storm(stormLength, func() {})
	if !w.failed() {
		w.degrade()
	}
	if !w.failed() {
		// Only hosts on slow links use extended permits, so those get a storm of their own.
		what, speedUp := slowDownHosts(w)
		w.note("from now on: %s", what)
		w.activeFaults++
		w.storm(slowStormLength, func() {
			speedUp()
			w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
		})
	}
	return Report{Seed: seed, Violations: w.violations, Counts: w.counts, Digest: w.digest.Sum64()}
}

// storm plays random faults and orders, calls atTheEnd, heals everything, and demands convergence.
func (w *run) storm(length time.Duration, atTheEnd func()) {
	w.storming = true
	w.keepBreaking()
	w.keepOrdering()
	w.pass(length)
	atTheEnd()

	w.storming = false
	w.note("the storm is over")
	w.runUntil(maxFaultLength, func() bool { return w.activeFaults == 0 })
	w.repairService()
	w.converge()
}

func (w *run) converge() {
	w.converging = true
	defer func() { w.converging = false }()
	if !w.runUntil(convergeWithin, func() bool { return w.checker.unconverged() == "" }) && !w.failed() {
		w.violate("P9", "%v after the last fault, %s", convergeWithin, w.checker.unconverged())
	}
}

// populate draws the fleet. Now and then it is large enough for a rollout to succeed although one host is missing.
func (w *run) populate(reverts, canaries, stages bool) {
	hosts := 3 + w.Random.IntN(8)
	if w.chance(0.01) {
		hosts = 200
	}
	policy := &api.Policy{
		WavesPercent: pick(w, [][]float64{{100}, {30, 100}, {10, 50, 100}}),
		BakeMs:       pick(w, []int64{0, 1000, 3000}), DeadlineMs: deadline.Milliseconds(),
	}
	w.checker.policy = policy
	w.people = newPeople(w, policy)

	node := func(role api.Role, i, region int) *api.Node {
		return &api.Node{Name: fmt.Sprint(fleet.RoleName(role), "-", i), Role: role, Region: fmt.Sprint("region-", region)}
	}
	for i := range pick(w, []int{3, 5}) {
		w.AddController(w.newProcess(node(api.Role_ROLE_CONTROLLER, i, i)))
	}
	for i := range 2 + w.Random.IntN(2) {
		w.addRelay(node(api.Role_ROLE_RELAY, i, i))
	}
	var members []*api.Node
	for i := range 2 {
		members = append(members, node(api.Role_ROLE_STORE, i, i))
		w.addStore(members[i])
	}
	for i := range hosts {
		host := node(api.Role_ROLE_HOST, i+1, i%3)
		host.Rack = fmt.Sprint("rack-", i/6)
		members = append(members, host)
	}
	if canaries {
		members = append(members, w.addCanaries(policy, func() *api.Node {
			hosts++
			return node(api.Role_ROLE_HOST, hosts, hosts%3)
		})...)
	}
	define := &api.Command{Service: serviceName, Kind: &api.Command_ApplyService{ApplyService: &api.Service{
		Name: serviceName, Policy: policy,
		Run:    &api.Run{Command: []string{"./server"}, Health: &api.Health{StartTimeoutMs: 5000}},
		Source: &api.Source{Repository: "repository", BuildCommand: "make", Output: "server"},
	}}}
	if stages {
		define.GetApplyService().Stages = w.drawStages()
	}
	repository, builders := world.Repository(w.people), 1
	if reverts {
		w.revertCulprits(define.GetApplyService().Source)
		repository, builders = w.people.revertible, 2
	}
	if err := errors.Join(w.Enrol(members), w.Log.Insert(define)); err != nil {
		panic(fmt.Sprint("setting the fleet up: ", err))
	}
	for number := range uint32(hosts) {
		w.addHost(w.Log.Truth.Host(number + 1))
	}
	for i := range builders {
		builder := w.newProcess(node(api.Role_ROLE_BUILDER, i, 0))
		builder.Side = world.AnySide
		w.AddBuilder(builder, repository, []string{serviceName})
	}
}
