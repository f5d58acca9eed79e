package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// One host in this many may falter without the build being blamed, so long as it recovers or can be done without.
	flakyOneIn = 20

	// A build that takes its machines down leaves nobody to report it. It is blamed if most of the hosts that started
	// it, and at least deadlyHosts, stay silent for deadlySilence while hosts that did not start it are still heard.
	deadlyHosts   = 3
	deadlySilence = time.Minute
)

// judge returns why the build is bad, or nothing if that has not been shown.
func (l *Leader) judge(v view) string {
	told := count(v.assigned)
	switch faltered, gaveUp := count(v.faltered), count(v.gaveUp); {
	case faltered > told/flakyOneIn:
		return fmt.Sprintf("the build failed on %d of the %d hosts told to run it (%s)",
			faltered, told, l.example(v, v.faltered))
	case gaveUp > fleet.MayBeMissing(int(v.HostCount)):
		return fmt.Sprintf("%d hosts could not keep the build alive, and a success can do without %d (%s)",
			gaveUp, fleet.MayBeMissing(int(v.HostCount)), l.example(v, v.gaveUp))
	}

	for i, r := range v.readings {
		if r.badInARow >= badReadings {
			return fmt.Sprintf("the comparison %s failed %d times in a row in wave %d: %s",
				v.Policy.Comparisons[i].Name, r.badInARow, len(v.Waves), r.last.Saw)
		}
	}

	silent, others := v.silent(), roaring.AndNot(v.counted, v.started)
	othersHeard := 10*int(others.AndCardinality(v.present)) >= 9*count(others) && !others.IsEmpty()
	if count(silent) < deadlyHosts || 2*count(silent) <= count(v.started) || !othersHeard {
		v.silentSince = 0
		return ""
	}
	if v.silentSince = cmp.Or(v.silentSince, l.time()); l.time()-v.silentSince < deadlySilence {
		return ""
	}
	return fmt.Sprintf(
		"%d of the %d hosts that started the build have been silent for %v, while the others are heard (%s is one)",
		count(silent), count(v.started), deadlySilence, l.state.Host(silent.Minimum()).Name)
}

// example quotes one of the hosts, in its own words if any has given some.
func (l *Leader) example(v view, hosts *roaring.Bitmap) string {
	for host := range roaring.Values(hosts) {
		if trouble := l.census.trouble(v.Service, host); trouble != "" {
			return l.state.Host(host).Name + ": " + trouble
		}
	}
	return l.state.Host(hosts.Minimum()).Name + " is one"
}

// whyNotHealthy explains one host that is not, or has not proved that it is, healthy on the release.
func (l *Leader) whyNotHealthy(v view, host uint32) string {
	switch trouble := l.census.trouble(v.Service, host); {
	case !v.present.Contains(host) && v.started.Contains(host):
		return "fell silent after starting the build"
	case !v.present.Contains(host):
		return "silent"
	case trouble != "":
		return trouble
	case v.healthy.Contains(host):
		return "healthy, but gave no proof of having been so through the last bake"
	case v.started.Contains(host):
		return "still starting"
	case v.holding.Contains(host):
		return "holds the build, but has not started it"
	default:
		return "still fetching the build"
	}
}
