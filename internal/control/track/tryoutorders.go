package track

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file takes a tryout from its order to its start: a builder builds it, the leader gives it hosts, and their pin takes hold.

const (
	// tryoutsFrom is the version of the state from which there are tryouts. An older leader would never end one.
	tryoutsFrom = 4
	// maxOpenTryouts limits those of one service that have yet to end.
	maxOpenTryouts = 4
	// usualTryoutHosts is the fewest that can tell a bad build from a bad host.
	usualTryoutHosts = 2
	// tryoutSlack is what a tryout's rollout has beyond its bake and its starts, to fetch the build and to take turns.
	tryoutSlack = 10 * time.Minute
	maxCommitID = 64
)

var (
	triedRef     = regexp.MustCompile(`^\w[\w./+@-]{0,199}$`)
	commitPrefix = regexp.MustCompile(`^([0-9a-f]{7,64})?$`)
)

func sameRef(a, b string) bool {
	short := func(ref string) string {
		return strings.TrimPrefix(strings.TrimPrefix(ref, "refs/heads/"), "refs/tags/")
	}
	return short(a) == short(b)
}

// orderTryout carries out an operator's order, and returns the id of its tryout. An earlier one of the same ref goes on until a builder
// has found the new one's commit, so that no mistaken order ends it.
func (tr Editor) orderTryout(cmd *api.Command, req *api.TryRequest) (id string, err error) {
	if req.End {
		return tr.endTryouts(cmd, req)
	}
	order := &api.TryRequest{
		Ref: req.Ref, Commit: req.Commit, Count: req.Count, Among: req.Among, DurationMs: cmp.Or(req.DurationMs, fleet.DefaultTryout.Milliseconds()),
	}
	if order.Count == 0 {
		order.Count = uint32(max(1, min(usualTryoutHosts, tr.roomForTryout(req.Ref), fleet.Count(tr.mayEverTry(order)))))
	}
	if err := tr.checkTryout(order); err != nil {
		return "", err
	}
	id = tr.NewRolloutID("tryout of " + req.Ref)
	for _, earlier := range tr.Tryouts {
		if sameRef(earlier.Tryout.Ref, req.Ref) && earlier.Tryout.Commit == "" {
			tr.stopTryout(earlier, cmd.Decided, api.Cause_CAUSE_OVERTAKEN, replacedBy(id, cmd.By))
		}
	}
	tr.Tryouts = append(tr.Tryouts, &api.TryoutRecord{Order: order, OrderedFleetMs: tr.registry.Now().FleetMs, Tryout: &api.Tryout{
		Id: id, Ref: req.Ref, By: cmd.By, Reason: fleet.Line(req.Reason, fleet.MaxTroubleBytes), OrderedUnixMs: tr.registry.Now().WallUnixMs,
		State: api.Tryout_STATE_BUILDING, DurationMs: order.DurationMs, ByList: cmd.ByList,
	}})
	tr.registry.Record(cmd.By, "ordered tryout %s of %s, on %d of the hosts of %s for %v%s",
		id, req.Ref, order.Count, tr.Name(), fleet.Millis(order.DurationMs), fleet.Suffix(": ", req.Reason))
	return id, nil
}

func replacedBy(id, operator string) string {
	return fmt.Sprintf("replaced by tryout %s, ordered by %s", id, operator)
}

