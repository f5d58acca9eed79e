package traffic

import (
	"fmt"
	"math"

	"github.com/fleetwave/fleetwave/api"
)

// Scores find small faults, and so need a past and several hosts. A build that fails a large share of its requests needs neither:
// it is enough to set that share beside the control's. This file has that plainer test.

const (
	// A host is failing if it surely fails failingShare of its requests, and timesControl times as many as the control
	// does. If it is the only such host, it must surely fail aloneShare, which in practice takes about half of its
	// requests.
	failingShare, aloneShare, timesControl = 0.1, 0.4, 1.5
	// Shares are counted in steps of one twentieth.
	shareSteps = 20
	// With fewer requests than this, a host says too little to stand for the control.
	minControlRequests = 10
	// Each report makes the requests before it count for this much less.
	fading = 0.9
	// deviations is the width of a share's confidence interval, on each side.
	deviations = 2
)

// A failureShare follows what share of its requests a host has failed lately.
type failureShare struct {
	requests, failed float64
	latest           float64 // the share in the last report that had requests
}

func (s *failureShare) add(failed, requests uint64) {
	if requests > 0 {
		s.requests, s.failed = fading*s.requests+float64(requests), fading*s.failed+float64(failed)
		s.latest = float64(failed) / float64(requests)
	}
}

// bounds returns Wilson's interval for the share, widened to include the latest report. The start or the end of an incident
// therefore shows on every host at once, however many requests each had before.
func (s failureShare) bounds() (least, most float64) {
	if s.requests == 0 {
		return 0, 1
	}
	const squared = deviations * deviations
	middle := (s.failed + squared/2) / (s.requests + squared)
	width := deviations * math.Sqrt(s.failed*(s.requests-s.failed)/s.requests+squared/4) / (s.requests + squared)
	return max(min(middle-width, s.latest), 0), min(max(middle+width, s.latest), 1)
}

func (s failureShare) addTo(arm *api.TrafficArm) {
	least, most := s.bounds()
	arm.HostsByLeastFailing = countHost(arm.HostsByLeastFailing, int(math.Floor(least*shareSteps)))
	if s.requests >= minControlRequests {
		arm.HostsByMostFailing = countHost(arm.HostsByMostFailing, int(math.Ceil(most*shareSteps)))
	}
}

// countHost makes a list only as long as it has to be, which for healthy hosts is very short.
func countHost(hosts []uint32, step int) []uint32 {
	hosts = append(hosts, make([]uint32, max(step+1-len(hosts), 0))...)
	hosts[step]++
	return hosts
}

// hostsByShare counts an arm's hosts by a bound on the share of requests that they fail.
type hostsByShare [shareSteps + 1]float64

func (h *hostsByShare) add(hosts []uint32) {
	for step, n := range hosts[:min(len(hosts), len(h))] {
		h[step] += float64(n)
	}
}

// from returns how many hosts have at least a share.
func (h *hostsByShare) from(share float64) (n float64) {
	for step, hosts := range h {
		if float64(step)/shareSteps >= share {
			n += hosts
		}
	}
	return n
}

// median returns the higher of two middle shares, and zero if there are no hosts.
func (h *hostsByShare) median() float64 {
	for step := shareSteps; step > 0; step-- {
		if share := float64(step) / shareSteps; h.from(share) > 0 && 2*h.from(share) >= h.from(0) {
			return share
		}
	}
	return 0
}

// A census divides the candidate's hosts by whether they are failing. Those with too few requests to tell are in neither part.
type census struct {
	share            float64 // from which a host is failing
	failing, working float64
	hasControl       bool
}

func (c *comparison) census() census {
	share := max(failingShare, timesControl*c.control.mostFailing.median())
	most := &c.candidate.mostFailing
	return census{
		share: share, failing: c.candidate.leastFailing.from(share), working: most.from(0) - most.from(share+1.0/shareSteps/2),
		hasControl: c.control.mostFailing.from(0) > 0,
	}
}

// plainlyFails reports whether most of the candidate's hosts are failing, where the control's are not.
func (c *comparison) plainlyFails() bool {
	hosts := c.census()
	worseThanPast := c.candidate.count(failed, worseScore)
	switch {
	case hosts.failing <= hosts.working:
		return false
	case !hosts.hasControl: // Only the past is left, and a region alone may be having an incident.
		return c.region == "" && min(hosts.failing, worseThanPast) >= minHosts
	case hosts.failing >= minHosts:
		return true
	}
	// One host is enough, unless its past shows that it failed as much before.
	alwaysFailed := c.candidate.count(failed, minScore) > 0 && worseThanPast == 0
	return c.candidate.leastFailing.from(max(hosts.share, aloneShare)) > 0 && !alwaysFailed
}

// isInDoubt reports whether the candidate has failed many more of its requests than the control or its own past explain, while none of its
// hosts is known to work. It goes by all requests so far, so that one report without a failure does not end the doubt.
func (c *comparison) isInDoubt(fleet *comparison) bool {
	control := &c.control
	if control.requests < minControlRequests {
		control = &fleet.control
	}
	share := c.candidate.bad[failed] / max(c.candidate.requests, 1)
	least, _ := failureShare{requests: c.candidate.requests, failed: c.candidate.bad[failed], latest: share}.bounds()
	isMany := share >= failingShare && least >= failingShare/2
	// With few requests the candidate's bound is low, so a service that always fails some is not in doubt by chance.
	exceedsControl := least >= timesControl*control.bad[failed]/max(control.requests, 1)
	hasPast, worseThanPast := c.candidate.count(failed, minScore) > 0, c.candidate.count(failed, 1) > 0
	unexplained := worseThanPast || !hasPast && control.requests >= minControlRequests
	return isMany && exceedsControl && unexplained && c.census().working == 0
}

// bothFail reports whether the control fails so many requests that it would hide a candidate which fails many of its own.
func (c *comparison) bothFail() bool {
	failing := c.candidate.leastFailing.median()
	return failing >= aloneShare && c.census().share > failing
}

func (c *comparison) describeFailing() string {
	return c.describeAs(failed, func(a *arm) string {
		return fmt.Sprintf("%.0f of %.0f hosts failing", a.leastFailing.from(c.census().share), a.leastFailing.from(0))
	})
}
