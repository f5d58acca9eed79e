// Package explore runs the deciding code of controller, relay and agent under random faults, in virtual time.
//
// The code under test is the product's own: replicated state, rollout, aggregate and switchover. What surrounds it is a model: the
// network, the disks, the supervisor and its programs, the swarm (a download just takes a while), and Raft (one true log
// with elections, deposed leaders that do not know it, and the loss of entries that were not durable). Raft itself and
// the boot guard are tested in internal/control/consensus, and the rest on real processes by chaos.
//
// A run checks safety throughout a storm of faults and orders, then heals everything and demands convergence. It then
// puts the fleet into a degraded state and demands progress while that lasts, and ends with a second storm in which some
// hosts have slow links. All chance comes from the seed, so a seed replays exactly.
package explore

import (
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

const (
	stormLength     = 3 * time.Minute
	slowStormLength = time.Minute
	// convergeWithin allows for a host that gave up on the stable build, and rests before it tries again.
	convergeWithin = 40 * time.Minute

	serviceName = "search"
	deadline    = time.Minute
)

// A Report is what one seed came to.
type Report struct {
	Seed       uint64
	Violations []string
	Counts
	// Digest sums up everything that happened. It is the same whenever the seed is.
	Digest uint64
}

// Counts says how much a run exercised.
type Counts struct {
	Faults, Elections, AmnesicElections, Successes, Rollbacks, Withdrawals, Activations, CutOffStarts, StopsFirst int
}

// Add adds another run's counts.
func (c *Counts) Add(d Counts) {
	*c = Counts{
		c.Faults + d.Faults, c.Elections + d.Elections, c.AmnesicElections + d.AmnesicElections, c.Successes + d.Successes,
		c.Rollbacks + d.Rollbacks, c.Withdrawals + d.Withdrawals, c.Activations + d.Activations, c.CutOffStarts + d.CutOffStarts,
		c.StopsFirst + d.StopsFirst,
	}
}

func (c Counts) String() string {
	return fmt.Sprintf("%d faults, %d elections (%d amnesic), %d successes, %d rollbacks, %d withdrawals, "+
		"%d activations (%d while cut off), %d stops that made way",
		c.Faults, c.Elections, c.AmnesicElections, c.Successes, c.Rollbacks, c.Withdrawals, c.Activations, c.CutOffStarts, c.StopsFirst)
}

// Run plays one seed. If trace is not nil, it gets a line for everything that happens.
func Run(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	w.populate()
	if seed >= FirstStopFirstSeed {
		w.keepChangingReplace(proto.CloneOf(w.log.service().Spec))
	}

	w.weather(stormLength, func() {})
	if len(w.violations) == 0 {
		w.endure()
	}
	if len(w.violations) == 0 {
		// Slow links are what brings extended permits out, so they get a storm of their own.
		what, speedUp := slowDownHosts(w)
		w.note("from now on: %s", what)
		w.activeFaults++
		w.weather(slowStormLength, func() {
			speedUp()
			w.activeFaults, w.calmSince = w.activeFaults-1, w.now
		})
	}
	return Report{Seed: seed, Violations: w.violations, Counts: w.counts, Digest: w.digest.Sum64()}
}

// weather plays a storm of faults and orders, calls atTheEnd, heals everything, and demands convergence.
func (w *world) weather(length time.Duration, atTheEnd func()) {
	w.storming = true
	w.keepBreaking()
	w.keepOrdering()
	w.pass(length)
	atTheEnd()

	w.storming = false
	w.note("the storm is over")
	w.runUntil(w.now+maxFaultLength, func() bool { return w.activeFaults == 0 })
	w.putRight()
	w.converge()
}

func (w *world) converge() {
	if !w.runUntil(w.now+convergeWithin, func() bool { return w.judge.unsettled() == "" }) && len(w.violations) == 0 {
		w.violate("P9", "%v after the last fault, %s", convergeWithin, w.judge.unsettled())
	}
}

// populate draws the fleet. Now and then it is large enough for a success to do without a host.
func (w *world) populate() {
	hosts := 3 + w.rng.IntN(8)
	if w.chance(0.01) {
		hosts = 200
	}
	policy := &api.Policy{
		WavesPercent: pick(w, [][]float64{{100}, {30, 100}, {10, 50, 100}}),
		BakeMs:       pick(w, []int64{0, 1000, 3000}), DeadlineMs: deadline.Milliseconds(),
	}
	w.judge = newJudge(w, policy)
	w.log = newLog(w, pick(w, []int{3, 5}))

	var nodes []*api.Node
	for i := range 2 {
		s := newStore(w, fmt.Sprint("store-", i), fmt.Sprint("region-", i))
		w.stores, nodes = append(w.stores, s), append(nodes, s.Node)
	}
	for i := range 2 + w.rng.IntN(2) {
		w.relays = append(w.relays, newRelay(w, fmt.Sprint("relay-", i)))
	}
	for i := range hosts {
		nodes = append(nodes, &api.Node{
			Name: fmt.Sprint("host-", i+1), Role: api.Role_ROLE_HOST, Region: fmt.Sprint("region-", i%3),
			Rack: fmt.Sprint("rack-", i/6),
		})
	}
	w.log.found(nodes, &api.Service{
		Name: serviceName, Policy: policy,
		Run:    &api.Run{Command: []string{"./server"}, Health: &api.Health{StartTimeoutMs: 5000}},
		Source: &api.Source{Repository: "repository", BuildCommand: "make", Output: "server"},
	})
	for number := range uint32(hosts) {
		w.hosts = append(w.hosts, newHost(w, w.log.truth.Host(number+1)))
	}
	w.people = newPeople(w, policy)
}
