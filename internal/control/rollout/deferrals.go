package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// tidyEvery is how often a goal may be changed only to drop deferred hosts that have nothing left to do. Every host is sent such a goal.
const tidyEvery = time.Minute

// deferrals decides the turns that are no part of a wave or a rollback. It takes a turn back if the host has yet to use it, and has
// fallen silent or become one of its shard's last replicas. It gives turns to the hosts that were deferred, and to those that are to drain.
type deferrals struct {
	*replicas
	next   perLook[turnChanges]
	tidyAt time.Duration
}

// turnChanges is an api.ChangeTurns that is being decided. Any of its sets may be nil.
type turnChanges struct {
	deferred, resumed, drained, undrained *roaring.Bitmap
	// needed are due for a turn, and get none for their shards' sake.
	needed *roaring.Bitmap
	// stranded would get none in a new rollout either, until other replicas return.
	stranded *roaring.Bitmap
	// atRisk means that a host which has a turn may be one of its shard's last replicas.
	atRisk bool
}

// decide returns the next command, or nil.
func (d *deferrals) decide(svc *state.Service) *api.Command {
	if d.goal == nil {
		return nil
	}
	c, changes := d.changes(svc), false
	if svc.DeferredHosts != nil && d.now() < d.tidyAt {
		d.wakeAt(svc.Name(), d.tidyAt)
	}
	encode := func(hosts *roaring.Bitmap) []byte {
		if hosts == nil || hosts.IsEmpty() {
			return nil
		}
		changes = true
		return fleet.EncodeHosts(hosts)
	}
	change := &api.ChangeTurns{Defer: encode(c.deferred), Resume: encode(c.resumed), Drain: encode(c.drained), Undrain: encode(c.undrained)}
	if !changes {
		return nil
	}
	return &api.Command{Kind: &api.Command_ChangeTurns{ChangeTurns: change}}
}

func (d *deferrals) changes(svc *state.Service) turnChanges {
	return d.next.get(d.replicas, func() turnChanges {
		if !d.hadTimeForReports() {
			return turnChanges{atRisk: d.mayHaveInheritedRisk(svc)}
		}
		c := d.takeBack(svc)
		if c.deferred.IsEmpty() && c.undrained.IsEmpty() && !state.TakingTurnsBack(svc.Turns) {
			c = d.giveTurns(svc)
		}
		c.stranded = d.findStranded(svc)
		return c
	})
}

// mayHaveInheritedRisk reports whether an earlier leader has given a turn to a host whose other replicas have yet to report to this one.
func (d *deferrals) mayHaveInheritedRisk(svc *state.Service) bool {
	hasTurn := roaring.Or(state.Hosts(svc.Turns.GetAdmitted()), d.state.Drained(svc))
	hasTurn.AndNot(roaring.FastOr(d.steady, d.onGoal, roaring.AndNot(d.reports.reportingOn(svc.Name()), d.healthy)))
	floors := d.floors(fleet.LabelBounds(turnPolicy(svc)))
	for host := range roaring.Values(hasTurn) {
		if !floors.canSpare(host) {
			return true
		}
	}
	return false
}

// withholds reports whether a permit must wait, because it could stop such a host before its turn has been taken back. Those for good
// releases never do, since hosts that are down need them.
func (d *deferrals) withholds(svc *state.Service, want *api.Activation) bool {
	isCandidate := svc.Running() != nil && want.Release == svc.Running().Release.Id && want.Release != svc.Running().Previous.GetId()
	hasYetToLook := d.next.look == 0 && fleet.KeepsReplicas(turnPolicy(svc))
	return (hasYetToLook || d.last().atRisk) && (isCandidate || want.Group == fleet.DrainedGroup)
}

