// Package explore runs the product's deciding code under random faults, in virtual time: it is `fleetwave-lab explore`.
//
// The fleet is package world's. This package adds random delays, disks on which a download just takes a while, people
// who give orders, the faults, and a checker that holds what happens against the promises. Raft itself and the boot
// guard are tested in internal/control/consensus, and everything together on real processes by package chaos.
//
// A run checks safety throughout a storm of faults and orders, then heals everything and demands convergence. It then
// puts the fleet into a degraded state and demands progress while that lasts, and ends with a second storm in which some
// hosts have slow links. All chance comes from the seed, so a seed replays exactly.
//
// With --days it plays the ordinary days of package day instead, which vary orders more than faults. Package told judges those.
//
// `fleetwave-lab incidents` is here too. It has the same fleet and checker, under a steady load and with outages only.
package explore

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

const (
	stormLength     = 3 * time.Minute
	slowStormLength = time.Minute
	// convergeWithin allows for a host that gave up on the stable build, and waits before it tries again.
	convergeWithin = 40 * time.Minute

	// slowCompile is about the least time of a build at which commits get probes.
	slowCompile = 20 * time.Second

	serviceName = "search"
	regions     = 3
	deadline    = time.Minute
	// turnsRollbackDeadline is within backWithin, so the checker holds hosts that take turns to the same limit as all others.
	turnsRollbackDeadline = 15 * time.Second
)

// A Report is the result of one seed.
type Report struct {
	Seed       uint64
	Features   Mix
	Violations []string
	// Counts says how much the run exercised, and Excuses how often each excuse let an accusation of something sound pass.
	Counts, Excuses Counts
	// Digest sums up everything that happened. It is the same whenever the seed and the mix are.
	Digest uint64
}

func (w *run) report(seed uint64) Report {
	return Report{Seed: seed, Features: w.has, Violations: w.violations, Counts: w.counts, Excuses: w.excuses, Digest: w.digest.Sum64()}
}

// Run plays one seed. If trace is not nil, it gets a line for everything that happens.
func Run(seed uint64, mix Mix, trace io.Writer) Report {
	if mix[Data] {
		return runWithData(seed, mix, trace)
	}
	w := newRun(seed, stormPace, trace)
	w.drawFeatures(seed, mix)
	w.note("the features are %v", w.has)
	if w.has[Order] {
		w.playChain()
		return w.report(seed)
	}
	if w.populate(w.drawService()); w.has[Hotfixes] {
		w.prepareHotfixes(0.1)
	}
	if w.has[Tryouts] {
		w.prepareTryouts()
	}

	w.storm(stormLength, func() {})
	if w.has[LostHosts] {
		w.loseHostsInTurn()
	}
	if w.has[Shards] && !w.has[Stages] && !w.failed() {
		w.demandShardsStayUp()
	}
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
	return w.report(seed)
}

// storm plays random faults and orders, calls atTheEnd, heals everything, and demands convergence.
func (w *run) storm(length time.Duration, atTheEnd func()) {
	w.storming = true
	w.keepBreaking()
	w.people.keepActing()
	w.pass(length)
	atTheEnd()

	w.storming = false
	w.note("the storm is over")
	w.runUntil(maxFaultLength, func() bool { return w.activeFaults == 0 })
	w.people.repair()
	if w.converge(); w.has[Pins] {
		w.endPins()
	}
}

func (w *run) converge() {
	w.converging = true
	defer func() { w.converging = false }()
	converged := func() bool {
		w.people.fixAfterRevert()
		return w.checker.unconverged() == ""
	}
	if !w.runUntil(convergeWithin, converged) && !w.failed() {
		w.violate("P9", "%v after the last fault, %s", convergeWithin, w.checker.unconverged())
	}
}

// A fleetSize says how many nodes of each kind a fleet has, beside its two stores.
type fleetSize struct {
	controllers, relays, hosts, canaries, builders int
	// These are set only for a fleet of several services: each host's labels, and what the builders build.
	labels     []map[string]string
	repository world.Repository
	services   []string
}

