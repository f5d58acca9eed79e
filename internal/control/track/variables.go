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
	return withEdits(run, &api.VariableEdit{Set: order.Set, Unset: order.Unset})
}

func withEdits(run *api.Run, edits ...*api.VariableEdit) *api.Run {
	run = proto.CloneOf(run)
	if run.Env == nil {
		run.Env = map[string]string{}
	}
	for _, edit := range edits {
		maps.Copy(run.Env, edit.Set)
		for _, name := range edit.Unset {
			delete(run.Env, name)
		}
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
	edit := &api.VariableEdit{Set: order.Set, Unset: order.Unset}
	if beneath := lists.At(goesOut, 0); beneath != nil && !tr.carrying(beneath) { // The new change takes its place.
		change.Edits, change.EditsOnFile = beneath.Edits, beneath.Edits == nil || beneath.EditsOnFile
	}
	change.Edits = []*api.VariableEdit{joinEdits(append(slices.Clone(change.Edits), edit))}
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

// joinEdits returns one edit that does what several do in turn.
func joinEdits(edits []*api.VariableEdit) *api.VariableEdit {
	joined := &api.VariableEdit{Set: withEdits(&api.Run{}, edits...).Env}
	for _, edit := range edits {
		joined.Unset = append(joined.Unset, edit.Unset...)
	}
	isSet := func(name string) bool { _, set := joined.Set[name]; return set }
	joined.Unset = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(joined.Unset))), isSet)
	return joined
}

// remakeEdits follows every change to the record. If the settings beneath a waiting order to set variables have been rejected, that order
// is carried out again without them, as if it had come a moment later. So it neither fails with them, nor takes them to hosts.
func (tr Editor) remakeEdits() {
	var beneath *api.SettingsChange
	for i, c := range tr.Changes {
		if c.Run == nil {
			continue
		}
		failedBeneath := beneath.GetState() == api.SettingsChange_STATE_REJECTED && !c.EditsOnFile
		if c.Edits != nil && tr.Stable() != nil && tr.Loss == nil && (c.State == api.SettingsChange_STATE_REJECTED || failedBeneath) {
			tr.remake(i, cmp.Or(tr.Rollout(c.Rollout), tr.Rollout(beneath.GetRollout())))
			return
		}
		beneath = c
	}
}

// remake is that for the change at a position, and the rollout that has failed, which may be nil.
func (tr Editor) remake(position int, failed *api.Rollout) {
	old, edits := tr.Changes[position], tr.Changes[position].Edits
	earlier := newestWaiting(slices.DeleteFunc(withoutSecrets(slices.Clone(tr.Changes[:position])), isHeld))
	base := tr.settingsWith(earlier)
	next := withEdits(base, edits...)
	if old.State == api.SettingsChange_STATE_WAITING && sameFile(next, old.Run) {
		return
	}
	old.State, old.Rollout, old.Edits = api.SettingsChange_STATE_REJECTED, failed.GetId(), nil
	if kept, _ := keptChanges(base, cmp.Or(failed.GetRelease().GetRun(), base), next); kept > 0 {
		return // The order itself asks for a value that has failed.
	}
	remade := proto.CloneOf(old)
	remade.Run, remade.Edits, remade.EditsOnFile, remade.State, remade.Rollout = next, edits, false, api.SettingsChange_STATE_WAITING, ""
	if old.EditsOnFile { // That file stays rejected.
		remade.Contains = nil
	}
	if old != tr.latestApplied() {
		tr.Changes[position] = remade
		return
	}
	tr.SettingsRevision++ // The stored file has both, and is shown as rejected.
	old.Revision, old.Contains, old.DespiteFreeze = tr.SettingsRevision, nil, ""
	tr.Changes = slices.Insert(tr.Changes, position, remade)
}

// holdFilesOnTopOf follows the withdrawal of the build that a file was held for. Later files have its settings too, so they wait for the next
// build with it. The variables that they have changed need no build, and go out again by themselves.
func (tr Editor) holdFilesOnTopOf(held *api.SettingsChange) {
	first := slices.Index(tr.Changes, held)
	base := tr.settingsWith(newestWaiting(slices.DeleteFunc(withoutSecrets(slices.Clone(tr.Changes[:first])), isHeld)))
	var edits []*api.VariableEdit
	var last *api.SettingsChange
	beneath := held
	for _, c := range tr.Changes[first+1:] {
		if c.Run == nil || c.State != api.SettingsChange_STATE_WAITING {
			continue
		} else if kept, _ := keptChanges(base, held.Run, c.Run); kept == 0 {
			return // It has replaced those before it, and needs no build.
		} else if !c.Held {
			edits, last = append(edits, editBetween(beneath.Run, c.Run)), c
		}
		beneath, c.Held, c.Edits = c, true, nil
	}
	if last == nil || sameFile(withEdits(base, edits...), base) {
		return
	}
	variables := &api.SettingsChange{Run: withEdits(base, edits...), Revision: last.Revision, Author: last.Author, Made: last.Made}
	tr.Changes = slices.Insert(tr.Changes, slices.Index(tr.Changes, last), variables)
	for _, c := range tr.Changes[slices.Index(tr.Changes, last):] {
		if c.Run != nil {
			tr.SettingsRevision++
			c.Contains, c.Revision = lists.Newest(append(slices.Clone(c.Contains), c.Revision), maxContained), tr.SettingsRevision
		}
	}
}

// editBetween returns how the plain variables of two run sections differ. It leaves out those that either has as secrets.
func editBetween(from, to *api.Run) *api.VariableEdit {
	edit := &api.VariableEdit{Set: map[string]string{}}
	for _, name := range fleet.DifferingKeys(from.Env, to.Env) {
		if value, isSet := to.Env[name]; from.Secrets[name] != nil || to.Secrets[name] != nil {
			continue
		} else if isSet {
			edit.Set[name] = value
		} else {
			edit.Unset = append(edit.Unset, name)
		}
	}
	return edit
}

// letEditsPassFreeze follows the abort of a train. Its freeze is to keep commits back, and the abort may have been meant to make way for an
// order to set variables that was waiting.
func (tr Editor) letEditsPassFreeze() {
	for _, c := range tr.Changes {
		if c.Edits != nil && !c.EditsOnFile {
			c.DespiteFreeze = tr.FreezeID()
		}
	}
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