func (d *deferrals) takeBack(svc *state.Service) turnChanges {
	drained := state.Hosts(svc.DrainedHosts)
	c := turnChanges{deferred: roaring.New(), undrained: roaring.AndNot(drained, d.state.OrderedToDrain())}
	if !fleet.KeepsReplicas(turnPolicy(svc)) {
		return c
	}
	bounds, mayWait := fleet.LabelBounds(turnPolicy(svc)), roaring.New()
	for _, good := range svc.Good() {
		mayWait.Or(d.healthyOn(svc, good.Id))
	}
	mayWait.AndNot(svc.Deferred())
	toHold := roaring.And(mayWait, d.heldBehind(svc))
	if state.TakingTurnsBack(svc.Turns) {
		bounds = boundsBack(svc, keptInAHurry)
		mayWait.Or(roaring.And(state.Hosts(svc.Turns.Admitted), d.healthyOn(svc, svc.Turns.Leaving...)))
	}
	mayWait.Or(roaring.And(drained, d.healthy))
	mayWait.And(roaring.AndNot(d.members, roaring.Or(d.steady, d.onGoal)))

	d.witnesses.unusedTurns.Or(roaring.AndNot(mayWait, d.behind))
	floors := d.floors(bounds)
	last := filter(mayWait, func(host uint32) bool { return !floors.canSpare(host) })
	if c.atRisk = !last.IsEmpty(); c.atRisk || !toHold.IsEmpty() {
		d.quietUntil = d.now() + fleet.PermitDrain + fleet.ReportEvery
	}
	c.undrained.Or(roaring.And(last, drained))
	c.deferred = roaring.AndNot(last, drained)
	c.deferred.Or(toHold)
	if absent := d.reports.Absent(); absent != nil && svc.Stable() != nil && !d.tooSoon(svc) {
		hasNoTurn := roaring.FastOr(drained, svc.Deferred(), state.Hosts(svc.Turns.GetWaiting()))
		c.deferred.Or(roaring.AndNot(roaring.FastAnd(absent, d.unconfirmed, d.members), hasNoTurn))
	}
	return c
}

// heldBehind returns the hosts that are to stay on an older release for now, so that their shards can rely on them while others take
// turns. A later stage's replicas would otherwise keep from the first stage the very release that may mend them.
func (d *deferrals) heldBehind(svc *state.Service) *roaring.Bitmap {
	behind := roaring.And(d.behind, d.healthy)
	if behind.IsEmpty() || state.TakingTurnsBack(svc.Turns) {
		return roaring.New()
	}
	waiting := roaring.Or(state.Hosts(svc.Turns.GetWaiting()), d.state.ToDrain(svc))
	waiting.AndNot(d.state.SetAside(svc))
	for _, pin := range svc.CurrentPins() {
		if pin.Ending == nil {
			waiting.Or(d.state.YetToSwitch(svc, pin))
		} else {
			waiting.Or(state.HostsOnPin(pin))
		}
	}
	waiting.And(d.healthy)
	return roaring.And(roaring.AndNot(behind, waiting), d.otherReplicas(svc, waiting))
}

func (d *deferrals) giveTurns(svc *state.Service) turnChanges {
	deferred, toDrain := svc.Deferred(), roaring.AndNot(d.state.ToDrain(svc), d.state.Drained(svc))
	// A host that is down needs no turn to start its release, and stays deferred in case it comes up on another.
	late := roaring.FastAnd(deferred, d.healthy, d.holding)
	late.AndNot(roaring.FastOr(d.onGoal, toDrain, d.heldBehind(svc)))
	if svc.Running().GetPausedBy() != "" {
		late.Clear()
	}

	budget := d.idleBudget(svc)
	down := roaring.AndNot(toDrain, d.healthy)
	c := turnChanges{drained: roaring.Or(roaring.And(down, d.ended), budget.spared(roaring.AndNot(down, d.ended)))}
	c.drained.Or(budget.choose(roaring.And(toDrain, d.healthy)))
	if c.resumed = roaring.New(); c.drained.IsEmpty() {
		c.resumed.Or(d.chooseStops(svc, late))
	}
	c.needed = budget.needed(roaring.AndNot(roaring.Or(late, toDrain), roaring.Or(c.drained, c.resumed)))
	if d.tooSoon(svc) {
		return turnChanges{needed: c.needed}
	}
	// The others are canaries, or have left the service.
	outside := roaring.AndNot(deferred, d.members)
	c.resumed.Or(roaring.Or(roaring.AndNot(outside, d.healthy), budget.spared(roaring.And(outside, d.healthy))))
	if done := roaring.And(deferred, d.onGoal); !done.IsEmpty() && d.now() >= d.tidyAt {
		c.resumed.Or(done)
		d.tidyAt = d.now() + tidyEvery
	}
	return c
}

// idleBudget is the budget for the turns of hosts in any stage.
func (r *replicas) idleBudget(svc *state.Service) *turnBudget {
	policy, down := turnPolicy(svc), roaring.AndNot(roaring.And(r.state.Counted(svc), r.reports.Present()), r.healthy)
	down.AndNot(r.unstarted)
	return r.budget(policy.MaxUnavailable, fleet.LabelBounds(policy), r.members, down)
}

