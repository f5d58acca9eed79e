package rollout

import (
	"cmp"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A build that takes its machines down leaves nobody to report it. It is blamed if most of the hosts that started
	// it, and at least deadlyHosts, stay silent for deadlySilence while hosts that did not start it are still heard.
	deadlyHosts   = 3
	deadlySilence = time.Minute

	// stallPatience is how long a rollout that some hosts cannot run may come no nearer to success, beyond the time that a
	// program has to get ready.
	stallPatience = time.Minute
	// hopelessFailures is how often a host that is still trying must have failed for a stalled rollout to stop waiting.
	hopelessFailures = 5
)

// gatherEvidence adds what the hosts say now to what they have said before in this rollout.
func (l *Leader) gatherEvidence(v view) {
	says := func(kind api.Fact_Kind, subject string) *roaring.Bitmap {
		return l.reports.hosts(v.Service, kind, subject)
	}
	keep := func(set, news *roaring.Bitmap) {
		set.Or(news)
		set.And(v.assigned)
	}
	e := v.evidence
	keep(v.started, says(api.Fact_KIND_STARTED, v.Id))
	keep(e.failed, says(api.Fact_KIND_FAILED, v.Id))
	keep(e.failedAgain, says(api.Fact_KIND_KEEPS_FAILING, v.Id))
	keep(e.gaveUp, says(api.Fact_KIND_GAVE_UP, v.Id))
	keep(v.tried, roaring.Or(v.healthy, e.failed))
	if v.Previous == nil {
		keep(e.recovered, e.failed)
	} else {
		keep(e.recovered, roaring.And(e.failed, v.healthy))
		keep(e.recovered, roaring.And(e.failed, says(api.Fact_KIND_HEALTHY, v.Previous.Id)))
		e.stableFails.Or(says(api.Fact_KIND_KEEPS_FAILING, v.Previous.Rollout))
	}
}

// judge returns why the build is bad, or nothing if that has not been shown.
func (l *Leader) judge(v view) string {
	g := group{hosts: int(v.HostCount), told: count(v.assigned), spare: fleet.MayBeMissing(int(v.HostCount))}
	if l.stuckTooLong(v) {
		// Other hosts are missing too. The build is at fault if it alone has cost more than half of the allowance.
		g.spare /= 2
	}
	if why, witnesses := v.evidence.blame(g); why != "" {
		return fmt.Sprintf("%s (%s)", why, l.example(v, witnesses))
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

// outOfReach reports whether success is impossible. A host that has given up on a candidate does not try it again.
func (v view) outOfReach() bool {
	return count(v.evidence.gaveUp) > fleet.MayBeMissing(int(v.HostCount))
}

// An approach is the nearest that a rollout has come to success, by each measure, and when one of those last improved.
type approach struct {
	waves, healthy int
	fetchedBytes   int64
	at             time.Duration
}

func (l *Leader) noteApproach(v view) {
	best := approach{
		waves: len(v.Waves), healthy: max(v.approach.healthy, count(v.healthy)), at: v.approach.at,
		fetchedBytes: max(v.approach.fetchedBytes, l.reports.flow(v.Service, v.Release.Build, "").DoneBytes),
	}
	// A bake, a pause and the wait for the first wave take as long as they take.
	onCourse := len(v.Waves) == 0 || v.PausedBy != "" || count(v.healthy) >= healthyNeeded(v.Rollout, len(v.Waves)-1)
	if best != v.approach || onCourse && !v.outOfReach() {
		best.at = l.time()
	}
	v.approach = best
}

// cannotRun returns the hosts that have given up on the build, or that are heard and try it in vain.
func (v view) cannotRun() *roaring.Bitmap {
	trying := roaring.AndNot(roaring.And(v.failures.atLeast(hopelessFailures), v.assigned), v.healthy)
	return roaring.Or(v.evidence.gaveUp, trying)
}

// stuckTooLong reports whether a rollout that some hosts cannot run has stopped coming nearer to success. With silent
// hosts alone it is never true, since they may be back at any moment.
func (l *Leader) stuckTooLong(v view) bool {
	patience := stallPatience + fleet.Millis(v.Release.GetRun().GetHealth().GetStartTimeoutMs())
	return l.time() > v.approach.at+patience && !v.cannotRun().IsEmpty()
}

// stalled returns why a rollout should end although its build has not been shown to be bad, or nothing if it should go on.
func (l *Leader) stalled(v view) string {
	allHaveTried := roaring.AndNot(roaring.And(v.holding, v.assigned), v.tried).IsEmpty()
	switch {
	case v.outOfReach() && allHaveTried && l.cleared(v, l.peers(v)):
		return fmt.Sprintf("a success needs every host and one cannot run the build, but no other host has failed on it (%s)",
			l.example(v, v.evidence.gaveUp))
	case l.stuckTooLong(v):
		return fmt.Sprintf("no nearer to success for %v: of %d hosts, %d cannot run the build and %d are silent (%s)",
			(l.time() - v.approach.at).Round(time.Second), v.HostCount, count(v.cannotRun()),
			int(v.HostCount)-count(v.present), l.example(v, v.cannotRun()))
	}
	return ""
}

// example quotes one of the hosts, in its own words if any has given some.
func (l *Leader) example(v view, hosts *roaring.Bitmap) string {
	for host := range roaring.Values(hosts) {
		if trouble := l.reports.trouble(v.Service, host); trouble != "" {
			return l.state.Host(host).Name + ": " + trouble
		}
	}
	return l.state.Host(hosts.Minimum()).Name + " is one"
}

// whyNotHealthy explains one host that is not, or has not proved that it is, healthy on the release.
func (l *Leader) whyNotHealthy(v view, host uint32) string {
	switch trouble := l.reports.trouble(v.Service, host); {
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
