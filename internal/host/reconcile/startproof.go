package reconcile

import (
	"bytes"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// When hosts cannot start the stable release beside a program that was rolled back, the leader challenges others, which still serve it,
// to start it afresh. Such a host starts a spare program, which gets no traffic and is stopped as soon as it is ready. The leader repeats
// the challenge until then.

// sparePause follows a spare that has failed.
const sparePause = 5 * time.Second

// A startProof is the answer to the latest such challenge.
type startProof struct {
	nonce   []byte
	release string
	// askedAt is when the challenge last came. The host starts nothing for one that the leader has dropped.
	askedAt time.Duration
	program uint64        // the spare that is starting, or zero
	readyAt time.Duration // when a spare got ready, or zero
	retryAt time.Duration
}

// proveStart takes a challenge, and answers it if a spare has just got ready.
func (pv *prover) proveStart(c *api.Challenge) {
	p := &pv.startProof
	if !bytes.Equal(p.nonce, c.Nonce) || p.release != c.Release {
		*p = startProof{nonce: c.Nonce, release: c.Release}
	}
	p.askedAt = pv.now
	if p.readyAt != 0 && pv.now < p.readyAt+fleet.ChallengeLife {
		pv.act(Action{Proof: &api.Proof{Nonce: c.Nonce, Mac: fleet.Prove(pv.ProofKey, c)}, Why: "prove that the release still starts"})
	}
}

// needsSpareForProof reports whether a spare is to be started now. None is for a release whose programs could harm each other.
func (pv *prover) needsSpareForProof() bool {
	p, r := pv.startProof, pv.assigned.Release
	asked := p.nonce != nil && pv.now < p.askedAt+fleet.ChallengeLife
	owed := p.program == 0 && p.readyAt == 0 && pv.now >= p.retryAt
	if !asked || !owed || p.release != r.GetId() || pv.hasCandidate() || pv.goal.Service == fleet.AgentService {
		return false
	}
	servesAlone := pv.served() && !faulty(pv.serving()) && runs(pv.serving(), r) && pv.program(pv.isSpare) == nil
	return servesAlone && !pv.exclusive(r, r) && !fleet.KeepsData(r.Run)
}

// isWitness reports whether the host's permit says that the leader wants a spare of it. If it has no permit, it asks.
func (m *Machine) isWitness() bool {
	_, permitted := m.permit(m.want)
	return permitted && slices.ContainsFunc(m.permits.grant.Witnesses, func(w *api.Witnesses) bool {
		return w.Service == m.goal.Service && slices.Contains(w.Hosts, m.Host.GetNumber())
	})
}

// provesStart reports whether the program is the spare, and has yet to show anything.
func (pv *prover) provesStart(p *api.Program) bool { return p.Id == pv.startProof.program }

func (pv *prover) reviewStartProof() {
	p := &pv.startProof
	switch spare := pv.program(pv.provesStart); {
	case p.program == 0:
	case spare != nil && !faulty(spare) && startedWell(spare):
		p.program, p.readyAt = 0, time.Duration(spare.ReadyNs)
	case spare == nil || faulty(spare) || spare.ReadyNs != 0:
		p.program, p.retryAt = 0, pv.now+sparePause
	}
}
