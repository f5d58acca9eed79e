package members

import (
	"crypto/ed25519"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// The key that a restore needs is in the member list, because controllers keep that with their credentials, and have it without a log.

// foundRecoveryKey gives a new fleet the key that it was created with.
func (reg Editor) foundRecoveryKey(key []byte) {
	if len(key) > 0 {
		reg.ReissueMemberList(func(r *api.MemberList) { r.RecoveryKey = key })
	}
}

func (reg Editor) setRecoveryKey(by string, key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return rejection.Invalidf("the recovery key must be an Ed25519 public key, of %d bytes", ed25519.PublicKeySize)
	}
	reg.ReissueMemberList(func(r *api.MemberList) { r.RecoveryKey = key })
	reg.Record(by, "set the recovery key to %x", key[:6])
	return nil
}
