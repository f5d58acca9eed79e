package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/fault"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	maxOverlap = 5
	maxJoins   = 3
	oldestDisk = 12 * time.Second
	// recoveryPeriod is how long all servers must have been healthy before another may lose data.
	recoveryPeriod = 5 * time.Second
)

// faultSupport prepares every node for every fault. Snapshots are expensive, so only controllers and the first host of each
// rack get them.
func faultSupport(n scenario.Node) testbed.FaultSupport {
	g := testbed.FaultSupport{Disk: n.Role != scenario.Relay, Clock: true, Tamper: n.Role == scenario.Host || n.Role == scenario.Store}
	if n.Role == scenario.Controller || strings.HasSuffix(n.Name, "-h0") {
		g.SnapshotAge = oldestDisk
	}
	return g
}

// A kind of fault is drawn by its weight, and then one of its roles.
type kind struct {
	do     string
	weight int
	// shaped is true for faults that need network and mount namespaces.
	shaped bool
	roles  []scenario.Role
}

const (
	host, agent, controller = scenario.Host, scenario.Agent, scenario.Controller
	store, relay, builder   = scenario.Store, scenario.Relay, scenario.Builder
	supervisor              = scenario.Supervisor
)

var kinds = []kind{
	{scenario.Kill, 8, false, []scenario.Role{host, agent, agent, controller, controller, controller, store, relay, builder}},
	{scenario.Pause, 7, false, []scenario.Role{host, host, agent, controller, controller, controller, store, relay, builder}},
	{scenario.Kill, 1, false, []scenario.Role{supervisor}},
	{scenario.Pause, 2, false, []scenario.Role{supervisor}},
	{scenario.PowerLoss, 4, false, []scenario.Role{host, host, controller, controller, store, builder}},
	{scenario.Wipe, 3, false, []scenario.Role{host, controller, controller, store, builder}},
	{scenario.OldDisk, 3, false, []scenario.Role{host, controller, controller}},
	{scenario.Corrupt, 2, false, []scenario.Role{host, host, host, store, store, controller, builder}},
	{scenario.ClockSkew, 2, false, []scenario.Role{host, controller, controller, store, relay, builder}},
	{scenario.Join, 1, false, []scenario.Role{host}},
	{scenario.Isolate, 5, true, []scenario.Role{host, host, controller, controller, store, relay, builder}},
	{scenario.Partition, 5, true, []scenario.Role{""}},
	{scenario.Slow, 1, true, []scenario.Role{host, controller, store, relay}},
	{scenario.Delay, 3, true, []scenario.Role{host, host, host, controller, store, relay}},
	{scenario.SlowDisk, 1, true, []scenario.Role{host, controller, store}},
	{scenario.DiskFull, 2, true, []scenario.Role{host, controller, store, builder}},
	{scenario.Lie, 2, true, []scenario.Role{host, host, store}},
}

// outsideKinds are failures of what is no part of Fleetwave.
var outsideKinds = []kind{
	{scenario.Outage, 5, false, []scenario.Role{""}},
	{scenario.Kill, 3, false, []scenario.Role{scenario.Program}},
}

// A generator injects bursts of random faults. Between the bursts it leaves quiet periods, in which the promises about speed
// apply. It stays within the assumption of P10: at most one controller or store has lost data at any time.
type generator struct {
	bed    *testbed.Bed
	faults *fault.Injector
	rng    *rand.Rand
	joins  int
	// outages adds outsideKinds to the faults, and unplayed has the kinds of outage that are still to come in this round.
	outages  bool
	unplayed []string
	// slowServers adds slowServerKinds.
	slowServers bool
	// dataLoss is a semaphore, shared with the maintainer, held by whoever makes a server lose data. The generator holds it
	// exactly while recovering is set: from the loss until the servers have been healthy for recoveryPeriod.
	dataLoss     chan struct{}
	recovering   bool
	healthySince time.Time
	// damaged names a controller whose log has been corrupted. It notices that, and loses the log, only at its next start.
	damaged string
}

