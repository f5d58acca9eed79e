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

// BarredUnderOther returns the builds that were barred under other settings than these, oldest first.
func (tr *Track) BarredUnderOther(run *api.Run) []string {
	if tr.IsRejected(run) { // To try those again says nothing for the builds that failed under others.
		return nil
	}
	digest := branch.SettingsDigest(run)
	return tr.barredUnder(func(settings string) bool { return settings != digest })
}

// BarredUnderReplaced returns the builds that were barred under the service's present settings, oldest first. It returns
// none if run would leave those settings as they are.
func (tr *Track) BarredUnderReplaced(run *api.Run) []string {
	digest, replaced := branch.SettingsDigest(run), branch.SettingsDigest(tr.Spec.Run)
	return tr.barredUnder(func(settings string) bool { return settings == replaced && settings != digest })
}

func (tr *Track) barredUnder(match func(settings string) bool) (builds []string) {
	for _, bar := range tr.Bars {
		if match(bar.Settings) {
			builds = append(builds, bar.Build)
		}
	}
	return builds
}