func (tr *Track) checkTryout(order *api.TryRequest) error {
	others := len(tr.openTryoutsBut(order.Ref))
	switch {
	case tr.registry.Version() < tryoutsFrom:
		return rejection.Conflictf("a ref can be tried once every controller has been upgraded")
	case !triedRef.MatchString(order.Ref):
		return rejection.Invalidf("%q is not the name of a ref: give a branch, a tag, or one such as refs/pull/88/head", fleet.Clip(order.Ref, 200))
	case !commitPrefix.MatchString(order.Commit):
		return rejection.Invalidf("give at least 7 digits of the commit's id, in lower case")
	case order.DurationMs < time.Second.Milliseconds() || order.DurationMs > fleet.LongestTryout.Milliseconds():
		return rejection.Invalidf("a tryout may last from 1s to %v", fleet.LongestTryout)
	case order.Count > fleet.MaxTryoutHosts:
		return rejection.Invalidf("a tryout may have %d hosts at most", fleet.MaxTryoutHosts)
	case tr.whyNoTryouts(nil) != "":
		return rejection.Conflictf("%s", tr.whyNoTryouts(nil))
	case tr.FrozenBecause != "":
		return rejection.Conflictf("%s is frozen (%s): try it after %s", tr.Name(), tr.FrozenBecause, fleet.ThawCommand(tr.Name(), tr.FrozenBecause))
	case others >= maxOpenTryouts:
		return rejection.Conflictf("%[1]s has %[2]d tryouts already: wait for one, or end it with `fleetwave try %[1]s REF --end`", tr.Name(), others)
	case int(order.Count) > tr.roomForTryout(order.Ref):
		return rejection.Conflictf("%s can spare %d of its hosts, and not %d: tryouts and pins together may have half of those that get a release first",
			tr.Name(), max(0, tr.roomForTryout(order.Ref)), order.Count)
	}
	if order.Among != nil {
		if _, _, err := tr.registry.SelectHosts(order.Among); err != nil {
			return err
		}
	}
	if fit := fleet.Count(tr.mayEverTry(order)); fit < int(order.Count) {
		return rejection.Conflictf("this tryout needs %d hosts, and %d are fit: they must run %s in its first stage, and be neither canaries, pinned, drained nor excluded",
			order.Count, fit, tr.Name())
	}
	return nil
}

// whyNoTryouts says why no unmerged code may run in the service now, or is empty. It would get the settings of a release, which may be nil.
func (tr *Track) whyNoTryouts(on *api.Release) string {
	on = cmp.Or(on, tr.Stable())
	switch {
	case tr.RunsOnce():
		return fmt.Sprintf("%s has run.once, and the end of a tryout could not undo what a run has done", tr.Name())
	case tr.Spec.Source == nil || tr.BuildsElsewhere():
		return fmt.Sprintf("builders do not build %s, so they can build no ref of it", tr.Name())
	case fleet.IsDataService(tr.Spec.Run):
		return fmt.Sprintf("%s is data, which its readers would load with all of their own rights", tr.Name())
	case on == nil:
		return fmt.Sprintf("no release of %s has succeeded, so there is none to compare with", tr.Name())
	case tr.howDataIsKept(on) != "":
		return fmt.Sprintf("%s keeps data, and the end of a tryout could not undo what unmerged code has written: %s", tr.Name(), tr.howDataIsKept(on))
	case tr.ActiveHotfix() != nil:
		return fmt.Sprintf("%s runs the hotfix %s, which a tryout would take from its hosts", tr.Name(), tr.ActiveHotfix().Ref)
	case tr.Spec.Try.GetSecrets():
	case len(fleet.SecretRefs(on.Run))+len(fleet.SecretRefs(tr.Spec.Run)) > 0:
		return fmt.Sprintf("unmerged code could read the secrets of %s: to allow that, set try.secrets in its service file", tr.Name())
	case on.Run.User == "root" || on.Run.User == "0":
		return fmt.Sprintf("%s runs as root, so unmerged code could read every secret on its hosts: to allow that, set try.secrets in its service file", tr.Name())
	}
	return ""
}

// howDataIsKept names what gives a release, or the service's next, files that outlast it. It is empty if nothing does.
func (tr *Track) howDataIsKept(on *api.Release) string {
	for _, run := range []*api.Run{tr.Spec.Run, on.Run} {
		switch {
		case !fleet.KeepsData(run):
		case run.Data != "":
			return "it has run.data"
		case run.Home == api.Run_HOME_DATA:
			return "its run.home is data"
		case fleet.HomeOf(run) == api.Run_HOME_DATA:
			return "`replace: stop-first` makes its home data. If it keeps nothing there, set run.home to scratch or read-only"
		default:
			return "one of its run.mounts is writable"
		}
	}
	if tr.DataHomeThrough != 0 && on.Sequence <= tr.DataHomeThrough {
		return "its hosts keep files in its home, until a file with another run.home is applied with --abandon-data"
	}
	return ""
}

