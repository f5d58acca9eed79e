package identity

import (
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// A SeedKey is what one generation derives tokens and the ids of secrets from.
type SeedKey struct {
	Key []byte
	// Fingerprint is that of the generation's root, which its tokens carry.
	Fingerprint []byte
}

// SeedKeys returns the one that version 0.3.0 would use now, and then that of each generation, with the newest last.
func (a *Authority) SeedKeys(keys *api.Keys) ([]SeedKey, error) {
	all, err := a.secretKeys(keys)
	seedKeys := []SeedKey{{a.secret, a.Fingerprint()}}
	generation := len(a.roots) - len(all)/secretKeyBytes
	for key := range slices.Chunk(all, secretKeyBytes) {
		root := a.roots[max(0, generation)]
		seedKeys = append(seedKeys, SeedKey{must(hkdf.Key(sha256.New, key, nil, "fleetwave seeds 1", sha256.Size)), Fingerprint(root)})
		generation++
	}
	return seedKeys, err
}