func (w *generator) run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	var undoing sync.WaitGroup
	for nextQuiet := time.Now().Add(between(w.rng, 20, 40)); wait.Sleep(ctx, between(w.rng, 0.1, 3)); {
		if time.Now().After(nextQuiet) {
			w.stayQuiet(ctx, between(w.rng, 5, 30))
			nextQuiet = time.Now().Add(between(w.rng, 20, 40))
		}
		w.checkRecovery(ctx)
		spec, nodes := w.draw(ctx)
		if spec == nil || len(w.faults.Active()) >= maxOverlap || ctx.Err() != nil {
			continue
		}
		active, err := w.faults.Inject(*spec, nodes)
		if err != nil {
			fail(err)
			break
		}
		switch {
		case spec.Do == scenario.Corrupt && spec.Target.Role == controller:
			w.damaged = nodes[0].Name
		case (spec.Do == scenario.Kill || spec.Do == scenario.PowerLoss) &&
			slices.ContainsFunc(nodes, func(n scenario.Node) bool { return n.Name == w.damaged }):
			w.damaged, w.healthySince = "", time.Now()
		}
		undoing.Go(func() {
			wait.Sleep(ctx, spec.For.Duration())
			if err := active.Undo(); err != nil {
				fail(err)
			}
		})
	}
	undoing.Wait()
	defer fail(nil)
	if err := context.Cause(ctx); err != context.DeadlineExceeded {
		return err
	}
	return nil
}

func (w *generator) stayQuiet(ctx context.Context, length time.Duration) {
	for began := time.Now(); time.Since(began) < length && wait.Sleep(ctx, time.Second); {
		w.checkRecovery(ctx)
	}
}

// checkRecovery releases dataLoss once no controller or store has had a fault, and no controller has been waiting, for
// recoveryPeriod.
func (w *generator) checkRecovery(ctx context.Context) {
	if !w.recovering || slices.Contains(w.bed.Nodes(controller), w.bed.Node(w.damaged)) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	healthy := !slices.ContainsFunc(w.faults.Active(), func(a *fault.Active) bool { return a.Spec.Do == scenario.Partition })
	for _, n := range w.bed.Nodes(controller, store) {
		if healthy = healthy && !w.faults.Affected(n.Name); healthy && n.Role == controller {
			description, _ := n.Local.Describe(ctx, &api.DescribeRequest{})
			healthy = description.GetLeader() != "" && description.WaitingBecause == ""
		}
	}
	if !healthy {
		w.healthySince = time.Now()
	}
	if w.recovering = time.Since(w.healthySince) < recoveryPeriod; !w.recovering {
		<-w.dataLoss
	}
}

