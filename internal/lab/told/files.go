package told

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// This file has the rules for the run section of the service's file.

// settings are the values of a run section, by the keys that `status` uses. A key that is not set has the empty value.
type settings map[string]string

type setting struct{ key, value string }

func settingsOf(run *api.Run) settings {
	s := settings{"data": run.GetData(), "user": run.GetUser(), "listen": run.GetListen()}
	for name, value := range run.GetEnv() {
		s["env."+name] = value
	}
	for name, ref := range run.GetSecrets() {
		s["env."+name] = "secret " + ref.Name
	}
	return s
}

// changedFrom returns the settings in which s differs from some earlier ones.
func (s settings) changedFrom(earlier settings) (changed []setting) {
	both := settings{}
	maps.Copy(both, earlier)
	maps.Copy(both, s)
	for _, key := range slices.Sorted(maps.Keys(both)) {
		if s[key] != earlier[key] {
			changed = append(changed, setting{key, s[key]})
		}
	}
	return changed
}

func (s settings) has(one setting) bool { return s[one.key] == one.value }

func broughtBy(r *api.Rollout) []setting {
	return settingsOf(r.Release.Run).changedFrom(settingsOf(r.Previous.GetRun()))
}

// files is what operators know of the files that they have applied.
type files struct {
	// newest is the last that was confirmed, at appliedAt, and due is the last without --hold. Each is nil if a restore may have lost it.
	newest, due settings
	appliedAt   Moment
	held        bool
	// objectedTo says that the fleet has had a reason to reject the newest file.
	objectedTo bool
	// removed has the settings that a rollback has taken away, and that nobody has applied since, each with its rollout.
	removed map[setting]string
	// succeeded has those that the first stage has run.
	succeeded map[setting]bool
	edits     []edit
}

// An edit is the change of one setting. An older copy of the file would take it back.
type edit struct {
	former setting
	// knownTo has its author, and those who have applied a file since.
	knownTo []string
}

func (m *Model) followFiles(e event) {
	f := &m.files
	if request, ok := e.Request.(*api.ApplyServiceRequest); ok {
		m.noteFile(e, request)
	}
	for _, r := range e.undone {
		if e.blamesSettingsOf(r) && slices.ContainsFunc(broughtBy(r), f.newest.has) {
			f.objectedTo = true
		}
		if order := e.rollback(); order != nil && r.StageIndex == 0 && r.Previous != nil && (r.Id == e.Rollout || order.To != "") {
			for _, s := range slices.DeleteFunc(broughtBy(r), settingsOf(e.Stages[0].Stable.GetRun()).has) {
				f.removed[s] = r.Id
			}
		}
	}
	if len(e.Stages) > 0 {
		for _, s := range settingsOf(e.Stages[0].Stable.GetRun()).changedFrom(settingsOf(m.stableBefore(0).GetRun())) {
			f.succeeded[s] = true
		}
	}
	for _, r := range e.accepted {
		if r.StageIndex == 0 {
			m.checkSettingsOf(r)
		}
	}
}

// blamesSettingsOf reports whether the undoing of a rollout may be held against the settings that it brought. A failure lands on the
// build if that was new, and the abort of a build that no host has run says nothing of them.
func (e event) blamesSettingsOf(r *api.Rollout) bool {
	sameBuild := r.Release.Build == r.Previous.GetBuild()
	switch e.Request.(type) {
	case *api.RollbackRequest:
		return e.rollback() != nil
	case *api.SteerRequest:
		return sameBuild || len(r.Waves) > 0
	}
	return sameBuild && r.Ending.Cause != api.Cause_CAUSE_OVERTAKEN
}

func (m *Model) noteFile(e event, request *api.ApplyServiceRequest) {
	f, file := &m.files, settingsOf(request.Service.Run)
	if had := m.stableBefore(0).GetRun().GetData(); had != "" && had != file["data"] {
		m.violate("data-moves", "%s's file moves run.data from %q to %q", e.By, had, file["data"])
	}
	for i, earlier := range f.edits {
		if slices.Contains(earlier.knownTo, e.By) {
			continue
		}
		if request.KeepOthersChanges && file.has(earlier.former) && !f.newest.has(earlier.former) {
			m.violate("stale-file", "%s's file takes back %s's change of %s", e.By, earlier.knownTo[0], earlier.former.key)
		}
		f.edits[i].knownTo = append(earlier.knownTo, e.By)
	}
	if f.newest != nil {
		for _, former := range f.newest.changedFrom(file) {
			f.edits = append(f.edits, edit{former, []string{e.By}})
		}
	}
	// The same file is no request for another try, unless it says so or is held for the next build.
	same := f.newest != nil && len(file.changedFrom(f.newest)) == 0 && !request.Retry
	mayBeSame := f.newest == nil && m.restored && !request.Retry // as the file that the backup has
	f.newest, f.appliedAt, f.held, f.objectedTo = file, m.now, !request.RollOut, f.objectedTo && same || mayBeSame
	if request.RollOut {
		f.due = file
	}
	if !same || !request.RollOut {
		maps.DeleteFunc(f.removed, func(s setting, _ string) bool { return file.has(s) })
	}
}

// checkSettingsOf requires that a rollout changes only what somebody still wants changed.
func (m *Model) checkSettingsOf(r *api.Rollout) {
	f := &m.files
	for _, s := range broughtBy(r) {
		switch {
		case f.removed[s] != "":
			m.violate("removed-setting-returns", "rollout %s brings back %v, which was rolled back with %s", r.Id, s, f.removed[s])
		case f.due == nil || f.due.has(s):
		case f.objectedTo && f.succeeded[s]: // Without the newest file, an earlier one that was only withdrawn with a build is due again.
		case !f.newest.has(s):
			m.violate("replaced-setting-ships", "rollout %s brings %v, and the newest file has %q", r.Id, s, f.newest[s.key])
		case r.Release.Build == r.Previous.GetBuild():
			m.violate("held-setting-ships", "rollout %s brings %v to the stable build", r.Id, s)
		}
	}
}

// checkFileAtRest requires that each confirmed value runs, or else is shown as waiting or rejected, and for a reason.
func (m *Model) checkFileAtRest(v View) {
	f, pending := &m.files, v.Service.PendingSettings
	if f.newest == nil {
		return
	}
	for _, s := range f.newest.changedFrom(settingsOf(v.Stages[0].Stable.Run)) {
		switch rejected := slices.Contains(pending.GetRejected(), s.key); {
		case rejected && !f.objectedTo:
			m.violate("setting-rejected-for-nothing", "%v is shown as rejected", s)
		case rejected:
		case !slices.Contains(pending.GetChanges(), s.key):
			m.violate("setting-lost", "%v neither runs nor is shown in {%v}", s, pending)
		case !f.held && v.Service.FrozenBecause == "":
			m.violate("setting-waits-for-nothing", "%v does not roll out: {%v}", s, pending)
		}
	}
}
