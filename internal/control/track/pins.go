package track

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// A pin keeps some hosts on a release that has succeeded. They have a permit group of their own, no rollout counts or reaches them, and
// they have no fallback. A pin never keeps a release that has been rolled back, or a secret that its stage has replaced.
//
// A pin whose hosts are in an open wave or a canary run waits, and then holds them on the stable release. It takes hold, and lets go,
// in a command of its own, since both wait for permits to run out and no rollback may. pinorders.go has the operators' orders.

// A Holding is some hosts, and the release that they run while no rollout reaches them. The release may be nil.
type Holding struct {
	Hosts   *roaring.Bitmap
	Release *api.Release
}

// Holdings returns one for each stage, and then one for each pin that has taken hold. Every member is in exactly one.
func (tr *Track) Holdings() (all []Holding) {
	for stage := range tr.Stages {
		all = append(all, Holding{tr.HostsIn(stage), tr.StableIn(stage)})
	}
	for _, pin := range tr.Pins {
		if pin.Release != nil {
			all = append(all, Holding{tr.HostsOfPin(pin), pin.Release})
		}
	}
	return all
}

// HostsOfPin returns those of a pin's hosts that are still members.
func (tr *Track) HostsOfPin(pin *api.Pin) *roaring.Bitmap {
	return roaring.And(fleet.Hosts(pin.Hosts), tr.Members())
}

// Pinned returns the hosts of the pins that have taken hold. Some may no longer be members.
func (tr *Track) Pinned() *roaring.Bitmap {
	hosts := roaring.New()
	for _, pin := range tr.Pins {
		if pin.Release != nil {
			hosts.Or(fleet.Hosts(pin.Hosts))
		}
	}
	return hosts
}

// CountedOrPinned returns the members that are expected to be up: those that a rollout would count, if none were pinned.
func (tr *Track) CountedOrPinned() *roaring.Bitmap {
	hosts := tr.Counted()
	hosts.Or(roaring.AndNot(roaring.And(tr.Pinned(), tr.Members()), tr.registry.Excluded()))
	hosts.AndNot(tr.Drained())
	return hosts
}

// pinnedOrWaiting returns the hosts of all pins.
func (tr *Track) pinnedOrWaiting() *roaring.Bitmap {
	hosts := roaring.New()
	for _, pin := range tr.Pins {
		hosts.Or(fleet.Hosts(pin.Hosts))
	}
	return hosts
}

// PinnedReleases returns the releases that pins hold.
func (tr *Track) PinnedReleases() (releases []*api.Release) {
	for _, pin := range tr.Pins {
		if pin.Release != nil {
			releases = append(releases, pin.Release)
		}
	}
	return releases
}

// stableFor returns the stable release of a pin's stage. If labels have since put its hosts in several, it is that of the last.
func (tr *Track) stableFor(pin *api.Pin) *api.Release {
	stage := tr.LastStage()
	for stage > 0 && !tr.HostsPlacedIn(stage).Intersects(fleet.Hosts(pin.Hosts)) {
		stage--
	}
	return tr.StableIn(stage)
}

// pinAssignments gives each pin's hosts its release. Those that wait for their turn to switch may keep what they have until then.
func (tr *Track) pinAssignments() (assignments []*api.Assignment) {
	for _, pin := range tr.Pins {
		if pin.Release == nil {
			continue
		}
		all := &api.Assignment{Hosts: pin.Hosts, Group: fleet.PinGroupPrefix + pin.Id, Release: pin.Release, Good: &api.GoodReleases{Stable: pin.Release}}
		if !slices.ContainsFunc(tr.prefetches(), func(p *api.Stage) bool { return p.Build == pin.Release.Build }) {
			all.Stage = []*api.Stage{{Build: pin.Release.Build, SizeBytes: pin.Release.SizeBytes, ForGroup: true}}
		}
		assignments = append(assignments, tr.tryoutAssignments(pin, all)...)
		if t := tr.Turns; TakingTurnsBack(t) && fleet.Hosts(t.Waiting).Intersects(fleet.Hosts(pin.Hosts)) {
			waiting := fleet.ShallowCopy(all)
			waiting.Hosts = fleet.EncodeHosts(roaring.And(fleet.Hosts(t.Waiting), fleet.Hosts(pin.Hosts)))
			waiting.Leaving, waiting.LeaveWithinMs = t.Leaving, tr.lastTurnMs()-t.BeganFleetMs
			assignments = append(assignments, waiting)
		}
		assignments = append(assignments, all)
	}
	return assignments
}