func (tr *Track) openTryoutsBut(ref string) []*api.TryoutRecord {
	return slices.DeleteFunc(slices.Clone(tr.Tryouts), func(t *api.TryoutRecord) bool {
		return fleet.TryoutHasEnded(t.Tryout) || sameRef(t.Tryout.Ref, ref)
	})
}

// roomForTryout is how many hosts a ref may have, once those of ended tryouts have left.
func (tr *Track) roomForTryout(ref string) int {
	hosts := roaring.AndNot(tr.HostsPlacedIn(0), roaring.FastOr(tr.registry.Excluded(), tr.ToDrain(), tr.outOfCountAsCanaries()))
	room := fleet.Count(hosts)/2 - int(hosts.AndCardinality(roaring.AndNot(tr.pinnedOrWaiting(), tr.TryoutHosts())))
	for _, t := range tr.openTryoutsBut(ref) {
		room -= int(t.Order.Count)
	}
	return room
}

// mayEverTry returns the hosts that an order may have, if no other tryout has them. Later stages are behind gates that it must not pass.
func (tr *Track) mayEverTry(order *api.TryRequest) *roaring.Bitmap {
	pinned := roaring.AndNot(tr.pinnedOrWaiting(), tr.TryoutHosts())
	hosts := roaring.AndNot(tr.HostsPlacedIn(0), roaring.FastOr(tr.registry.Excluded(), tr.ToDrain(), tr.outOfCountAsCanaries(), pinned))
	if order.Among != nil {
		among, _, _ := tr.registry.SelectHosts(order.Among)
		hosts.And(cmp.Or(among, roaring.New()))
	}
	return hosts
}

// HostsForTryout returns the hosts that a tryout may be given now, and those of them that it would not have to wait for.
func (tr *Track) HostsForTryout(t *api.TryoutRecord) (all, atRest *roaring.Bitmap) {
	all = roaring.AndNot(tr.mayEverTry(t.Order), tr.TryoutHosts())
	return all, roaring.AndNot(all, tr.offStable())
}

// AwaitsEarlierTryout reports whether a tryout must wait for the hosts of an ended one to leave: it replaces that one, or lacks room until then.
func (tr *Track) AwaitsEarlierTryout(t *api.TryoutRecord) bool {
	leaving := 0
	for _, other := range tr.Tryouts {
		if pin := tr.PinOf(other); pin != nil && other != t && sameRef(other.Tryout.Ref, t.Tryout.Ref) {
			return true
		} else if pin != nil && fleet.TryoutHasEnded(other.Tryout) {
			leaving += fleet.Count(fleet.Hosts(pin.Hosts))
		}
	}
	return leaving > 0 && (int(t.Order.Count)+leaving > tr.roomForTryout(t.Tryout.Ref) || len(tr.Pins) >= maxPins)
}

func (tr Editor) endTryouts(cmd *api.Command, req *api.TryRequest) (last string, err error) {
	if req.Count != 0 || req.Among != nil || req.DurationMs != 0 || req.Commit != "" {
		return "", rejection.Invalidf("an order to end a tryout names only its ref")
	}
	for _, t := range tr.Tryouts {
		underWay := isRunning(t) || t.Track == nil && !fleet.TryoutHasEnded(t.Tryout)
		if underWay && (req.Ref == "" || req.Ref == t.Tryout.Id || sameRef(req.Ref, t.Tryout.Ref)) {
			tr.registry.Record(cmd.By, "ended tryout %s of %s in %s%s", t.Tryout.Id, t.Tryout.Ref, tr.Name(), fleet.Suffix(": ", req.Reason))
			tr.stopTryout(t, cmd.Decided, api.Cause_CAUSE_ABORTED, "ended by "+cmd.By+fleet.Suffix(": ", fleet.Line(req.Reason, fleet.MaxTroubleBytes)))
			last = t.Tryout.Id
		}
	}
	if last == "" {
		return "", rejection.NotFoundf("%[1]s has no tryout%[2]s under way: see `fleetwave status %[1]s`", tr.Name(), fleet.Suffix(" of ", fleet.Clip(req.Ref, 200)))
	}
	return last, nil
}

