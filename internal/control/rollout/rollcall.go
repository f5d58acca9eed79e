package rollout

import (
	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// A host that loses its power stays healthy in the reports until its last one expires. So the reports at the end of a bake say nothing
// of that bake's last seconds, in which a build may have taken its whole wave down. An early wave is therefore finished only when its
// hosts have answered a challenge that is newer than the end of the bake. The last wave has the attestation for that.

// A rollCall is that challenge, for the bake that began at reachedMs.
type rollCall struct {
	*proofs
	reachedMs int64
}

// callRoll asks the hosts of an early wave that has baked whether they are still healthy, until enough have proved it.
func (p *progress) callRoll(need int) (d decision, answered bool) {
	wave := state.OpenWave(p.Rollout)
	if state.InLastWave(p.Rollout) || p.Policy.BakeMs == 0 || wave.PromotedBy != "" {
		return decision{}, true
	}
	if p.rollCall.proofs == nil || p.rollCall.reachedMs != wave.Reached.FleetMs {
		p.rollCall = rollCall{p.newProofs(&api.Challenge{Service: p.Service, Release: p.Release.Id}), wave.Reached.FleetMs}
	}
	if count(p.rollCall.provenAmong(p.healthy)) >= need {
		return decision{}, true
	}
	p.rollCall.want(p.healthy)
	return decision{
		challenges: p.rollCall.due(p.now()), wait: waitf("the hosts of wave %d to prove that they have lasted its bake", len(p.Waves)),
	}, false
}
