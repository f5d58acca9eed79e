package track

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/branch"
)

// BarRelease bars a release's build, unless a stage has it as its stable one, and takes it out of every stage and pin.
func (tr Editor) BarRelease(release *api.Release, bar *api.Bar) {
	if tr.editBranch().AddBar(release, bar) {
		barred := func(r *api.Release) bool { return r.Build == bar.Build }
		tr.DropReleases(barred)
		tr.recall(tr.overridePins(barred), nil)
	}
}

// BarredUnderOther returns the builds that a verdict has barred under another run section than this, oldest first.
func (tr *Track) BarredUnderOther(run *api.Run) []string {
	if tr.IsRejected(run) { // To try those again says nothing for the builds that failed under others.
		return nil
	}
	digest := branch.FileDigest(run)
	return tr.barredUnder(func(file string) bool { return file != digest })
}

// BarredUnderReplaced returns the builds that a verdict has barred under the service's present run section, oldest first. It returns
// none if run would leave that as it is.
func (tr *Track) BarredUnderReplaced(run *api.Run) []string {
	digest, replaced := branch.FileDigest(run), branch.FileDigest(tr.Spec.Run)
	return tr.barredUnder(func(file string) bool { return file == replaced && file != digest })
}

// barredUnder leaves out operators' bars. A person has objected to that build, and only an order that names it says otherwise.
func (tr *Track) barredUnder(match func(file string) bool) (builds []string) {
	for _, bar := range tr.Bars {
		if file := tr.fileOf(bar); bar.Cause != api.Cause_CAUSE_OPERATOR && file != "" && match(file) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}

// fileOf returns the FileDigest of the settings under which a bar was made. Version 0.5.0 did not record it, so it is then empty
// unless the rollout is still on record.
func (tr *Track) fileOf(bar *api.Bar) string {
	if bar.File != "" {
		return bar.File
	}
	for _, r := range tr.Rollouts {
		if r.Release.Build == bar.Build && branch.SettingsDigest(r.Release.Run) == bar.Settings {
			return branch.FileDigest(r.Release.Run)
		}
	}
	return ""
}