// TryoutsToBuild returns copies of the tryouts that wait for a builder.
func (tr *Track) TryoutsToBuild() (tryouts []*api.Tryout) {
	for _, t := range tr.Tryouts {
		if t.Tryout.State == api.Tryout_STATE_BUILDING {
			tryouts = append(tryouts, proto.CloneOf(t.Tryout))
		}
	}
	return tryouts
}

// reportTryout takes a builder's report. The first to name the ref's commit settles that, so that any other builder builds the same.
func (tr Editor) reportTryout(cmd *api.Command, report *api.TryoutReport) error {
	record := tr.Tryout(report.Tryout)
	switch t := record.GetTryout(); {
	case t.GetState() != api.Tryout_STATE_BUILDING:
		return rejection.Conflictf("tryout %s of %s needs no build any more", fleet.Short(report.Tryout), tr.Name())
	case report.Failure != "" && report.Setback:
		tr.concludeTryout(record, api.Tryout_STATE_STOPPED, report.Failure)
	case report.Failure != "":
		tr.concludeTryout(record, api.Tryout_STATE_FAILED, report.Failure)
	case report.Commit == "" || !commitPrefix.MatchString(report.Commit) || len(report.Base) > maxCommitID || t.Commit != "" && t.Commit != report.Commit:
		return rejection.Conflictf("tryout %s of %s is not of commit %s", t.Id, tr.Name(), fleet.Short(report.Commit))
	case !strings.HasPrefix(report.Commit, record.Order.Commit):
		tr.concludeTryout(record, api.Tryout_STATE_STOPPED, fmt.Sprintf("the ref is at commit %s, and not at %s", fleet.Short(report.Commit), record.Order.Commit))
	case report.Build == "":
		t.Commit, t.Base = report.Commit, report.Base
	case tr.Build(report.Build) == nil:
		return rejection.NotFoundf("build %s has not been registered", fleet.Short(report.Build))
	default:
		t.Commit, t.Base, t.Build, t.State = report.Commit, report.Base, report.Build, api.Tryout_STATE_WAITING
	}
	for _, earlier := range tr.Tryouts[:slices.Index(tr.Tryouts, record)] {
		if t := record.Tryout; t.Commit != "" && sameRef(earlier.Tryout.Ref, t.Ref) {
			tr.stopTryout(earlier, cmd.Decided, api.Cause_CAUSE_OVERTAKEN, replacedBy(t.Id, t.By))
		}
	}
	return nil
}

// CheckTryoutInOrder refuses a built tryout for as long as it has a commit of the branch that must wait for an earlier service.
func (tr *Track) CheckTryoutInOrder(t *api.TryoutRecord) error {
	return tr.CheckOrder(&api.Release{Build: t.Tryout.Build, Commit: t.Tryout.Base})
}

// prepareTryout carries out a command of the leader's about a tryout that has not started. What keeps it from starting ends it.
func (tr Editor) prepareTryout(t *api.TryoutRecord, cmd *api.Command) error {
	pin, built := tr.PinOf(t), t.Tryout.State == api.Tryout_STATE_WAITING
	var obstacle error
	switch {
	case cmd.GetDropTryout() != "":
		tr.stopTryout(t, nil, 0, cmd.GetDropTryout())
	case tr.FrozenBecause != "":
		return rejection.Conflictf("%s is frozen", tr.Name())
	case cmd.GetPlaceTryout() != nil && built && pin == nil:
		hosts, err := fleet.DecodeHosts(cmd.GetPlaceTryout())
		if all, _ := tr.HostsForTryout(t); err != nil || fleet.Count(hosts) != int(t.Order.Count) || !roaring.AndNot(hosts, all).IsEmpty() {
			return rejection.Conflictf("tryout %s cannot have those hosts", t.Tryout.Id)
		}
		obstacle = tr.placeTryout(t, hosts)
	case cmd.GetStartTryout() != nil && built && pin.GetRelease() != nil:
		if err := tr.CheckTryoutInOrder(t); err != nil {
			return err
		}
		obstacle = tr.startTryout(t, pin)
	default:
		return rejection.Conflictf("tryout %s is not ready for that step", t.Tryout.Id)
	}
	if obstacle != nil {
		tr.stopTryout(t, nil, 0, obstacle.Error())
	}
	return nil
}

