package track

import (
	"cmp"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// A tryout runs unmerged code on a few hosts. It is made of two things that exist without it:
//
//   - a pin, which takes the hosts out of the service's rollouts, gives them a permit group, and lets them go again;
//   - a second Track on those hosts, whose only good release is the pin's. It has one rollout, under the usual rules.
//
// However that rollout ends, it bars nothing and its hosts go back to the pin's release. If the pin gets another release, as in a
// rollback, the tryout ends. The service's own track keeps the builds, the goal, the recalls and the provisional endings of all.
// tryoutorders.go has a tryout's life up to its start.

// keptTryouts is how many stay on record after their end. So does any other without which its build could be shipped.
const keptTryouts = 10

// Tryout returns the tryout with that id, or nil.
func (tr *Track) Tryout(id string) *api.TryoutRecord {
	return lists.At(tr.Tryouts, slices.IndexFunc(tr.Tryouts, func(t *api.TryoutRecord) bool { return t.Tryout.Id == id }))
}

// IsTryoutPin reports whether a pin has the hosts of a tryout, and so is no operator's.
func IsTryoutPin(pin *api.Pin) bool { return strings.HasPrefix(pin.Id, fleet.TryoutPrefix) }

// PinOf returns the pin that has a tryout's hosts, or nil.
func (tr *Track) PinOf(t *api.TryoutRecord) *api.Pin {
	return lists.At(tr.Pins, slices.IndexFunc(tr.Pins, func(pin *api.Pin) bool { return pin.Id == fleet.TryoutPrefix+t.Tryout.Id }))
}

// TryoutHosts returns the hosts of all tryouts, including those that have yet to leave one.
func (tr *Track) TryoutHosts() *roaring.Bitmap {
	hosts := roaring.New()
	for _, pin := range tr.Pins {
		if IsTryoutPin(pin) {
			hosts.Or(fleet.Hosts(pin.Hosts))
		}
	}
	return hosts
}

func rolloutOf(t *api.TryoutRecord) *api.Rollout { return lists.At(t.GetTrack().GetRollouts(), 0) }

func isRunning(t *api.TryoutRecord) bool { return rolloutOf(t) != nil && rolloutOf(t).Ending == nil }

// TryoutsTakeTurns reports whether the hosts of some tryout do.
func (tr *Track) TryoutsTakeTurns() bool {
	return slices.ContainsFunc(tr.Tryouts, func(t *api.TryoutRecord) bool { return t.Track.GetTurns() != nil })
}

// IsTried reports whether a running tryout has the release with this id.
func (tr *Track) IsTried(release string) bool {
	return slices.ContainsFunc(tr.Tryouts, func(t *api.TryoutRecord) bool { return isRunning(t) && rolloutOf(t).Release.Id == release })
}

// TryoutRollouts returns the rollout of each tryout that has started, oldest first.
func (tr *Track) TryoutRollouts() (rollouts []*api.Rollout) {
	for _, t := range tr.Tryouts {
		rollouts = append(rollouts, t.Track.GetRollouts()...)
	}
	return rollouts
}

// TrackOf returns the track of a tryout that has started. It is good until the service's record next changes.
func (tr *Track) TrackOf(t *api.TryoutRecord) *Track {
	own := New(tr.registry)
	Editor{own}.Follow(t.Track, true)
	own.main = tr
	Editor{own}.Derive()
	if pin := tr.PinOf(t); pin != nil {
		own.members = tr.HostsOfPin(pin)
	}
	return own
}

// Main returns the service's own track.
func (tr *Track) Main() *Track { return cmp.Or(tr.main, tr) }

// Owner returns the record of the track that has the rollout with this id. It is this one's unless a tryout has it.
func (tr *Track) Owner(rollout string) *api.ServiceRecord {
	return cmp.Or(tr.Tryout(rollout).GetTrack(), tr.ServiceRecord)
}

// Build returns one of the service's builds, or nil.
func (tr *Track) Build(id string) *api.Build { return tr.Main().Branch.Build(id) }

// editTrackOf changes a tryout's track, and takes over what the service keeps for all its tracks.
func (tr Editor) editTrackOf(t *api.TryoutRecord, edit func(own Editor) error) error {
	own := tr.TrackOf(t)
	err := edit(Editor{own})
	tr.ProvisionalEndings = append(tr.ProvisionalEndings, own.ProvisionalEndings...)
	tr.Recalls = lists.Newest(append(tr.Recalls, own.Recalls...), keptRecalls)
	own.ProvisionalEndings, own.Recalls = nil, nil
	return err
}

// applyToTryout carries out one of the leader's commands about a tryout.
func (tr Editor) applyToTryout(cmd *api.Command) error {
	t := tr.Tryout(cmd.Tryout)
	if t == nil {
		return rejection.NotFoundf("%s has no tryout %s", tr.Name(), cmd.Tryout)
	} else if t.Track == nil {
		return tr.prepareTryout(t, cmd)
	}
	return tr.editTrackOf(t, func(own Editor) error {
		failure := cmd.GetFail()
		blames := failure.GetCause() == api.Cause_CAUSE_VERDICT || failure.GetCause() == api.Cause_CAUSE_INCIDENT
		if blames && len(own.Running().GetWaves()) > 0 { // Nothing follows for the branch from code that is not on it.
			own.EndRolledBack(cmd.Decided, failure.Cause, failure.Reason)
			return nil
		}
		_, err := own.Apply(cmd)
		return err
	})
}

// tryoutAssignments returns those of a tryout's track, which go ahead of the assignment that its pin gives all of its hosts. It has that
// one fetch the tryout's build too.
func (tr *Track) tryoutAssignments(pin *api.Pin, all *api.Assignment) []*api.Assignment {
	t := tr.Tryout(strings.TrimPrefix(pin.Id, fleet.TryoutPrefix))
	if t.GetTrack() == nil {
		return nil
	}
	if r := rolloutOf(t); r.Ending == nil && !slices.ContainsFunc(tr.prefetches(), func(p *api.Stage) bool { return p.Build == r.Release.Build }) {
		all.Stage = append([]*api.Stage{tr.tryoutPrefetch(r.Release, pin.Release)}, all.Stage...)
	}
	assignments := tr.TrackOf(t).assignments()
	for _, a := range assignments {
		if a.Group, a.Good, a.Stage = all.Group, all.Good, all.Stage; a.AllHosts {
			a.AllHosts, a.Hosts = false, pin.Hosts
		}
	}
	return assignments
}

func (tr *Track) tryoutPrefetch(tried, held *api.Release) *api.Stage {
	prefetch := NewPrefetch(tried.Build, tried.SizeBytes, held.Build)
	prefetch.ForGroup = true
	return prefetch
}

// tryoutBuilds returns the builds of the tryouts that have yet to end.
func (tr *Track) tryoutBuilds() (releases []*api.Release) {
	for _, t := range tr.Tryouts {
		if t.Tryout.Build != "" && !fleet.TryoutHasEnded(t.Tryout) {
			releases = append(releases, &api.Release{Build: t.Tryout.Build})
		}
	}
	return releases
}

// ReleasesOffTrack returns the releases that pins hold, and those that tryouts run or are about to.
func (tr *Track) ReleasesOffTrack() []*api.Release {
	return append(tr.PinnedReleases(), tr.tryoutBuilds()...)
}

// stopTryout ends a tryout without a result, unless it has ended.
func (tr Editor) stopTryout(t *api.TryoutRecord, decided *api.Stamp, cause api.Cause, why string) {
	switch {
	case isRunning(t):
		_ = tr.editTrackOf(t, func(own Editor) error {
			own.EndRolledBack(decided, cause, why)
			return nil
		})
	case t.Track == nil && !fleet.TryoutHasEnded(t.Tryout):
		tr.concludeTryout(t, api.Tryout_STATE_STOPPED, why)
	}
}

// StopTryouts ends every tryout. One that is past its deadline gets the ending that a lost leader may have shown.
func (tr Editor) StopTryouts(decided *api.Stamp, why string) {
	for _, t := range tr.Tryouts {
		if isRunning(t) && tr.registry.FleetTime() >= GiveUpAt(rolloutOf(t)) {
			tr.GiveUp(rolloutOf(t))
		}
		tr.stopTryout(t, decided, api.Cause_CAUSE_OVERTAKEN, why)
	}
}

// UncountInTryouts is Uncount for the rollouts of tryouts.
func (tr Editor) UncountInTryouts(hosts *roaring.Bitmap) (changed bool) {
	for _, t := range tr.Tryouts {
		changed = isRunning(t) && (Editor{tr.TrackOf(t)}).Uncount(hosts) || changed
	}
	return changed
}

// concludeTryout gives a tryout its final state.
func (tr Editor) concludeTryout(t *api.TryoutRecord, state api.Tryout_State, outcome string) {
	t.Tryout.State, t.Tryout.Outcome, t.EndedFleetMs = state, fleet.Clip(outcome, rejection.MaxSentenceBytes), tr.registry.Now().FleetMs
	tr.announceTryout(t, "tryout."+fleet.TryoutState(t.Tryout))
	tr.registry.RecordRoutine(orders.ByTrain, "recorded that tryout %s of %s in %s has %s", t.Tryout.Id, t.Tryout.Ref, tr.Name(), fleet.TryoutState(t.Tryout))
}

func (tr Editor) announceTryout(t *api.TryoutRecord, event string) {
	tr.editBranch().Announce(t.Tryout.Id+"-"+event, &api.Notice{Type: event, Tryout: proto.CloneOf(t.Tryout)})
}

// resultOf says what an ending shows about the code that was tried.
func resultOf(r *api.Rollout) api.Tryout_State {
	switch e := r.Ending; {
	case e.Outcome == api.Outcome_OUTCOME_SUCCEEDED:
		return api.Tryout_STATE_PASSED
	case e.Cause == api.Cause_CAUSE_VERDICT, e.Cause == api.Cause_CAUSE_STALLED && r.HostCount > 0 && !e.WorseWithoutControl && !e.LostHosts:
		return api.Tryout_STATE_FAILED
	}
	return api.Tryout_STATE_STOPPED
}

// whyTryoutMustEnd is empty if one that has yet to end may go on.
func (tr *Track) whyTryoutMustEnd(t *api.TryoutRecord) string {
	pin := tr.PinOf(t)
	switch bar := tr.Barred(t.Tryout.Build); {
	case bar != nil:
		return "its build is barred: " + bar.Reason
	case t.Tryout.ByList && !slices.Contains(tr.Spec.Try.GetBy(), t.Tryout.By):
		return t.Tryout.By + " is no longer in try.by"
	case t.Track != nil && pin.GetRelease().GetId() != rolloutOf(t).Previous.Id:
		return "the release that its hosts return to has been rolled back, or has got a new secret"
	case t.Track != nil && !proto.Equal(pin.Release.Run, tr.Stable().GetRun()): // They may be urgent, as a kill switch is.
		return "the service's other hosts have got new settings"
	case pin != nil && !roaring.AndNot(tr.HostsOfPin(pin), tr.HostsPlacedIn(0)).IsEmpty():
		return "one of its hosts has moved to a later stage"
	case pin == nil && len(t.Tryout.Hosts) > 0:
		return "its hosts have been taken from it"
	}
	return tr.whyNoTryouts(pin.GetRelease())
}

// tendTryouts follows every change to the record. It ends the tryouts that may not go on, and lets the hosts of ended ones go.
func (tr Editor) tendTryouts() {
	if len(tr.Tryouts)+len(tr.Pins) == 0 {
		return
	}
	tr.UncountInTryouts(tr.Drained())
	for _, t := range tr.Tryouts {
		if fleet.TryoutHasEnded(t.Tryout) {
		} else if why := tr.whyTryoutMustEnd(t); why != "" {
			tr.stopTryout(t, nil, api.Cause_CAUSE_OVERTAKEN, why)
		}
		if r := rolloutOf(t); !fleet.TryoutHasEnded(t.Tryout) && r.GetEnding() != nil && !slices.Contains(tr.ProvisionalEndings, r.Id) {
			tr.concludeTryout(t, resultOf(r), r.Ending.Reason)
		}
		if release := tr.PinOf(t).GetRelease(); t.Track != nil && !isRunning(t) { // Hosts that still take turns go to the pin's present release.
			if t.Track.Stages[0].Good = []*api.Release{release}; release == nil {
				t.Track.Stages[0].Good, t.Track.Turns = nil, nil
			}
		}
	}
	for _, pin := range slices.Clone(tr.Pins) {
		t := tr.Tryout(strings.TrimPrefix(pin.Id, fleet.TryoutPrefix))
		inUse := t != nil && (!fleet.TryoutHasEnded(t.Tryout) || t.Track.GetTurns() != nil)
		if IsTryoutPin(pin) && !inUse {
			if pin.Leaving = pin.Hosts; pin.Release == nil {
				tr.takeOutOfPin(pin, fleet.Hosts(pin.Hosts))
			}
		}
	}
	for i := len(tr.Tryouts) - keptTryouts - 1; i >= 0; i-- {
		t := tr.Tryouts[i]
		sameBuild := func(later *api.TryoutRecord) bool { return later.Tryout.Build == t.Tryout.Build }
		guardsBuild := !slices.ContainsFunc(tr.Tryouts[i+1:], sameBuild) && tr.isOnlyTried(t.Tryout.Build)
		if fleet.TryoutHasEnded(t.Tryout) && tr.PinOf(t) == nil && !guardsBuild {
			tr.Tryouts = slices.Delete(tr.Tryouts, i, i+1)
		}
	}
}
