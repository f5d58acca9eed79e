package track

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

// An order to set variables changes those, and leaves every other change to the file as it stands: held, rejected, or waiting for a thaw.
// So it makes one change on top of the settings that hosts are to have anyway, and repeats its edit in the files that stay behind.
// See journal/teams-set-variables.md.

// WithVariables returns a copy of a run section with an order's edit.
func WithVariables(run *api.Run, order *api.SetVariablesRequest) *api.Run {
	run = proto.CloneOf(run)
	if run.Env == nil {
		run.Env = map[string]string{}
	}
	maps.Copy(run.Env, order.Set)
	for _, name := range order.Unset {
		delete(run.Env, name)
	}
	return run
}

// passesFreeze reports whether a change was made despite the very freeze that the service has now.
func (tr *Track) passesFreeze(change *api.SettingsChange) bool {
	return change.DespiteFreeze != "" && change.DespiteFreeze == tr.FreezeID()
}

// overtakes reports whether a change is to pass the freeze, ahead of a later file that has all of it too.
func (tr *Track) overtakes(urgent, later *api.SettingsChange) bool {
	if !tr.passesFreeze(urgent) || urgent.State != api.SettingsChange_STATE_WAITING || tr.passesFreeze(later) {
		return false
	}
	kept, of := keptChanges(tr.newestRelease().GetRun(), urgent.Run, later.Run)
	return kept == of
}

// goesOutUnasked reports whether a waiting file is rolling out, or will without a build or a thaw.
func (tr *Track) goesOutUnasked(change *api.SettingsChange) bool {
	return tr.carrying(change) || change.State == api.SettingsChange_STATE_WAITING && !change.Held && (tr.FrozenBecause == "" || tr.passesFreeze(change))
}

// filesThatGoOut returns the one waiting file that goes out unasked and has not been replaced, or nil.
func (tr *Track) filesThatGoOut() []*api.SettingsChange {
	return newestWaiting(slices.DeleteFunc(slices.Clone(tr.Changes), func(c *api.SettingsChange) bool {
		return c.Run == nil || c.State == api.SettingsChange_STATE_WAITING && !tr.goesOutUnasked(c)
	}))
}

// ChangesDespiteFreeze returns the file that is to roll out now although the service is frozen, or nil.
func (tr *Track) ChangesDespiteFreeze() []*api.SettingsChange {
	if !slices.ContainsFunc(tr.Changes, tr.passesFreeze) {
		return nil
	} else if due := tr.filesThatGoOut(); tr.alters(due...) && tr.passesFreeze(due[0]) {
		return due
	}
	return nil
}

// stageThatFreezeKeepsBehind returns a stage to which new settings would also bring a release that is being kept from it, or nil.
func (tr *Track) stageThatFreezeKeepsBehind() *api.RolloutStage {
	if stage, why := tr.stageKeptFrom(tr.newestRelease()); why != "" {
		return tr.Spec.Stages[stage]
	}
	return nil
}

// SetVariables carries out the order, and returns the revision that is to roll out, or zero. The file is the service's own with the order's
// edit. Check is for any other run section that hosts would get.
func (tr Editor) SetVariables(by string, order *api.SetVariablesRequest, file *api.Service, check func(*api.Run) error) (revision uint32, err error) {
	goesOut := tr.filesThatGoOut()
	base := tr.Spec.Run // A first release has the newest of everything.
	if tr.Stable() != nil {
		base = tr.settingsWith(goesOut)
	}
	next := WithVariables(base, order)
	if sameFile(next, base) && sameFile(file.Run, tr.Spec.Run) {
		if len(goesOut) > 0 && tr.needsRollout(goesOut[0]) { // It repeats a change that has yet to arrive.
			return goesOut[0].Revision, nil
		}
		return 0, nil
	}
	if err := cmp.Or(tr.checkMaySet(order, base, next), check(next)); err != nil {
		return 0, err
	}

	behind := tr.filesLeftBehind()
	if sameFile(next, file.Run) {
		next, behind = file.Run, nil
	}
	tr.SettingsRevision++
	change := &api.SettingsChange{Run: next}
	if tr.FrozenBecause != "" {
		change.DespiteFreeze = tr.FreezeID()
	}
	tr.Changes = slices.DeleteFunc(tr.Changes, func(c *api.SettingsChange) bool {
		return slices.Contains(behind, c)
	})
	if tr.enqueue(by, change); tr.Stable() == nil || tr.needsRollout(change) {
		revision = change.Revision
	}
	for _, c := range behind {
		tr.SettingsRevision++
		c.Contains, c.Revision = lists.Newest(append(slices.Clone(c.Contains), c.Revision), maxContained), tr.SettingsRevision
		c.Run, tr.Changes = WithVariables(c.Run, order), append(tr.Changes, c)
	}
	tr.Spec = file
	return revision, nil
}