func (tr Editor) placeTryout(t *api.TryoutRecord, hosts *roaring.Bitmap) error {
	// Beside its pin's, a tryout has two assignments, with up to three releases each.
	asPins := len(tr.Pins) + 1 + 2*(len(tr.openTryoutsBut(t.Tryout.Ref))+1)
	if len(tr.Pins) >= maxPins || fleet.Count(hosts) > tr.roomForTryout(t.Tryout.Ref) || tr.BreaksFloor(hosts) {
		return fmt.Errorf("%s has too many pins, or too few hosts, to spare %d", tr.Name(), fleet.Count(hosts))
	} else if err := cmp.Or(tr.checkMayPin(hosts, "its hosts"), tr.checkRoomForPins(tr.Spec, asPins)); err != nil {
		return err
	}
	tr.Pins = append(tr.Pins, &api.Pin{Id: fleet.TryoutPrefix + t.Tryout.Id, Hosts: fleet.EncodeHosts(hosts), By: t.Tryout.By, Since: tr.registry.Now()})
	t.Tryout.Hosts = slices.Sorted(slices.Values(tr.registry.HostNames(hosts)))
	tr.holdWaitingPins()
	return nil
}

// startTryout makes the tryout's track, and starts its rollout. That has the settings of the pin's release, so that only the code differs.
func (tr Editor) startTryout(t *api.TryoutRecord, pin *api.Pin) error {
	build, held := tr.Build(t.Tryout.Build), pin.Release
	if build == nil {
		return fmt.Errorf("its build is no longer kept")
	} else if build.Id == held.Build {
		return fmt.Errorf("it gives the very build that its hosts run, so there is nothing to try")
	}
	t.Track = &api.ServiceRecord{
		Spec:   &api.Service{Name: tr.Name(), Run: &api.Run{}, Policy: tr.tryoutPolicy(t, held.Run)},
		Stages: []*api.StageRecord{{Good: []*api.Release{held}}}, AcceptedIndex: tr.registry.Index(),
	}
	own := Editor{tr.TrackOf(t)}
	// As in a canary run, the release's id is its own even if another release has the same bytes.
	r, err := own.newRollout(t.Tryout.By, Step{To: &api.Release{
		Id: fleet.ReleaseID(build.Id+t.Tryout.Id, held.Run), Build: build.Id, SizeBytes: build.SizeBytes, Commit: t.Tryout.Commit,
		Run: held.Run, SettingsRevision: held.SettingsRevision, Sequence: tr.LastSequence + 1,
	}})
	if err != nil {
		t.Track = nil
		return err
	}
	r.Id, r.Release.Rollout, r.TryoutOf, r.Reason = t.Tryout.Id, t.Tryout.Id, t.Tryout.Ref, t.Tryout.Reason
	own.AddRollout(r)
	t.Tryout.State = api.Tryout_STATE_RUNNING
	tr.announceTryout(t, "tryout.started")
	return nil
}

// tryoutPolicy is the service's, with one wave that bakes for as long as the tryout is to last. Every one of its few hosts counts.
func (tr *Track) tryoutPolicy(t *api.TryoutRecord, run *api.Run) *api.Policy {
	policy := proto.CloneOf(tr.Spec.Policy)
	policy.WavesPercent, policy.BakeMs = []float64{100}, t.Order.DurationMs
	policy.Canary, policy.IgnoreSilent, policy.IgnoreSlow = nil, nil, nil
	const startsForAVerdict = 3
	needed := fleet.Millis(policy.BakeMs+startsForAVerdict*run.GetHealth().GetStartTimeoutMs()) + tryoutSlack
	policy.DeadlineMs = min(needed, fleet.MaxDeadline).Milliseconds()
	return policy
}

// isOnlyTried reports whether a tryout's build is still kept, and neither a commit, an operator nor a hotfix has given the same bytes.
func (tr *Track) isOnlyTried(id string) bool {
	build := tr.Build(id)
	return build != nil && !build.ForShip && len(build.Trees) == 0 &&
		!slices.ContainsFunc(tr.Rollouts, func(r *api.Rollout) bool { return r.Release.Build == id })
}