// chooseStops returns those of some hosts that may be assigned another release now.
func (t *term) chooseStops(svc *state.Service, candidates *roaring.Bitmap) *roaring.Bitmap {
	r := t.service(svc.Name()).replicas
	if !fleet.BoundsSwitching(turnPolicy(svc)) {
		return candidates
	} else if r.tooSoon(svc) {
		return roaring.New()
	}
	budget := r.idleBudget(svc)
	// A host that is down has nothing to lose. But one that is silent may still be serving, and a pinned release may be about to get ready.
	// No deferral would keep that.
	down := roaring.AndNot(candidates, r.healthy)
	chosen := roaring.AndNot(roaring.And(down, t.reports.Present()), roaring.AndNot(t.state.Pinned(svc), r.ended))
	chosen.Or(budget.spared(roaring.AndNot(down, chosen)))
	return roaring.Or(chosen, budget.choose(roaring.And(candidates, r.healthy)))
}

// downAmong returns an api.Command's defer_too, for some hosts that it switches.
func (r *replicas) downAmong(svc *state.Service, hosts []byte) []byte {
	if hosts == nil || !fleet.KeepsReplicas(turnPolicy(svc)) {
		return nil
	}
	return fleet.EncodeHosts(roaring.AndNot(state.Hosts(hosts), r.healthy))
}

// findStranded looks only at the shards that lack a replica.
func (d *deferrals) findStranded(svc *state.Service) *roaring.Bitmap {
	if !fleet.KeepsReplicas(svc.Spec.Policy) {
		return nil
	}
	able, stranded := roaring.And(d.members, d.reports.Present()), roaring.New()
	able.AndNot(roaring.Or(d.state.Drained(svc), d.reports.hosts(svc.Name(), api.Fact_KIND_BLOCKED, "")))
	denseAble := able.ToDense()
	for _, bound := range fleet.LabelBounds(svc.Spec.Policy) {
		index, seen := d.shardsBy(bound.Label), map[*shard]bool{}
		for host := range roaring.Values(roaring.AndNot(d.members, able)) {
			s := index.ofHost[host]
			if !seen[s] && s.name != "" && s.countIn(denseAble) <= bound.Keep {
				stranded.AddMany(s.hosts)
			}
			seen[s] = true
		}
	}
	return roaring.FastAnd(stranded, able, d.healthy, d.state.Counted(svc))
}

// strandedHosts returns the healthy hosts that no rollout could switch until other replicas of their shards return.
func (t *term) strandedHosts(svc *state.Service) *roaring.Bitmap {
	return cmp.Or(t.service(svc.Name()).deferrals.last().stranded, roaring.New())
}

// last returns what was decided at the last look. Unlike changes, it may be called between steps.
func (d *deferrals) last() turnChanges {
	if d.goal == nil {
		return turnChanges{}
	}
	return d.next.value
}

// neededReplicas returns the hosts that are due to switch or to drain, and wait for their shards' sake.
func (s *service) neededReplicas(svc *state.Service) *roaring.Bitmap {
	needed := cmp.Or(s.deferrals.last().needed, roaring.New())
	if state.TakingTurnsBack(svc.Turns) && s.turnsBack.value.needed != nil {
		return roaring.Or(needed, s.turnsBack.value.needed)
	} else if p := s.running(svc); p != nil {
		return roaring.Or(needed, p.neededInWaves())
	} else if stranded := s.deferrals.last().stranded; stranded != nil && len(svc.Queue()) > 0 {
		return roaring.Or(needed, stranded)
	}
	return needed
}

// turnsMark stands in a StatusMark for the hosts that wait to drain, and for those that their shards need.
func (s *service) turnsMark(svc *state.Service) uint64 {
	if s.replicas.goal == nil {
		return 0
	}
	return 3*s.state.ToDrain(svc).Checksum() + s.neededReplicas(svc).Checksum()
}

// shardThatNeeds names a shard that cannot spare a host, or is empty.
func (t *term) shardThatNeeds(svc *state.Service, host uint32) string {
	r := t.service(svc.Name()).replicas
	if r.goal == nil {
		return ""
	}
	return r.floors(fleet.LabelBounds(turnPolicy(svc))).neededBy(host)
}

func (t *term) whyNeeded(svc *state.Service, host uint32) string {
	return fmt.Sprintf("waits, since %s has no healthy replica to spare", cmp.Or(t.shardThatNeeds(svc, host), "its shard"))
}

// endDrains ends the drains that have lasted as long as their orders said.
func (p *presence) endDrains(out *Effects) {
	if p.now() < p.checkDrainsAt || !p.durability.mayDecide() {
		return
	}
	p.checkDrainsAt = p.now() + checkReturnsEvery
	if expired := p.state.ExpiredDrains(p.stamp.FleetMs); !expired.IsEmpty() {
		p.drains.propose(out, p.stamp, &Proposal{Command: &api.Command{Kind: &api.Command_EndDrains{EndDrains: fleet.EncodeHosts(expired)}}})
	}
}
