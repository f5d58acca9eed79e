package fleet

import (
	"crypto/sha256"
	"encoding/hex"
)

// HotfixJobPrefix, with a hotfix's id, names the job of building it.
const HotfixJobPrefix = "hotfix-"

// HotfixID names the hotfix that was ordered with a key, so that whoever repeats the order can find it again.
func HotfixID(key string) string {
	sum := sha256.Sum256([]byte(key))
	return hex.EncodeToString(sum[:6])
}
