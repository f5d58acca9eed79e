package fleet

import (
	"strings"

	"golang.org/x/mod/semver"
)

// ReleaseSeries is the major and minor version of the release that this source is, or leads up to. Every node and command states it when it
// connects, which those of 0.4.0 and before did not. Raise it with the first change after a release.
const ReleaseSeries = "0.6"

// IsNewer reports whether one version of Fleetwave is later than another. It takes semantic versions, with or without the v and
// with Debian's ~ for the dash. Any other version, such as an empty one, is earlier than all of those.
func IsNewer(version, than string) bool { return semver.Compare(semantic(version), semantic(than)) > 0 }

// IsOfSeries reports whether a version belongs to a series or to a later one. A build that leads up to a release belongs to its series.
func IsOfSeries(version, series string) bool {
	return !IsNewer(series, semver.MajorMinor(semantic(version)))
}

func semantic(version string) string {
	return "v" + strings.Replace(strings.TrimPrefix(version, "v"), "~", "-", 1)
}

// TooOld is the reason for refusing what only a release before 0.4.0 would send.
const TooOld = "versions before 0.4.0 are no longer served"
