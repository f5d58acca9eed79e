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

// Traffic returns the requests of the release that is serving, or nil unless the goal asks for them.
func (m *Machine) Traffic() *api.HostTraffic {
	t := m.servingTraffic()
	if t == nil || m.goal.GetTraffic() == nil {
		return nil
	}
	return &api.HostTraffic{Service: m.goal.Service, Release: t.Release, Rollout: t.Rollout, Total: t.Total, Past: m.pastTraffic()}
}

func (m *Machine) servingTraffic() *api.ReleaseTraffic {
	serving := m.serving().GetRelease()
	for _, t := range m.supervisor.GetTraffic() {
		if serving != nil && t.Release == serving.Id && t.Rollout == serving.Rollout {
			return t
		}
	}
	return nil
}

// pastTraffic returns the recent requests of the newest release that is a fair standard for the serving one, or nil. That is a good
// release, or one that did no worse here than the standard before it. A canary has little else, since it rarely runs the stable
// release. One that did worse never counts, since it would make the next look good.
func (m *Machine) pastTraffic() (past *api.RequestCounts) {
	good, serving := m.good(), m.serving().Release
	onTrial := !includes(good, serving) || m.hasCandidate() && serving.Rollout == m.assigned.Release.Rollout
	var goodContents []string
	for _, r := range good {
		goodContents = append(goodContents, fleet.ReleaseID(r.Build, r.Run))
	}
	for _, t := range m.supervisor.Traffic { // oldest first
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
func (m *Machine) noteWarmUp() {
	t := m.servingTraffic()
	if t.GetRollout() != m.warmUp.rollout || !traffic.Follows(m.warmUp.counters, t.GetTotal()) {
		m.warmUp = warmUp{} // Another release serves, or a new supervisor has begun to count.
	}
	if t == nil || m.warmUp.rollout != "" {
		return
	}
	if time.Duration(m.supervisor.AtNs-m.serving().ReadyNs) >= fleet.Millis(m.goal.GetTraffic().GetWarmUpMs()) {
		m.warmUp = warmUp{t.Rollout, t.Total}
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
func (m *Machine) weighTraffic() {
	if m.warmUp.rollout == "" || m.goal.GetTraffic() == nil || !m.hasCandidate() || fleet.IsCanaryGroup(m.assigned.Group) {
		m.lateScore = lateScore{}
		return
	}
	s, at := &m.lateScore, time.Duration(m.supervisor.AtNs)
	if s.rollout != m.warmUp.rollout {
		*s = lateScore{traffic.NewScore(m.pastTraffic(), m.warmUp.counters), m.warmUp.rollout, at}
	} else if at >= s.weighedAt+fleet.ReportEvery*3/4 {
		s.Add(m.servingTraffic().Total)
		s.weighedAt = at
	}
}

// trafficHasTurned reports whether the requests of a release in a wave have been worse for some time.
func (m *Machine) trafficHasTurned(rollout string, ignoreLatency bool) bool {
	return m.lateScore.rollout == rollout && m.lateScore.IsHighest(ignoreLatency)
}

func (m *Machine) trafficIsWorse(rollout string, ignoreLatency bool) bool {
	t := m.Traffic()
	if t == nil || t.Rollout != rollout {
		return false
	}
	var warm *api.RequestCounts
	if m.warmUp.rollout == rollout && !ignoreLatency {
		warm = traffic.Since(m.warmUp.counters, t.Total)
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
func (m *Machine) trafficIsWorseSince(c *api.Challenge) bool {
	t := m.Traffic()
	if t == nil || t.Rollout != c.FailedIn {
		return false
	}
	if !bytes.Equal(m.asked.nonce, c.Nonce) || m.asked.rollout != t.Rollout || !traffic.Follows(m.asked.counters, t.Total) {
		m.asked = askedAt{c.Nonce, t.Rollout, proto.CloneOf(t.Total)}
	}
	since := traffic.Since(m.asked.counters, t.Total)
	if c.IgnoreLatency || m.warmUp.rollout != t.Rollout {
		return traffic.Worse(t.Past, since, nil)
	}
	return traffic.Worse(t.Past, since, since)
}
