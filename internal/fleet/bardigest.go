package fleet

import "crypto/sha256"

// BarDigestBytes is the length of a BarDigest.
const BarDigestBytes = 16

// RollbackDigestBytes is the length of a RollbackDigest.
const RollbackDigestBytes = BarDigestBytes + 4

// RollbackDigest stands for one rollout of a build that has been rolled back. It begins with the build's BarDigest.
func RollbackDigest(build, rollout string) []byte {
	return append(BarDigest(build), BarDigest(rollout)...)[:RollbackDigestBytes]
}

// BarDigest stands for a barred build where there is no room for its id, as in a goal's recent bars.
func BarDigest(build string) []byte {
	sum := sha256.Sum256([]byte(build))
	return sum[:BarDigestBytes]
}
