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

const (
	// rollCallGrace is how long a success that has its proofs waits for those of other healthy hosts, so as not to list
	// them as missing. A roll call that is short of proofs is repeated after rollCallRetry if everybody has answered,
	// and after rollCallLife if not. No older proof counts.
	rollCallGrace = time.Second
	rollCallRetry = 250 * time.Millisecond
	rollCallLife  = fleet.AttestationLife
	// A large fleet has longer to answer, though never longer than a report is fresh.
	rollCallPerHost = 25 * time.Microsecond
)

// A rollCall is one challenge and the answers to it.
type rollCall struct {
	challenge        *api.Challenge
	issued           time.Duration
	answered, proven *roaring.Bitmap
}

// prove ends a rollout whose last wave has baked. The relays' sums got it this far, but a relay can say anything. So
// every host is asked, now, for its own word that it has been healthy throughout the bake.
func (l *Leader) prove(v view) decision {
	call := v.rollCall
	if call == nil || l.time()-call.issued >= min(rollCallLife+rollCallPerHost*time.Duration(v.HostCount), fleet.ReportLife) {
		return l.callRoll(v)
	}

	proven, age := roaring.And(call.proven, v.healthy), l.time()-call.issued
	enough, allAnswered := count(proven) >= state.Needed(v.Rollout), roaring.AndNot(v.healthy, call.answered).IsEmpty()
	switch {
	case enough && (allAnswered || age >= rollCallGrace):
		success := &api.Succeed{
			Rollout: v.Id, ProvenHosts: fleet.EncodeHosts(proven), Reasons: map[uint32]string{}, Findings: v.findings(),
		}
		for host := range roaring.Values(roaring.AndNot(v.counted, proven)) {
			success.Reasons[host] = l.whyNotHealthy(v, host)
		}
		return decision{command: &api.Command{Decided: l.now, Kind: &api.Command_Succeed{Succeed: success}}}
	case !enough && allAnswered && age >= rollCallRetry:
		return l.callRoll(v)
	}
	return decision{
		wait: waitf("proofs of health through the last bake: %d of the %d needed are in",
			count(proven), state.Needed(v.Rollout)),
	}
}

func (l *Leader) callRoll(v view) decision {
	nonce := make([]byte, fleet.NonceBytes)
	if _, err := io.ReadFull(l.cfg.Entropy, nonce); err != nil {
		panic("rollout: no entropy: " + err.Error())
	}
	v.rollCall = &rollCall{
		challenge: &api.Challenge{Service: v.Service, Release: v.Release.Id, Nonce: nonce, HealthyForMs: v.Policy.BakeMs},
		issued:    l.time(), answered: roaring.New(), proven: roaring.New(),
	}
	return decision{challenge: v.rollCall.challenge, wait: waitf("proofs of health through the last bake")}
}

// Proofs takes hosts' answers to a challenge. One that does not verify is no answer.
func (l *Leader) Proofs(batch *api.ProofBatch) {
	call := l.rollCallOf(batch.Nonce)
	if call == nil || len(batch.Hosts) != len(batch.Macs) {
		return
	}
	for i, number := range batch.Hosts {
		host := l.state.Host(number)
		proves := func(secret []byte) bool {
			return hmac.Equal(batch.Macs[i], fleet.Prove(fleet.ProofKey(secret, host), call.challenge))
		}
		switch {
		case host == nil || call.proven.Contains(number):
		case len(batch.Macs[i]) == 0:
			call.answered.Add(number)
		case !l.state.Revoked(host.PublicKey) &&
			(proves(l.cfg.Secret) || l.cfg.FormerSecret != nil && proves(l.cfg.FormerSecret)):
			call.answered.Add(number)
			call.proven.Add(number)
		}
	}
}

// SetSecrets follows a rotation of the fleet's keys.
func (l *Leader) SetSecrets(secret, former []byte) { l.cfg.Secret, l.cfg.FormerSecret = secret, former }

func (l *Leader) rollCallOf(nonce []byte) *rollCall {
	for _, lane := range l.lanes {
		if p := lane.progress; p != nil && p.rollCall != nil && bytes.Equal(p.rollCall.challenge.Nonce, nonce) {
			return p.rollCall
		}
	}
	return nil
}
