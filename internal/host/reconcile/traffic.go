package reconcile

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A trafficWatch says how the requests of the serving release compare with this host's past.
type trafficWatch struct {
	*situation
	warmUp    warmUp
	lateScore lateScore
	asked     askedAt
}

// Traffic returns the requests of the release that is serving, or nil unless the goal asks for them.
func (w *trafficWatch) Traffic() *api.HostTraffic {
	t := w.servingTraffic()
	if t == nil || w.goal.GetTraffic() == nil {
		return nil
	}
	return &api.HostTraffic{Service: w.goal.Service, Release: t.Release, Rollout: t.Rollout, Total: t.Total, Past: w.pastTraffic()}
}

func (w *trafficWatch) servingTraffic() *api.ReleaseTraffic {
	serving := w.serving().GetRelease()
	for _, t := range w.supervisor.GetTraffic() {
		if serving != nil && t.Release == serving.Id && t.Rollout == serving.Rollout {
			return t
		}
	}
	return nil
}

// pastTraffic returns the recent requests of the newest release that is a fair standard for the serving one, or nil. That is a good
// release, or one that did no worse here than the standard before it. A canary has little else, since it rarely runs the stable
// release. One that did worse never counts, since it would make the next look good.
func (w *trafficWatch) pastTraffic() (past *api.RequestCounts) {
	good, serving := w.good(), w.serving().Release
	onTrial := !includes(good, serving) || w.hasCandidate() && serving.Rollout == w.assigned.Release.Rollout
	var goodContents []string
	for _, r := range good {
		goodContents = append(goodContents, fleet.ReleaseID(r.Build, r.Run))
	}
	for _, t := range w.supervisor.Traffic { // oldest first
		if onTrial && t.Rollout == serving.Rollout || traffic.Requests(t.Recent) < traffic.MinPast {
			continue
		}
		if slices.Contains(goodContents, t.Contents) || !traffic.Worse(past, t.Recent, t.Recent) {
			past = t.Recent
		}
	}
	return past
}

// A warmUp holds the counters of a release as they stood when its warm-up ended.
type warmUp struct {
	rollout  string
	counters *api.RequestCounts
}

// noteWarmUp runs in each step.
func (w *trafficWatch) noteWarmUp() {
	t := w.servingTraffic()
	if t.GetRollout() != w.warmUp.rollout || !traffic.Follows(w.warmUp.counters, t.GetTotal()) {
		w.warmUp = warmUp{} // Another release serves, or a new supervisor has begun to count.
	}
	if t == nil || w.warmUp.rollout != "" {
		return
	}
	if time.Duration(w.supervisor.AtNs-w.serving().ReadyNs) >= fleet.Millis(w.goal.GetTraffic().GetWarmUpMs()) {
		w.warmUp = warmUp{t.Rollout, t.Total}
	}
}

// A lateScore is the score that the relay keeps for this host, kept here too. A fault that begins late, such as a leak, shows in it
// long before it does in all the requests together.
type lateScore struct {
	*traffic.Score
	rollout   string
	weighedAt time.Duration
}

// weighTraffic runs in each step. It weighs the warm requests about as often as the relay does.
func (w *trafficWatch) weighTraffic() {
	if w.warmUp.rollout == "" || w.goal.GetTraffic() == nil || !w.hasCandidate() || fleet.IsCanaryGroup(w.assigned.Group) {
		w.lateScore = lateScore{}
		return
	}
	s, at := &w.lateScore, time.Duration(w.supervisor.AtNs)
	if s.rollout != w.warmUp.rollout {
		*s = lateScore{traffic.NewScore(w.pastTraffic(), w.warmUp.counters), w.warmUp.rollout, at}
	} else if at >= s.weighedAt+fleet.ReportEvery*3/4 {
		s.Add(w.servingTraffic().Total)
		s.weighedAt = at
	}
}

// trafficHasTurned reports whether the requests of a release in a wave have been worse for some time.
func (w *trafficWatch) trafficHasTurned(rollout string, ignoreLatency bool) bool {
	return w.lateScore.rollout == rollout && w.lateScore.IsHighest(ignoreLatency)
}

func (w *trafficWatch) trafficIsWorse(rollout string, ignoreLatency bool) bool {
	t := w.Traffic()
	if t == nil || t.Rollout != rollout {
		return false
	}
	var warm *api.RequestCounts
	if w.warmUp.rollout == rollout && !ignoreLatency {
		warm = traffic.Since(w.warmUp.counters, t.Total)
	}
	return traffic.Worse(t.Past, t.Total, warm)
}

// askedAt holds the counters of a release as they stood when a dated challenge about its traffic was first answered.
type askedAt struct {
	nonce    []byte
	rollout  string
	counters *api.RequestCounts
}

// trafficIsWorseSince is trafficIsWorse for the requests since the challenge first came. So the first answer is always no.
func (w *trafficWatch) trafficIsWorseSince(c *api.Challenge) bool {
	t := w.Traffic()
	if t == nil || t.Rollout != c.FailedIn {
		return false
	}
	if !bytes.Equal(w.asked.nonce, c.Nonce) || w.asked.rollout != t.Rollout || !traffic.Follows(w.asked.counters, t.Total) {
		w.asked = askedAt{c.Nonce, t.Rollout, proto.CloneOf(t.Total)}
	}
	since := traffic.Since(w.asked.counters, t.Total)
	if c.IgnoreLatency || w.warmUp.rollout != t.Rollout {
		return traffic.Worse(t.Past, since, nil)
	}
	return traffic.Worse(t.Past, since, since)
}
