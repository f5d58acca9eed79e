package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The relays' aggregates take a rollout as far as the end of its last bake, but a stolen relay could have made them up.
// So a success needs an attestation: the leader sends a challenge, and each host answers with a proof, under its own key,
// that it is healthy, has served a whole bake, and has not failed since. A reboot after that bake is no failure,
// but see reboots.go.

const (
	// attestationGrace is how long an attestation that has enough proofs waits for the other healthy hosts, so that the
	// success does not list them as missing.
	attestationGrace = time.Second
	// attestationRetry is when an attestation is repeated if every host has answered, but too few with a proof.
	attestationRetry = 250 * time.Millisecond
	// attestationPerHost is added to fleet.AttestationLife for each host, since a large fleet needs longer to answer.
	attestationPerHost = 25 * time.Microsecond
	// noteFailuresEvery bounds what a build that fails on many hosts adds to the log.
	noteFailuresEvery = time.Second
)

// An attestation is one challenge and the answers to it. Proofs for an earlier challenge do not count.
type attestation struct {
	*proofs
	issued time.Duration
}

// proofLife is how long after a challenge to a service of some size its proofs count.
func proofLife(hosts int) time.Duration {
	return min(fleet.AttestationLife+attestationPerHost*time.Duration(hosts), fleet.ReportLife)
}

// attest returns the next step for a rollout whose last wave has baked: a challenge, a wait for proofs, or the success.
func (p *progress) attest() decision {
	a := p.attestation
	life := proofLife(int(p.HostCount))
	if a == nil {
		return p.newChallenge()
	}

	failed := roaring.Or(p.failed, state.Hosts(p.FailedLateHosts))
	baked := roaring.Or(a.proven, roaring.AndNot(a.provenByEarlierBake, failed))
	proven, age := roaring.And(baked, p.healthy), p.now()-a.issued
	enough, allAnswered := count(proven) >= state.Needed(p.Rollout), roaring.AndNot(p.healthy, a.answered).IsEmpty()
	wait := waitf("hosts to prove that they have served a whole bake: %d of %d required proofs are in", count(proven), state.Needed(p.Rollout))
	// Hosts that have rebooted may need minutes more. Only they are asked meanwhile, and the whole fleet again once they are done.
	awaitsAFew := !enough && (allAnswered || age >= life) && count(p.healthy)-count(proven) <= count(p.healthy)/flakyOneIn
	switch {
	case awaitsAFew:
		a.want(roaring.AndNot(p.healthy, proven))
		return decision{challenges: a.due(p.now()), wait: wait}
	case age >= life:
		return p.newChallenge()
	case enough && (allAnswered || age >= attestationGrace):
		return decision{command: p.succeedCommand(proven)}
	case !enough && allAnswered && age >= attestationRetry:
		return p.newChallenge()
	}
	return decision{wait: wait}
}

// noteLateFailures returns the command that tells later leaders of the failures that may have voided a bake, or nil. A host that
// comes back with an older disk has the bake, and not the failure.
func (p *progress) noteLateFailures() *api.Command {
	if len(p.Waves) == 0 || p.Policy.BakeMs == 0 || p.now() < fleet.Millis(p.Waves[0].Opened.FleetMs+p.Policy.BakeMs) {
		p.failedEarly = p.failed.Clone()
		return nil
	}
	unnoted := roaring.AndNot(p.failed, roaring.Or(p.failedEarly, state.Hosts(p.FailedLateHosts)))
	if unnoted.IsEmpty() || p.now() < p.failuresNotedAt+noteFailuresEvery {
		return nil
	}
	p.failuresNotedAt = p.now()
	return &api.Command{Kind: &api.Command_NoteLateFailures{NoteLateFailures: fleet.EncodeHosts(unnoted)}}
}

func (p *progress) newChallenge() decision {
	challenge := &api.Challenge{Service: p.Service, Release: p.Release.Id, HealthyForMs: p.Policy.BakeMs}
	p.attestation = &attestation{proofs: p.newProofs(challenge), issued: p.now()}
	return decision{challenges: []*api.Challenge{challenge}, wait: waitf("hosts to prove that they have served a whole bake")}
}

func (p *progress) succeedCommand(proven *roaring.Bitmap) *api.Command {
	success := &api.Succeed{
		Rollout: p.Id, ProvenHosts: fleet.EncodeHosts(proven), Reasons: map[uint32]string{}, Findings: p.findings(), Remember: true,
	}
	for host := range roaring.Values(roaring.AndNot(p.counted, proven)) {
		success.Reasons[host] = p.whyNotHealthy(host)
	}
	return &api.Command{Decided: p.stamp, Kind: &api.Command_Succeed{Succeed: success}}
}
