package fleet

import "crypto/sha256"

// BarDigestBytes is the length of a BarDigest.
const BarDigestBytes = 16

// BarDigest stands for a barred build where there is no room for its id, as in a goal's recent bars.
func BarDigest(build string) []byte {
	sum := sha256.Sum256([]byte(build))
	return sum[:BarDigestBytes]
}