// drawService draws the service file, and a fleet for it. Now and then that is large enough for a rollout to succeed although one
// host is missing.
func (w *run) drawService() fleetSize {
	size := fleetSize{controllers: pick(w, []int{3, 5}), relays: 2 + w.Random.IntN(2), hosts: 3 + w.Random.IntN(8), builders: 2}
	if w.chance(0.01) {
		size.hosts = 200
	}
	w.spec.Run.Health = &api.Health{StartTimeoutMs: 5000}
	policy := &api.Policy{
		WavesPercent: pick(w, [][]float64{{100}, {30, 100}, {10, 50, 100}}),
		BakeMs:       pick(w, []int64{0, 1000, 3000}), DeadlineMs: deadline.Milliseconds(),
	}
	w.spec.Policy = policy
	if w.has[LostHosts] {
		w.prepareLostHosts(&size)
	}
	policy.StopFirstOnRollback = w.has[StopFirst] && size.hosts%2 == 0
	if w.has[Canaries] {
		policy.Canary = canaryRule(pick(w, []uint32{1, 2, 2, 3}))
		size.canaries = int(policy.Canary.GroupSize) * (1 + w.Random.IntN(3))
	}
	if w.has[SlowBuilds] {
		size.builders, size.canaries = pick(w, []int{3, 8}), int(policy.Canary.GroupSize)*(3+w.Random.IntN(4))
	}
	if w.has[Turns] {
		policy.MaxUnavailable = &api.Amount{Percent: pick(w, []float64{20, 50})}
		policy.RollbackDeadlineMs = turnsRollbackDeadline.Milliseconds()
	}
	if w.has[Reverts] { // Sometimes the limit is one that the service will reach.
		w.spec.Source.OnCulprit, w.spec.Source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, pick(w, []uint32{2, 100, 100})
		w.spec.Source.RevertAfterMs = new(pick(w, []int64{0, 0, 5000, 20_000}))
	}
	if w.has[Tryouts] {
		w.spec.Try = &api.TryPolicy{Secrets: true}
	}
	if w.has[Shards] {
		w.prepareShards(&size)
	}
	if w.has[Stages] {
		w.spec.Stages = w.drawStages()
	}
	return size
}

// populate starts a fleet, and defines the service.
func (w *run) populate(size fleetSize) { w.startFleet(size, w.defineService) }

func (w *run) defineService() (err error) {
	if w.has[Settings] {
		w.spec.Run.Secrets = map[string]*api.SecretRef{secretVariable: {Name: secretName}}
		err = w.Log.Insert(secretOrder("first"))
	}
	return errors.Join(err, w.Log.Insert(&api.Command{Service: serviceName, Kind: &api.Command_ApplyService{ApplyService: w.spec}}))
}

// startFleet calls define once the nodes are enrolled, and before any host runs.
func (w *run) startFleet(size fleetSize, define func() error) {
	node := func(role api.Role, i, region int) *api.Node {
		return &api.Node{Name: fmt.Sprint(fleet.RoleName(role), "-", i), Role: role, Region: fmt.Sprint("region-", region)}
	}
	for i := range size.controllers {
		w.AddController(w.newProcess(node(api.Role_ROLE_CONTROLLER, i, i)))
	}
	for i := range size.relays {
		w.addRelay(node(api.Role_ROLE_RELAY, i, i))
	}
	var members []*api.Node
	stores := 2
	if w.has[SlowServers] {
		stores++
	}
	for i := range stores {
		members = append(members, node(api.Role_ROLE_STORE, i, i))
		w.addStore(members[i])
	}
	for i := range size.hosts + size.canaries {
		host := node(api.Role_ROLE_HOST, i+1, i%regions)
		if host.Rack = fmt.Sprint("rack-", i/6); i >= size.hosts {
			host.Labels = map[string]string{"canary": "yes"}
		} else {
			host.Labels = w.shardLabels(i)
		}
		if size.labels != nil {
			host.Labels = size.labels[i]
		}
		members = append(members, host)
	}
	if err := errors.Join(w.Enrol(members), define()); err != nil {
		panic(fmt.Sprint("setting the fleet up: ", err))
	}
	for number := range uint32(size.hosts + size.canaries) {
		w.addHost(w.Log.Truth.Host(number + 1))
	}
	if size.repository == nil {
		size.repository, size.services = repository{w}, []string{serviceName}
		defer w.every(lookForTipsEvery, w.people.acceptForcePush)
	}
	for i := range size.builders {
		builder := w.newProcess(node(api.Role_ROLE_BUILDER, i, i%regions))
		builder.Side = world.AnySide
		w.AddBuilder(builder, size.repository, size.services)
	}
}
