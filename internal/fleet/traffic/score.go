package traffic

import (
	"math"

	"github.com/fleetwave/fleetwave/api"
)

// MinPast is the least number of requests that a host's past must have for the host to get a score.
const MinPast = 50

// A score is the natural logarithm of how much likelier a host's requests are if it has become worse than if it has not.
const (
	// The limits let a host recover from a bad moment, and let a fault show after a long healthy time.
	minScore, maxScore = -3, 10
	// scores is the number of whole scores, and so the length of an arm's lists.
	scores = maxScore - minScore + 1
	// maxStep is the most that one report adds. One stall can make many requests slow, and is still only one event.
	maxStep = 3
	// worseScore is the score from which a host counts as having become worse.
	worseScore = maxStep + 1
	// lastingScore takes at least three bad reports.
	lastingScore = 2*maxStep + 1
)

// A request is slow if it takes about 1.5 times as long as the slowest tenth of its host's past did at least, and over a
// millisecond.
const (
	slowMarginBuckets = 2
	minSlowBucket     = 7
)

// A measure is a kind of bad request.
type measure int

const (
	failed measure = iota
	slow
	measures
)

// A test weighs two rates of bad requests against each other. The gap between them is the least effect that matters.
type test struct{ tolerable, bad float64 }

// newTest gives both the same rate, and so weighs nothing, if the past was nearly as bad as can be.
func newTest(pastRate, leastRise float64) test {
	return test{tolerable: min(1.25*pastRate, 0.99), bad: min(2*pastRate+leastRise, 0.99)}
}

func (t test) weigh(bad, requests uint64) float64 {
	return float64(bad)*math.Log(t.bad/t.tolerable) + float64(requests-bad)*math.Log((1-t.bad)/(1-t.tolerable))
}

// A tally counts requests, and the bad ones of each kind.
type tally struct {
	requests uint64
	bad      [measures]uint64
}

// A Score follows one host through one rollout or canary run.
type Score struct {
	lately failureShare

	hasPast    bool // without one the host has no tests, and no scores
	tests      [measures]test
	slowBucket int // requests in later buckets are slow

	last    tally // the host's counters at its last report
	counted tally
	score   [measures]float64
}

// NewScore returns a score that measures a host by its past, and starts from its counters as they are now.
func NewScore(past, counters *api.RequestCounts) *Score {
	s := &Score{slowBucket: Buckets}
	s.Skip(counters)
	s.OfferPast(past, counters)
	return s
}

// OfferPast measures the host by a past from now on, unless it has one already or this one is too short.
func (s *Score) OfferPast(past, counters *api.RequestCounts) {
	requests := Requests(past)
	if s.hasPast || requests < MinPast {
		return
	}
	s.hasPast, s.slowBucket = true, 0
	for slowerThan(past, s.slowBucket) > requests/10 {
		s.slowBucket++
	}
	s.slowBucket = max(s.slowBucket+slowMarginBuckets, minSlowBucket)

	// A short past may have had no bad request by luck, so each is given a part of one.
	before := s.tally(past)
	rate := func(m measure) float64 { return (float64(before.bad[m]) + 0.3) / float64(requests) }
	s.tests[failed] = newTest(max(rate(failed), 0.001), 0.012)
	s.tests[slow] = newTest(max(rate(slow), 0.015), 0.045)
	s.Skip(counters)
}

func (s *Score) tally(c *api.RequestCounts) tally {
	return tally{requests: Requests(c), bad: [measures]uint64{failed: c.GetFailed(), slow: slowerThan(c, s.slowBucket)}}
}

// Skip leaves out the requests since the last report.
func (s *Score) Skip(counters *api.RequestCounts) { s.last = s.tally(counters) }

// Add weighs the requests since the last report. It skips them if the counters have gone back, as after a restart.
func (s *Score) Add(counters *api.RequestCounts) {
	last, now := s.last, s.tally(counters)
	s.last = now
	if now.requests < last.requests || now.bad[failed] < last.bad[failed] || now.bad[slow] < last.bad[slow] {
		return
	}
	requests := now.requests - last.requests
	s.counted.requests += requests
	for m := range measures {
		bad := min(now.bad[m]-last.bad[m], requests)
		s.counted.bad[m] += bad
		if m == failed {
			s.lately.add(bad, requests)
		}
		if s.hasPast {
			step := min(s.tests[m].weigh(bad, requests), maxStep)
			s.score[m] = min(max(s.score[m]+step, minScore), maxScore)
		}
	}
}

// IsHighest reports whether a score has reached its limit, which takes several bad reports.
func (s *Score) IsHighest(ignoreLatency bool) bool {
	return s.score[failed] >= maxScore || !ignoreLatency && s.score[slow] >= maxScore
}

// NewArm returns an arm that has no hosts.
func NewArm() *api.TrafficArm {
	return &api.TrafficArm{HostsByFailureScore: make([]uint32, scores), HostsByLatencyScore: make([]uint32, scores)}
}

// AddTo adds the host to an arm from NewArm.
func (s *Score) AddTo(arm *api.TrafficArm) {
	arm.Requests += s.counted.requests
	arm.Failed += s.counted.bad[failed]
	arm.Slow += s.counted.bad[slow]
	s.lately.addTo(arm)
	if s.hasPast {
		arm.HostsByFailureScore[int(math.Round(s.score[failed]))-minScore]++
		arm.HostsByLatencyScore[int(math.Round(s.score[slow]))-minScore]++
	}
}

// Worse is a host's own view of a release: whether its requests, taken together, are plainly failing or are worse than the host's
// past, which may be nil. Latency is judged only by the warm requests, because every program is slow as it starts.
func Worse(past, all, warm *api.RequestCounts) bool {
	var share failureShare
	share.add(all.GetFailed(), Requests(all))
	least, _ := share.bounds()
	s := NewScore(past, nil)
	if !s.hasPast {
		return least >= failingShare
	}
	weigh := func(m measure, t tally) float64 { return s.tests[m].weigh(t.bad[m], t.requests) }
	return least >= aloneShare || max(weigh(failed, s.tally(all)), weigh(slow, s.tally(warm))) >= maxStep
}
