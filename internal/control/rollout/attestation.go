package rollout

import (
	"bytes"
	"crypto/hmac"
	"io"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The relays' aggregates take a rollout as far as the end of its last bake, but a stolen relay could have made them up.
// So a success needs an attestation: the leader sends a challenge, and each host answers with a proof, under its own key,
// that it has been healthy throughout the bake.

const (
	// attestationGrace is how long an attestation that has enough proofs waits for the other healthy hosts, so that the
	// success does not list them as missing.
	attestationGrace = time.Second
	// attestationRetry is when an attestation is repeated if every host has answered, but too few with a proof.
	attestationRetry = 250 * time.Millisecond
	// attestationPerHost is added to fleet.AttestationLife for each host, since a large fleet needs longer to answer.
	attestationPerHost = 25 * time.Microsecond
)

// An attestation is one challenge and the answers to it. Proofs for an earlier challenge do not count.
type attestation struct {
	challenge *api.Challenge
	issued    time.Duration
	// answered includes the hosts that declined to give a proof.
	answered, proven *roaring.Bitmap
}

// attest returns the next step for a rollout whose last wave has baked: a challenge, a wait for proofs, or the success.
func (p *progress) attest() decision {
	a := p.attestation
	life := min(fleet.AttestationLife+attestationPerHost*time.Duration(p.HostCount), fleet.ReportLife)
	if a == nil || p.now()-a.issued >= life {
		return p.newChallenge()
	}

	proven, age := roaring.And(a.proven, p.healthy), p.now()-a.issued
	enough, allAnswered := count(proven) >= state.Needed(p.Rollout), roaring.AndNot(p.healthy, a.answered).IsEmpty()
	switch {
	case enough && (allAnswered || age >= attestationGrace):
		return decision{command: p.succeedCommand(proven)}
	case !enough && allAnswered && age >= attestationRetry:
		return p.newChallenge()
	}
	return decision{wait: waitf("hosts to prove that they were healthy throughout the last bake: %d of %d required proofs are in",
		count(proven), state.Needed(p.Rollout))}
}

func (p *progress) newChallenge() decision {
	nonce := make([]byte, fleet.NonceBytes)
	if _, err := io.ReadFull(p.cfg.Entropy, nonce); err != nil {
		panic("rollout: no entropy: " + err.Error())
	}
	challenge := &api.Challenge{Service: p.Service, Release: p.Release.Id, Nonce: nonce, HealthyForMs: p.Policy.BakeMs}
	p.attestation = &attestation{challenge: challenge, issued: p.now(), answered: roaring.New(), proven: roaring.New()}
	return decision{challenge: challenge, wait: waitf("hosts to prove that they were healthy throughout the last bake")}
}

func (p *progress) succeedCommand(proven *roaring.Bitmap) *api.Command {
	success := &api.Succeed{
		Rollout: p.Id, ProvenHosts: fleet.EncodeHosts(proven), Reasons: map[uint32]string{}, Findings: p.findings(),
	}
	for host := range roaring.Values(roaring.AndNot(p.counted, proven)) {
		success.Reasons[host] = p.whyNotHealthy(host)
	}
	return &api.Command{Decided: p.stamp, Kind: &api.Command_Succeed{Succeed: success}}
}

// takeProofs records the answers in a batch, if they are for this rollout's current challenge. An empty MAC means that the
// host declines. A MAC that does not verify is ignored.
func (p *progress) takeProofs(batch *api.ProofBatch) {
	a := p.attestation
	if a == nil || !bytes.Equal(a.challenge.Nonce, batch.Nonce) || len(batch.Hosts) != len(batch.Macs) {
		return
	}
	for i, number := range batch.Hosts {
		host := p.state.Host(number)
		verifies := func(secret []byte) bool {
			return hmac.Equal(batch.Macs[i], fleet.Prove(fleet.ProofKey(secret, host), a.challenge))
		}
		switch {
		case host == nil || a.proven.Contains(number):
		case len(batch.Macs[i]) == 0:
			a.answered.Add(number)
		case p.state.Revoked(host.PublicKey):
		case verifies(p.cfg.Secret) || p.cfg.FormerSecret != nil && verifies(p.cfg.FormerSecret):
			a.answered.Add(number)
			a.proven.Add(number)
		}
	}
}