// draw picks a random fault and its nodes. It returns nil if that fault is not possible now.
func (w *generator) draw(ctx context.Context) (*scenario.Fault, []scenario.Node) {
	var deck []kind
	all := kinds
	if w.outages {
		all = slices.Concat(kinds, outsideKinds)
	}
	if w.slowServers {
		all = slices.Concat(all, slowServerKinds)
	}
	for _, k := range all {
		if !k.shaped || w.bed.Network.Shaped() {
			deck = append(deck, slices.Repeat([]kind{k}, k.weight)...)
		}
	}
	rng, k := w.rng, pick(w.rng, deck)
	var regions []string
	for _, i := range rng.Perm(len(w.bed.Scenario.Fleet.Regions)) {
		regions = append(regions, w.bed.Scenario.Fleet.Regions[i].Name)
	}
	length := pick(rng, []time.Duration{between(rng, 0.1, 1), between(rng, 1, 4), between(rng, 1, 4), between(rng, 4, 12)})
	if rng.IntN(25) == 0 {
		length = between(rng, 20, 45)
	}
	f := &scenario.Fault{
		Do: k.do, Target: scenario.Target{Role: pick(rng, k.roles), Count: 1}, For: new(scenario.Seconds(length.Seconds())),
	}
	role := f.Target.Role
	losesData := slices.Contains([]string{scenario.Wipe, scenario.OldDisk, scenario.Corrupt}, f.Do) &&
		(role == controller || role == store)
	switch draw := rng.IntN(6); {
	case role == controller && draw < 3:
		f.Target.Leader = new(true)
	case losesData:
	case role == supervisor: // Losing several at once would rightly look like the build's doing.
	case draw == 3 && role != controller:
		f.Target.Count, f.Target.Region = 0, regions[0]
	case draw == 4:
		f.Target.Count = 2 + rng.IntN(2)
	}
	switch f.Do {
	case scenario.Partition:
		f.Target, f.OneWay = scenario.Target{}, rng.IntN(3) == 0
		f.Sides = pick(rng, [][][]string{
			{regions[:1], regions[1:]}, {regions[1:], regions[:1]}, {regions[:1], regions[1:2]},
			{regions[:1], regions[1:2], regions[2:]},
		})
		return f, nil
	case scenario.Outage:
		return w.drawOutage(regions[0]), nil
	case scenario.Kill:
		if role == scenario.Program && w.bed.Scenario.Fleet.HasCanaries() && rng.IntN(2) == 0 {
			f.Target = scenario.Target{Role: role, Canary: new(true), Count: 1 + rng.IntN(6)}
		}
	case scenario.Join:
		if w.joins++; w.joins > maxJoins {
			return nil, nil
		}
		f.Target, f.Region, f.Count = scenario.Target{}, regions[0], 1
		return f, nil
	case scenario.OldDisk:
		f.Age = scenario.Seconds(between(rng, 1, oldestDisk.Seconds()).Seconds())
		if role == host {
			f.Target.Count, f.Target.Region = 0, regions[0]
		}
	case scenario.Slow:
		f.Mbit = pick(rng, []float64{0.2, 2, 10})
	case scenario.Delay:
		f.RTTMs = pick(rng, []float64{300, 1200, 2100, 2800})
	case scenario.SlowDisk:
		f.MBPerS = pick(rng, []float64{0.3, 2})
	case scenario.ClockSkew:
		f.S = pick(rng, []scenario.Seconds{-10800, -20, 20, 10800})
	}
	if w.slowServers {
		w.worsen(f)
	}
	if losesData && w.recovering {
		return nil, nil
	}
	limited, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	nodes, _ := w.faults.Draw(limited, *f, rng) // It fails if there is no leader to target.
	nodes = slices.DeleteFunc(nodes, func(n scenario.Node) bool { return f.Do == scenario.OldDisk && faultSupport(n).SnapshotAge == 0 })
	if len(nodes) == 0 {
		return nil, nil
	}
	if losesData {
		select {
		case w.dataLoss <- struct{}{}:
			w.recovering, w.healthySince = true, time.Now()
		default:
			return nil, nil
		}
	}
	return f, nodes
}

// drawOutage deals the kinds of outage in rounds, so that even a short run meets most. One in three flaps, and one in three of
// those that programs can feel is confined to the region. They last longer than most faults, so as to cover a start and a bake.
func (w *generator) drawOutage(region string) *scenario.Fault {
	rng := w.rng
	if len(w.unplayed) == 0 {
		w.unplayed = []string{scenario.OfStart, scenario.OfHealth, scenario.OfRequests, scenario.OfBuilds, scenario.OfGit}
		rng.Shuffle(len(w.unplayed), func(i, j int) { w.unplayed[i], w.unplayed[j] = w.unplayed[j], w.unplayed[i] })
	}
	length := pick(rng, []time.Duration{between(rng, 1, 4), between(rng, 4, 12), between(rng, 12, 30)})
	f := &scenario.Fault{Do: scenario.Outage, Of: w.unplayed[0], For: new(scenario.Seconds(length.Seconds()))}
	w.unplayed = w.unplayed[1:]
	if rng.IntN(3) == 0 {
		f.Flap = *f.For / scenario.Seconds(3+rng.IntN(6))
	}
	if rng.IntN(3) == 0 && f.Of != scenario.OfBuilds && f.Of != scenario.OfGit {
		f.Target.Region = region
	}
	return f
}