// offStable returns the hosts that may be assigned something other than their stable release: those that the running rollout has
// reached, and those in a group of canaries.
func (tr *Track) offStable() *roaring.Bitmap {
	hosts := fleet.Hosts(tr.WaveHosts)
	if r := tr.Running(); r != nil && InLastWave(r) {
		hosts = tr.HostsIn(int(r.StageIndex))
	}
	if !TakingTurnsBack(tr.Turns) {
		hosts.AndNot(fleet.Hosts(tr.Turns.GetWaiting()))
	}
	for _, g := range tr.CanaryGroups {
		hosts.Or(fleet.Hosts(g.Hosts))
	}
	return hosts
}

func (tr *Track) mayTakeHold(pin *api.Pin) bool {
	return pin.Release == nil && tr.stableFor(pin) != nil && !tr.offStable().Intersects(fleet.Hosts(pin.Hosts))
}

// mayMovePinned reports whether pinned hosts may switch for another reason than a rollback. They do so only while no others are
// switching, so that rollout.max_unavailable holds for all together.
func (tr *Track) mayMovePinned() bool { return tr.Running() == nil && tr.Turns == nil }

// withStagesSecrets returns a pin's release with the newer versions of its secrets that have succeeded in its stage.
func (tr *Track) withStagesSecrets(pin *api.Pin) *api.Release {
	if len(fleet.SecretRefs(pin.Release.GetRun())) == 0 {
		return pin.Release
	}
	stable := tr.stableFor(pin).GetRun()
	return WithVersions(pin.Release, func(ref *api.SecretRef) *api.Secret {
		now := VersionIn(stable, ref.Name)
		if now == nil { // No rollout in its stage will bring a version.
			newest := tr.versionToKeep(ref, nil)
			now = &api.SecretRef{Version: newest.GetVersion(), Id: newest.GetId()}
		}
		if now.GetVersion() <= ref.Version || tr.changeOf(now.Id).GetHeld() || tr.shutsOut(pin.Release.Run, stable, ref.Name) {
			return nil
		}
		return tr.secret(now.Id)
	})
}

// pinsNeedTending reports whether tendPins has something to do.
func (tr *Track) pinsNeedTending() bool {
	return slices.ContainsFunc(tr.Pins, func(pin *api.Pin) bool {
		return tr.mayTakeHold(pin) || tr.mayMovePinned() && (pin.Leaving != nil || tr.withStagesSecrets(pin) != pin.Release)
	})
}

// tendPins does what has had to wait: it lets unpinned hosts go, gives the others their new secrets, and has waiting pins take hold.
func (tr Editor) tendPins() {
	if tr.mayMovePinned() {
		for _, pin := range slices.Clone(tr.Pins) {
			left, moving := pin.Release, fleet.Hosts(pin.Leaving)
			if pin.Release = tr.withStagesSecrets(pin); pin.Release != left {
				moving = fleet.Hosts(pin.Hosts)
			}
			tr.takeOutOfPin(pin, fleet.Hosts(pin.Leaving))
			if !moving.IsEmpty() {
				// Nothing is wrong with what they leave, so they have as long as a rollout, and none is ever overdue.
				ends := tr.registry.FleetTime() + fleet.TimeAllowed(tr.Spec.Policy)
				tr.beginTurnsBack(&api.Recall{Release: left.Id, Hosts: fleet.EncodeHosts(tr.notHolding(left, moving)), LastCallFleetMs: ends.Milliseconds()})
			}
		}
	}
	tr.holdWaitingPins()
}

// notHolding returns those of some hosts whose holding is of another release.
func (tr *Track) notHolding(r *api.Release, among *roaring.Bitmap) *roaring.Bitmap {
	hosts := roaring.New()
	for _, holding := range tr.Holdings() {
		if holding.Release.GetId() != r.Id {
			hosts.Or(roaring.And(holding.Hosts, among))
		}
	}
	return hosts
}

