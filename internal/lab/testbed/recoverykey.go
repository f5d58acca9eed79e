package testbed

import (
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// RecoveryKey returns the file that `fleetwave restore` needs.
func (b *Bed) RecoveryKey() string {
	if b.Multihost != nil {
		return filepath.Join(b.Multihost.Credentials, identity.RecoveryKeyFile)
	}
	return b.Scratch("id", identity.RecoveryKeyFile)
}
