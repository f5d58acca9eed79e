package rollout

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/control/track"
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
	deferred, resumed, drained, undrained, granted, grantsEnded, settled *roaring.Bitmap
	// needed are due for a turn, and get none for their shards' sake.
	needed *roaring.Bitmap
	// stranded would get none in a new rollout either, until other replicas return.
	stranded *roaring.Bitmap
	// atRisk means that a host which has a turn may be one of its shard's last replicas.
	atRisk bool
	// due means that some host is waiting for one of these turns.
	due bool
}

// decide returns the next command, or nil.
func (d *deferrals) decide(svc *state.Service) *api.Command {
	if d.goal == nil {
		return nil
	}
	c, changes := d.changes(svc), false
	if svc.DeferredHosts != nil && d.Now() < d.tidyAt {
		d.WakeAt(svc.Name(), d.tidyAt)
	}
	encode := func(hosts *roaring.Bitmap) []byte {
		if hosts == nil || hosts.IsEmpty() {
			return nil
		}
		changes = true
		return fleet.EncodeHosts(hosts)
	}
	change := &api.ChangeTurns{
		Defer: encode(c.deferred), Resume: encode(c.resumed), Drain: encode(c.drained), Undrain: encode(c.undrained),
		Grant: encode(c.granted), EndGrant: encode(c.grantsEnded), Settle: encode(c.settled),
	}
	if !changes {
		return nil
	}
	return &api.Command{Kind: &api.Command_ChangeTurns{ChangeTurns: change}}
}

func (d *deferrals) changes(svc *state.Service) turnChanges {
	return d.next.get(d.replicas, func() turnChanges {
		if !d.HadTimeForReports() {
			return turnChanges{atRisk: d.mayHaveInheritedRisk(svc)}
		}
		c := d.takeBack(svc)
		if c.deferred.IsEmpty() && c.undrained.IsEmpty() {
			c = d.nextTurns(svc)
		}
		c.stranded, c.settled = d.findStranded(svc), d.settled(svc)
		return c
	})
}

// nextTurns answers the hosts that have asked for turns and, if that changes nothing, goes on to the others.
func (d *deferrals) nextTurns(svc *state.Service) turnChanges {
	answers := d.answerRequests(svc)
	changesGrants := answers.due && !(answers.granted.IsEmpty() && answers.grantsEnded.IsEmpty())
	if changesGrants || track.TakingTurnsBack(svc.Turns) {
		return answers
	}
	c := d.giveTurns(svc)
	if c.due = c.due || answers.due; answers.needed != nil {
		c.needed.Or(answers.needed)
	}
	return c
}

// mayHaveInheritedRisk reports whether an earlier leader has given a turn to a host whose other replicas have yet to report to this one.
func (d *deferrals) mayHaveInheritedRisk(svc *state.Service) bool {
	hasTurn := roaring.Or(fleet.Hosts(svc.Turns.GetAdmitted()), svc.Drained())
	hasTurn.AndNot(roaring.FastOr(d.steady, d.onGoal, roaring.AndNot(d.Reports.ReportingOn(svc.Name()), d.healthy)))
	floors := d.floors(fleet.LabelBounds(svc.TurnPolicy()))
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
	hasYetToLook := d.next.look == 0 && fleet.KeepsReplicas(svc.TurnPolicy())
	return (hasYetToLook || d.last().atRisk) && (isCandidate || svc.IsTried(want.Release) || want.Group == fleet.DrainedGroup)
}

func (d *deferrals) takeBack(svc *state.Service) turnChanges {
	drained := fleet.Hosts(svc.DrainedHosts)
	drained.AndNot(d.State.OffRecord(drained)) // A host that a restore has forgotten gets its order back with its record.
	c := turnChanges{deferred: roaring.New(), undrained: roaring.AndNot(drained, d.State.OrderedToDrain())}
	switch {
	case drained.IsEmpty():
	case fleet.IsDataService(svc.Spec.Run):
		c.undrained.Or(roaring.And(drained, d.withUndrainedReader(svc)))
	case fleet.BoundsSwitching(svc.TurnPolicy()): // A host that seemed to be down has taken no place. If it serves after all, it needs one.
		servesAfterAll := roaring.AndNot(roaring.FastAnd(drained, d.members, d.healthy), d.switching.hosts)
		c.undrained.Or(servesAfterAll)
		if c.atRisk = !servesAfterAll.IsEmpty(); c.atRisk {
			d.quietUntil = d.Now() + fleet.PermitDrain + fleet.ReportEvery
		}
	}
	if !fleet.KeepsReplicas(svc.TurnPolicy()) {
		return c
	}
	bounds, mayWait := fleet.LabelBounds(svc.TurnPolicy()), roaring.Or(d.onGood, d.healthyOn(svc, svc.ReleasesDeferralsCover()...))
	mayWait.AndNot(svc.Deferred())
	toHold := roaring.And(mayWait, d.heldBehind(svc))
	if track.TakingTurnsBack(svc.Turns) {
		bounds = boundsBack(svc, keptInAHurry)
		mayWait.Or(roaring.And(fleet.Hosts(svc.Turns.Admitted), d.healthyOn(svc, svc.Turns.Leaving...)))
	}
	if mayWait.AndNot(roaring.Or(drained, svc.Granted())); !fleet.IsDataService(svc.Spec.Run) { // Data is drained only after its readers.
		mayWait.Or(roaring.And(drained, d.healthy))
	}
	mayWait.And(roaring.AndNot(d.members, roaring.Or(d.steady, d.onGoal)))

	d.witnesses.unusedTurns.Or(roaring.AndNot(mayWait, d.behind))
	floors := d.floors(bounds)
	last := filter(mayWait, func(host uint32) bool { return !floors.canSpare(host) })
	last.Or(d.neededByReaders(svc, mayWait))
	if c.atRisk = c.atRisk || !last.IsEmpty(); c.atRisk || !toHold.IsEmpty() {
		d.quietUntil = d.Now() + fleet.PermitDrain + fleet.ReportEvery
	}
	c.undrained.Or(roaring.And(last, drained))
	c.deferred = roaring.AndNot(last, drained)
	c.deferred.Or(toHold)
	if absent := d.Reports.Absent(); absent != nil && svc.Stable() != nil && !d.tooSoon(svc) {
		hasNoTurn := roaring.FastOr(drained, svc.Deferred(), fleet.Hosts(svc.Turns.GetWaiting()))
		c.deferred.Or(roaring.AndNot(roaring.FastAnd(absent, d.unconfirmed, d.members), hasNoTurn))
	}
	return c
}

