package cli

import (
	"crypto/sha256"
	"fmt"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// partKey returns the key for one of a command's several orders. It fits whenever the command's own key does.
func partKey(key, suffix string) string {
	if len(key) <= fleet.MaxOrderKeyBytes && len(key+suffix) > fleet.MaxOrderKeyBytes {
		return fmt.Sprintf("%x", sha256.Sum256([]byte(key+suffix)))
	}
	return key + suffix
}
