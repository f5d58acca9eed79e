package track

import (
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// editNotes replaces a rollout's notes by a copy, which the caller may change.
func editNotes(r *api.Rollout) *api.HostNotes {
	old := r.HostNotes
	r.HostNotes = &api.HostNotes{
		Slow: old.GetSlow(), Left: old.GetLeft(), Failed: old.GetFailed(), Victims: old.GetVictims(), FinishedWaves: slices.Clip(old.GetFinishedWaves()),
		SilentBeforeSwitch: old.GetSilentBeforeSwitch(),
	}
	return r.HostNotes
}

// noteHosts takes the leader's notes about the hosts of the running rollout, and changes its count to match.
func (tr Editor) noteHosts(notes *api.HostNotes) error {
	r := tr.Running()
	sets, err := fleet.DecodeHostSets(notes.Slow, notes.Left, notes.Failed, notes.Victims, notes.SilentBeforeSwitch)
	if err != nil {
		return rejection.Invalidf("%v", err)
	} else if r == nil || !tr.registry.NotesHosts() {
		return rejection.Conflictf("%s has no running rollout that takes notes", tr.Name())
	}
	countable, slowBefore := CountableIn(r), fleet.Hosts(r.HostNotes.GetSlow())
	left := roaring.And(sets[1], countable)
	for number := range roaring.Values(left) {
		if !tr.registry.Host(number).GetLeft() {
			return rejection.Conflictf("%s has not left the fleet", tr.registry.Host(number).GetName())
		}
	}
	kept := editNotes(r)
	kept.Slow, kept.Left = fleet.EncodeIfAny(sets[0]), fleet.EncodeIfAny(roaring.Or(fleet.Hosts(kept.Left), left))
	kept.Failed, kept.Victims = fleet.EncodeIfAny(sets[2]), fleet.EncodeIfAny(sets[3])
	if notes.SilentBeforeSwitch != nil {
		kept.SilentBeforeSwitch = fleet.EncodeHosts(sets[4])
	}
	tr.divideCount(roaring.AndNot(countable, left))

	if !left.IsEmpty() {
		tr.registry.RecordRoutine(orders.ByTrain, "stopped counting hosts that have left the fleet, in rollout %s of %s: %s",
			r.Id, tr.Name(), strings.Join(tr.registry.HostNames(left), ", "))
	}
	if added := tr.registry.HostNames(roaring.AndNot(fleet.Hosts(r.HostNotes.Slow), slowBefore)); len(added) > 0 {
		tr.registry.RecordRoutine("rollout.ignore_slow of "+tr.Name(), "stopped counting hosts that are %v behind, in rollout %s: %s",
			fleet.Millis(tr.Spec.Policy.IgnoreSlow.GetAfterMs()), r.Id, strings.Join(added, ", "))
	}
	return nil
}
