package aggregate

import (
	"errors"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A hostScore is one host's part in the comparison of one candidate. It lasts as long as the host's connection does, and
// the release that it serves.
type hostScore struct {
	*traffic.Score
	candidate string // the rollout or canary run
	serves    string // the same, unless the host is a control
	// A report is weighed only if the one before it came at warmAt or later.
	warmAt time.Duration
	warm   bool
	// since is when the score began. isCanary is set for a control that leaves the stable release for each of its runs.
	since    time.Duration
	isCanary bool
}

// controlMayLag is how much later than most of a wave's hosts a canary may come to its release, and still be their control. One that
// comes later would seem to have been spared whatever had slowed the others by then.
const controlMayLag = 5 * time.Second

func comparedCandidates(goal *api.Goal) (rollouts []string) {
	for _, a := range goal.Assignments {
		if goal.Traffic != nil && fleet.HasCandidate(goal, a) && !slices.Contains(rollouts, a.Release.Rollout) {
			rollouts = append(rollouts, a.Release.Rollout)
		}
	}
	return rollouts
}

// isControl reports whether a candidate is compared with a release. It is with the stable one of its stage. A canary run or a tryout
// is also compared with whatever is being rolled out, because on a busy train that may leave no host on the stable release.
func isControl(goal *api.Goal, candidate, release string) bool {
	i := slices.IndexFunc(goal.Assignments, func(a *api.Assignment) bool { return a.Release.GetRollout() == candidate })
	stable, _ := fleet.Good(goal, goal.Assignments[i])
	beside := func(a *api.Assignment) bool { return fleet.IsCanaryGroup(a.Group) || fleet.IsTryoutGroup(a.Group) }
	rollsOut := func(a *api.Assignment) bool { return !beside(a) && a.Release.GetId() == release }
	movedOn := fleet.IsTryoutGroup(goal.Assignments[i].Group) && release == goal.Stable.GetId() // Its own hosts' stable release stays.
	return release == stable.GetId() || movedOn || beside(goal.Assignments[i]) && slices.ContainsFunc(goal.Assignments, rollsOut)
}

func (r *Relay) takeTraffic(now time.Duration, h *Host, reports []*api.HostTraffic) error {
	seen := map[*part]bool{}
	for _, t := range reports {
		if !traffic.Plausible(t.Total) || !traffic.Plausible(t.Past) {
			return errors.New("its counts of requests are impossible")
		}
		if p := h.part(r.serviceNamed[t.Service]); p != nil && p.member && !seen[p] {
			seen[p] = true
			p.score(now, t)
		}
	}
	return nil
}

// score adds a host's report to each comparison that it takes part in. A host that serves the stable release, such as an
// idle canary, is a control for every candidate. One that is on its way into or out of a tryout is none: it has had that release for only a
// part of the time, and would seem to have been spared whatever has slowed the others.
func (p *part) score(now time.Duration, t *api.HostTraffic) {
	goal, earlier := p.service.goal, p.scores
	p.scores = nil
	inTryout := fleet.IsTryoutGroup(p.sentAssignment.GetGroup())
	for _, candidate := range p.service.candidates {
		if t.Rollout != candidate && (inTryout || !isControl(goal, candidate, t.Release)) {
			continue
		}
		i := slices.IndexFunc(earlier, func(s hostScore) bool { return s.candidate == candidate && s.serves == t.Rollout })
		if i >= 0 {
			s := earlier[i]
			if s.warm {
				s.Add(t.Total)
			} else {
				s.Skip(t.Total)
			}
			s.OfferPast(t.Past, t.Total)
			s.warm = now >= s.warmAt
			p.scores = append(p.scores, s)
		} else {
			p.scores = append(p.scores, hostScore{
				Score: traffic.NewScore(t.Past, t.Total), candidate: candidate, serves: t.Rollout,
				warmAt: now + fleet.Millis(goal.Traffic.WarmUpMs), since: now, isCanary: fleet.IsCanaryGroup(p.sentAssignment.GetGroup()),
			})
		}
	}
}

// Heartbeat returns a heartbeat for a leader. While candidates are being compared, it carries the sums of the traffic.
func (r *Relay) Heartbeat(l *Leader) *api.ToLeader {
	sums := r.sumTraffic()
	if !l.started || len(sums) == 0 && !l.hasTraffic {
		return &api.ToLeader{}
	}
	l.hasTraffic = len(sums) > 0
	return &api.ToLeader{Summary: &api.Summary{Traffic: &api.TrafficSums{Sums: sums}}}
}

func (r *Relay) sumTraffic() (sums []*api.TrafficSum) {
	if !slices.ContainsFunc(r.services, func(s *service) bool { return len(s.candidates) > 0 }) {
		return nil
	}
	type place struct{ candidate, region string }
	byPlace, began := map[place]*api.TrafficSum{}, r.whenWavesBegan()
	for h := range r.eachHost {
		for _, p := range h.parts {
			for _, s := range p.scores {
				if p.reported == nil || !slices.Contains(p.service.candidates, s.candidate) {
					continue
				}
				at := place{s.candidate, h.node.Region}
				if byPlace[at] == nil {
					byPlace[at] = &api.TrafficSum{Rollout: at.candidate, Region: at.region, Candidate: traffic.NewArm(), Control: traffic.NewArm()}
					sums = append(sums, byPlace[at])
				}
				if s.serves == s.candidate {
					s.AddTo(byPlace[at].Candidate)
				} else if wave, known := began[s.candidate]; !s.isCanary || !known || s.since <= wave+controlMayLag {
					s.AddTo(byPlace[at].Control)
				}
			}
		}
	}
	return sums[:min(len(sums), traffic.MaxSums)]
}

// whenWavesBegan returns, for each rollout, the time by which half of the hosts that serve it here had begun to.
func (r *Relay) whenWavesBegan() map[string]time.Duration {
	times := map[string][]time.Duration{}
	for h := range r.eachHost {
		for _, p := range h.parts {
			for _, s := range p.scores {
				if s.serves == s.candidate && !s.isCanary {
					times[s.candidate] = append(times[s.candidate], s.since)
				}
			}
		}
	}
	began := map[string]time.Duration{}
	for candidate, all := range times {
		slices.Sort(all)
		began[candidate] = all[len(all)/2]
	}
	return began
}