// needsRollout reports whether a file differs from what hosts have, or from what the running rollout is giving them.
func (tr *Track) needsRollout(file *api.SettingsChange) bool {
	carried := func(c *api.SettingsChange) bool { return c.Run != nil && tr.carrying(c) && !sameFile(c.Run, file.Run) }
	return tr.alters(file) || slices.ContainsFunc(tr.Changes, carried)
}

// filesLeftBehind returns the files that wait for a build or a thaw, and the newest if it has been rejected.
func (tr *Track) filesLeftBehind() (behind []*api.SettingsChange) {
	for _, c := range tr.Changes {
		switch {
		case c.Run == nil:
		case c.State == api.SettingsChange_STATE_SHIPPED || tr.goesOutUnasked(c):
			behind = nil // It has replaced any before it.
		case c.State == api.SettingsChange_STATE_WAITING || c == tr.latestApplied():
			behind = append(behind, c)
		}
	}
	return behind
}

func (tr *Track) checkMaySet(order *api.SetVariablesRequest, base, next *api.Run) error {
	rejected := lists.At(tr.Changes, slices.IndexFunc(tr.Changes, func(c *api.SettingsChange) bool {
		return c.State == api.SettingsChange_STATE_REJECTED && c.Run != nil && sameFile(c.Run, next) && !sameFile(next, base)
	}))
	frozen := tr.FrozenBecause != ""
	// If its rollout fails, such a file waits for a build or a thaw again. Until then it is unknown which settings to change.
	mayStayBehind := func(c *api.SettingsChange) bool {
		return c.Run != nil && tr.carrying(c) && (c.Held || frozen && !tr.passesFreeze(c))
	}
	switch {
	case frozen && !order.DespiteFreeze:
		return rejection.Conflictf("%s is frozen (%s): if this cannot wait, add --despite-freeze", tr.Name(), tr.FrozenBecause)
	case frozen && tr.stageThatFreezeKeepsBehind() != nil:
		return rejection.Conflictf("the freeze keeps the first stage's release from stage %[2]s, and this would take it there: if that may be, "+
			"first run `fleetwave ship --service %[1]s --build %[3]s --despite-freeze`", tr.Name(), tr.stageThatFreezeKeepsBehind().Name, fleet.Short(tr.newestRelease().GetBuild()))
	case rejected != nil && !order.Retry:
		return rejection.Conflictf("these very settings were rejected with rollout %s: to try them again, add --retry", rejected.Rollout)
	case slices.ContainsFunc(tr.Changes, mayStayBehind):
		return rejection.Conflictf("rollout %[1]s is bringing settings that must not go out without it: wait for it with `fleetwave watch %[1]s`, or abort it",
			tr.Running().Id)
	case tr.Unshared != nil && tr.forbidsSharing() && sameFile(base, tr.Unshared.Run) && !sameFile(next, base):
		return rejection.Conflictf("a change to run.replace of %s has yet to reach its hosts, and other settings must not overtake it: apply a file instead", tr.Name())
	}
	return nil
}

// forgetEndedFreezes makes an ordinary change of one whose freeze has ended, or has been followed by another. A later file then replaces it.
func (tr Editor) forgetEndedFreezes() {
	for i, c := range slices.Backward(tr.Changes) {
		if c.DespiteFreeze == "" || tr.passesFreeze(c) || tr.carrying(c) {
			continue
		}
		c.DespiteFreeze = ""
		replaces := func(later *api.SettingsChange) bool {
			return later.Run != nil && later.State != api.SettingsChange_STATE_REJECTED && !isHeld(later)
		}
		if c.State == api.SettingsChange_STATE_WAITING && slices.ContainsFunc(tr.Changes[i+1:], replaces) {
			tr.Changes = slices.Concat(tr.Changes[:i], tr.Changes[i+1:])
		}
	}
}

// CheckRoomFor refuses a file whose run section would make the goal too large.
func (tr *Track) CheckRoomFor(spec *api.Service) error {
	if size, most := proto.Size(spec.Run), fleet.MaxRunBytes(spec); size > most {
		return rejection.Invalidf("the run section of %s would have %d bytes, and may have %d", tr.Name(), size, most)
	}
	return tr.checkRoomForPins(spec, len(tr.Pins))
}
