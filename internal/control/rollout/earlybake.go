package rollout

import (
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host's report stays fresh for some seconds, so reports cannot show that it lasted to the end of a bake. An early wave's hosts
// are asked for that once the bake is over. The last wave's are asked in attestation.go.

// An earlyBake holds the proofs for the bake that ended at a certain time.
type earlyBake struct {
	*proofs
	ended time.Duration
}

// proveEarlyBake reports whether enough hosts have proved that they were healthy throughout the bake that has ended. If not, it asks them.
func (p *progress) proveEarlyBake(ended time.Duration, need int) (d Decision, proven bool) {
	if p.Policy.BakeMs == 0 || track.InLastWave(p.Rollout) || track.OpenWave(p.Rollout).PromotedBy != "" {
		return Decision{}, true
	}
	if p.earlyBake.ended != ended {
		p.earlyBake = earlyBake{p.newProofs(&api.Challenge{Service: p.Service, Release: p.Release.Id, HealthyForMs: p.Policy.BakeMs}), ended}
	}
	got := fleet.Count(p.earlyBake.provenAmong(p.healthy))
	if got >= need {
		return Decision{}, true
	}
	p.earlyBake.want(p.healthy)
	return Decision{
		Challenges: p.earlyBake.due(p.Now()),
		Wait:       Waitf("hosts to prove that they were healthy throughout the bake of wave %d: %d of %d required proofs are in", len(p.Waves), got, need),
	}, false
}
