package branch

import (
	"github.com/fleetwave/fleetwave/internal/control/judge"
)

// wavesHoldFrom is the first version of the state in which a rollout can have a commit held. Older rules would free it at once.
const wavesHoldFrom = 4

// holdWhatWavesReject holds a commit whose fault only rollouts have shown, and reports whether there was one. judge/waves.go has the rule.
func (br Editor) holdWhatWavesReject() bool {
	stable := br.hosts.Stable()
	if len(br.Bars) == 0 || !br.HasCanaries() || br.BuildsElsewhere() || stable.GetCommit() == "" || br.described.Outage || br.registry.Version() < wavesHoldFrom {
		return false
	}
	for _, e := range br.line {
		rejected := br.line.ReturnedInVain(e)
		if e.Status == judge.Barred && e.MayBeLeftOut && !e.Out && !e.OnTrial && br.line.FixesFailedToo(e) {
			if because, _ := br.accusation(e); because != "" {
				rejected = e
			}
		}
		if rejected != nil && br.Barred(rejected.Bar.Build) != nil {
			e.Trial = judge.LoseInWaves(e.Trial, rejected, stable, br.registry.Now())
			br.announceHold(e.Commit, "held")
			return true
		}
	}
	return false
}