// heldBehind returns the hosts that are to stay on an older release for now, so that their shards can rely on them while others take
// turns. A later stage's replicas would otherwise keep from the first stage the very release that may mend them.
func (d *deferrals) heldBehind(svc *state.Service) *roaring.Bitmap {
	behind := roaring.And(d.behind, d.healthy)
	if behind.IsEmpty() || track.TakingTurnsBack(svc.Turns) {
		return roaring.New()
	}
	waiting := roaring.Or(fleet.Hosts(svc.Turns.GetWaiting()), svc.ToDrain())
	waiting.AndNot(svc.Drained())
	waiting.Or(roaring.AndNot(roaring.And(svc.Deferred(), d.holding), roaring.Or(behind, d.onGoal)))
	waiting.Or(roaring.AndNot(roaring.And(svc.Deferred(), svc.Members()), d.members)) // It stands in for canaries.
	waiting.And(d.healthy)
	held, waitingSet := roaring.New(), &countedSet{hosts: waiting}
	for _, bound := range fleet.LabelBounds(svc.TurnPolicy()) {
		for s := range d.shardsBy(bound.Label).shardsOf(behind) {
			if bound.Keep > 0 && s.countIn(waitingSet) > 0 {
				held.AddMany(slices.Collect(s.among(behind)))
			}
		}
	}
	return held
}

func (d *deferrals) giveTurns(svc *state.Service) turnChanges {
	deferred, toDrain := svc.Deferred(), roaring.AndNot(svc.ToDrain(), svc.Drained())
	toDrain.Remove(svc.PermittedRun().GetHostNumber()) // A single run is left to finish.
	// A host that is down needs no turn to start its release, and stays deferred in case it comes up on another.
	late := roaring.FastAnd(deferred, d.healthy, d.holding)
	late.AndNot(roaring.FastOr(d.onGoal, toDrain, d.heldBehind(svc), svc.Granted()))
	// The others stand in for canaries, or have left the service.
	outside := roaring.AndNot(deferred, d.members)
	borrowed := roaring.FastAnd(outside, svc.Members(), d.healthy)
	late.Or(borrowed)
	if svc.Running().GetPausedBy() != "" {
		late.Clear()
	}

	budget := d.idleBudget(svc)
	c := turnChanges{drained: d.chooseDrains(svc, toDrain, budget), resumed: roaring.New()}
	if c.drained.IsEmpty() && budget.taken.IsEmpty() {
		c.resumed = d.withinProgramsBounds(svc, budget.choose(d.programsHaveRoomFor(svc, late)))
	}
	c.due = !late.IsEmpty() || !toDrain.IsEmpty()
	c.needed = budget.needed(roaring.AndNot(roaring.Or(late, toDrain), roaring.Or(c.drained, c.resumed)))
	if d.tooSoon(svc) {
		return turnChanges{needed: c.needed, due: c.due || !deferred.IsEmpty()}
	}
	c.resumed.Or(roaring.AndNot(outside, borrowed))
	if done := roaring.And(deferred, d.onGoal); !done.IsEmpty() && d.Now() >= d.tidyAt {
		c.resumed.Or(done)
		d.tidyAt = d.Now() + tidyEvery
	}
	return c
}

// findStranded looks only at the shards that lack a replica.
func (d *deferrals) findStranded(svc *state.Service) *roaring.Bitmap {
	if !fleet.KeepsReplicas(svc.Spec.Policy) {
		return nil
	}
	able, stranded := roaring.And(d.members, d.Reports.Present()), roaring.New()
	able.AndNot(roaring.Or(svc.Drained(), d.Reports.Hosts(svc.Name(), api.Fact_KIND_BLOCKED, "")))
	ableSet, members := &countedSet{hosts: able}, &countedSet{hosts: d.members}
	for _, bound := range fleet.LabelBounds(svc.Spec.Policy) {
		for s := range d.shardsBy(bound.Label).shardsOf(roaring.AndNot(d.members, able)) {
			if s.countIn(ableSet) <= bound.KeptOf(s.countIn(members)) {
				stranded.AddMany(slices.Collect(s.among(able)))
			}
		}
	}
	return roaring.FastAnd(stranded, able, d.healthy, svc.Counted())
}

// last returns what was decided at the last look. Unlike changes, it may be called between steps.
func (d *deferrals) last() turnChanges {
	if d.goal == nil {
		return turnChanges{}
	}
	return d.next.value
}
