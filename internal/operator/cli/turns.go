package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A turnsPlan says how hosts would take their turns under rollout.max_unavailable and min_healthy.
type turnsPlan struct {
	// Count is how many turns follow each other in a rollout, at the least. With stages it is that of the longest.
	Count int `json:"count"`
	// AllowedMs is what the deadline leaves for each. LeastMs is what the settings alone make one take, and LongestMs adds start_timeout.
	// UsualMs is what one took in past rollouts, or zero.
	AllowedMs int64        `json:"allowed_ms"`
	LeastMs   int64        `json:"least_ms"`
	UsualMs   int64        `json:"usual_ms"`
	LongestMs int64        `json:"longest_ms"`
	Fit       bool         `json:"fit"`
	Labels    []labelsPlan `json:"labels,omitempty"`

	rollbackMs int64
}

type labelsPlan struct {
	Label  string `json:"label"`
	Values int    `json:"values"`
	Most   string `json:"most,omitempty"`
	Keep   int    `json:"min_healthy"`
	// TooSmall are the shards that have no host to spare, and Unlabelled counts the hosts that are in none.
	TooSmall   []string `json:"too_small,omitempty"`
	Unlabelled int      `json:"unlabelled"`
	// Tight counts the shards in which no host could switch if one were down.
	Tight int `json:"tight"`
}

// leastTurnMs is the leader's pause between two turns.
const leastTurnMs = 200

// planTurns returns nil if the service has no bound.
func planTurns(service *api.Service, hosts []*api.HostStatus, past []*api.Rollout) *turnsPlan {
	policy, run := service.Policy, service.Run
	if !fleet.BoundsSwitching(policy) {
		return nil
	}
	var replicas []*api.Node
	canaries := canariesAmong(service, hosts)
	for _, h := range hosts {
		if !canaries.Contains(h.Node.Number) && h.Node.Drain == nil {
			replicas = append(replicas, h.Node)
		}
	}
	p := &turnsPlan{Count: countTurns(policy, service.Stages, replicas), LeastMs: leastTurnMs + leadsOfTurn(run), rollbackMs: policy.RollbackDeadlineMs}
	p.AllowedMs = (fleet.TimeAllowed(policy).Milliseconds() - policy.BakeMs*int64(len(policy.WavesPercent))) / int64(p.Count)
	p.LongestMs = p.LeastMs + run.Health.GetStartTimeoutMs()
	if usual := usualSwitchMs(past, service.Stages, replicas); usual > 0 {
		p.UsualMs = usual + leadsOfTurn(run)
	}
	p.Fit = max(p.LeastMs, p.UsualMs) <= p.AllowedMs
	for _, bound := range fleet.LabelBounds(policy) {
		p.Labels = append(p.Labels, planLabel(bound, replicas))
	}
	return p
}

// leadsOfTurn is the time that balancers get to notice a host's return and, if it stops first, its leaving.
func leadsOfTurn(run *api.Run) int64 {
	if run.GetReplace() == api.Run_REPLACE_STOP_FIRST {
		return fleet.RejoinTime(run).Milliseconds() + run.GetAdvertise().GetLeadMs()
	}
	return fleet.RejoinTime(run).Milliseconds()
}

func shardSizes(hosts []*api.Node, label string) map[string]int {
	sizes := map[string]int{}
	for _, host := range hosts {
		sizes[fleet.ShardOf(host, label)]++
	}
	return sizes
}

func planLabel(bound fleet.LabelBound, replicas []*api.Node) labelsPlan {
	sizes := shardSizes(replicas, bound.Label)
	p := labelsPlan{Label: bound.Label, Keep: bound.Keep, Unlabelled: sizes[""]}
	delete(sizes, "")
	if p.Values = len(sizes); bound.Most != nil {
		p.Most = fleet.DescribeAmount(bound.Most)
	}
	for _, shard := range slices.Sorted(maps.Keys(sizes)) {
		switch kept := bound.KeptOf(sizes[shard]); {
		case kept >= sizes[shard]:
			p.TooSmall = append(p.TooSmall, shard)
		case kept > 0 && kept == sizes[shard]-1:
			p.Tight++
		}
	}
	return p
}

