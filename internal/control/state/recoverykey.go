package state

import (
	"crypto/ed25519"

	"github.com/fleetwave/fleetwave/api"
)

// The key that a restore needs is in the member list, because controllers keep that with their credentials, and have it without a log.

// foundRecoveryKey gives a new fleet the key that it was created with.
func (s *State) foundRecoveryKey(key []byte) {
	if len(key) > 0 {
		s.reissueMemberList(func(r *api.MemberList) { r.RecoveryKey = key })
	}
}

func (s *State) setRecoveryKey(by string, key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return reject(Invalid, "the recovery key must be an Ed25519 public key, of %d bytes", ed25519.PublicKeySize)
	}
	s.reissueMemberList(func(r *api.MemberList) { r.RecoveryKey = key })
	s.record(by, "set the recovery key to %x", key[:6])
	return nil
}