func (tr Editor) holdWaitingPins() {
	for _, pin := range tr.Pins {
		if !tr.mayTakeHold(pin) {
			continue
		}
		pin.Release = tr.stableFor(pin)
		hosts := fleet.Hosts(pin.Hosts)
		tr.Uncount(hosts)
		if t := tr.Turns; t != nil && !TakingTurnsBack(t) {
			t.Waiting = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(t.Waiting), hosts))
		}
	}
}

// takeOutOfPin ends a pin that has no other hosts.
func (tr Editor) takeOutOfPin(pin *api.Pin, hosts *roaring.Bitmap) {
	pin.Leaving = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(pin.Leaving), hosts))
	if pin.Hosts = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(pin.Hosts), hosts)); pin.Hosts == nil {
		tr.Pins = slices.DeleteFunc(tr.Pins, func(other *api.Pin) bool { return other == pin })
	}
}

// overridePins moves the pins whose release is being rolled back to the stable release of their stage, which must be the one that it
// returns to. It returns what their hosts are to leave.
func (tr Editor) overridePins(rolledBack func(*api.Release) bool) (left []Holding) {
	for _, pin := range slices.Clone(tr.Pins) {
		if pin.Release == nil || !rolledBack(pin.Release) {
			continue
		}
		bad, hosts := pin.Release, tr.HostsOfPin(pin)
		left, pin.Release = append(left, Holding{hosts, bad}), tr.stableFor(pin)
		tr.registry.Record(orders.ByTrain, "overrode the pin of %s in %s, since its release of build %s was rolled back",
			fleet.FirstNames(tr.registry.HostNames(hosts)), tr.Name(), fleet.Short(bad.Build))
		if !IsTryoutPin(pin) {
			tr.announcePin("pin.overridden", tr.DescribePin(pin, hosts))
		}
		if pin.Release == nil { // Its stage has none left, so it waits for the next success there.
			tr.takeOutOfPin(pin, fleet.Hosts(pin.Leaving))
		}
	}
	return left
}

// DescribePin describes some of a pin's hosts, as far as the record can.
func (tr *Track) DescribePin(pin *api.Pin, hosts *roaring.Bitmap) *api.PinStatus {
	const maxNamed = 10
	return &api.PinStatus{
		Id: pin.Id, By: pin.By, Reason: pin.Reason + tr.describeOtherClaims(pin), Since: fleet.ShallowCopy(pin.Since), Build: pin.Release.GetBuild(), Commit: pin.Release.GetCommit(),
		Hosts: uint32(fleet.Count(hosts)), Names: tr.registry.HostNames(fleet.FirstHosts(hosts, maxNamed)),
		Leaving: uint32(hosts.AndCardinality(fleet.Hosts(pin.Leaving))),
	}
}

func (tr Editor) announcePin(event string, pin *api.PinStatus) {
	tr.editBranch().Announce(tr.NewRolloutID(event+pin.Id), &api.Notice{Type: event, Pin: pin})
}

// AdoptPins replaces the pins on record by those of a goal, with what the record knows about them. The pins that are still waiting stay,
// since no goal shows them.
func (tr Editor) AdoptPins(inGoal []*api.Pin) {
	recorded := tr.Pins
	tr.Pins = nil
	for _, pin := range inGoal {
		known := lists.At(recorded, slices.IndexFunc(recorded, func(p *api.Pin) bool { return p.Id == pin.Id }))
		pin.By, pin.Reason, pin.Since = cmp.Or(known.GetBy(), orders.ByUnknown), known.GetReason(), cmp.Or(known.GetSince(), tr.registry.Now())
		pin.Claims = known.GetClaims()
		pin.Leaving = fleet.EncodeIfAny(roaring.And(fleet.Hosts(known.GetLeaving()), fleet.Hosts(pin.Hosts)))
		tr.Pins = append(tr.Pins, pin)
	}
	for _, pin := range recorded {
		if pin.Release == nil && !slices.ContainsFunc(inGoal, func(p *api.Pin) bool { return p.Id == pin.Id }) {
			tr.Pins = append(tr.Pins, pin)
			tr.takeOutOfPin(pin, tr.Pinned())
		}
	}
}