func countTurns(policy *api.Policy, stages []*api.RolloutStage, replicas []*api.Node) int {
	turns := len(policy.WavesPercent)
	need := func(hosts, atOnce int) { turns = max(turns, (hosts+atOnce-1)/atOnce) }
	byStage := map[int][]*api.Node{}
	for _, host := range replicas {
		stage := fleet.StageOf(stages, host)
		byStage[stage] = append(byStage[stage], host)
	}
	for _, hosts := range byStage {
		need(len(hosts), fleet.MaySwitch(policy.MaxUnavailable, len(hosts)))
		for _, bound := range fleet.LabelBounds(policy) {
			inAllStages := shardSizes(replicas, bound.Label)
			for shard, size := range shardSizes(hosts, bound.Label) {
				spare := inAllStages[shard]
				if shard != "" {
					spare -= bound.KeptOf(spare)
				}
				need(size, min(fleet.MaySwitch(bound.Most, size), max(1, spare)))
			}
		}
	}
	return turns
}

// usualSwitchMs is the median time of a turn in past successes, without its leads. It is zero if there is none.
func usualSwitchMs(past []*api.Rollout, stages []*api.RolloutStage, replicas []*api.Node) int64 {
	var times []int64
	for _, r := range past {
		if r.Ending.GetOutcome() != api.Outcome_OUTCOME_SUCCEEDED {
			continue
		}
		var took, longest int64
		for _, wave := range r.Waves {
			filled := wave.Reached.GetFleetMs() - wave.Opened.GetFleetMs()
			took, longest = took+filled, max(longest, filled)
		}
		if hadTurns := fleet.BoundsSwitching(r.Policy) && r.Previous != nil; hadTurns {
			longest = took/int64(countTurns(r.Policy, stages, replicas)) - leadsOfTurn(r.Release.GetRun())
		}
		times = append(times, max(1, longest))
	}
	if slices.Sort(times); len(times) == 0 {
		return 0
	}
	return times[len(times)/2]
}

func (p *turnsPlan) addTo(t *table) {
	if p == nil {
		return
	}
	for _, l := range p.Labels {
		var rules []string
		if l.Most != "" {
			rules = append(rules, "at most "+l.Most+" of its hosts switch at once")
		}
		if l.Keep > 0 {
			rules = append(rules, fmt.Sprint(l.Keep, " must stay healthy"))
		}
		if l.Label == fleet.WholeService && rules != nil {
			t.add("In all", strings.Join(rules, ", and "))
		} else if rules != nil {
			t.add("In a "+l.Label, strings.Join(rules, ", and "))
		}
		if l.Tight > 0 {
			t.add("", "so one host that is down or drained can hold up rollouts")
		}
	}
	t.addf("Turns", "%d in a row, and the deadline leaves %s for each", p.Count, millis(p.AllowedMs))
}

func (p *turnsPlan) warnings() (warnings []string) {
	if p == nil {
		return nil
	}
	warn := func(format string, args ...any) { warnings = append(warnings, fmt.Sprintf(format, args...)) }
	const remedy = "raise rollout.deadline or max_unavailable, or divide the hosts into stages"
	takes := max(p.LeastMs, p.UsualMs)
	if !p.Fit {
		warn("The turns cannot fit into the deadline, since each takes about %s: "+remedy, millis(takes))
	} else if p.UsualMs == 0 && p.LongestMs > p.AllowedMs {
		warn("The turns will not fit into the deadline if the program needs all of its start_timeout")
	}
	if takes*int64(p.Count) > p.rollbackMs {
		warn("A rollback will switch more hosts at once than max_unavailable allows, to keep its deadline")
	}
	for _, l := range p.Labels {
		if len(l.TooSmall) > 0 {
			warn("No healthy host can switch in %s: add hosts, or lower rollout.min_healthy", fleet.FirstNames(l.TooSmall))
		}
		if l.Unlabelled > 0 && l.Keep > 0 {
			warn("The label %s is missing from %s, and none of those is kept healthy", l.Label, count(l.Unlabelled, "host"))
		}
	}
	return warnings
}
