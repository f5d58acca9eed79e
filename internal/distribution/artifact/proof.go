package artifact

import (
	"crypto/sha256"
	"encoding"
	"encoding/hex"
)

// Proof shows that its sender has the manifest, which only those who have the build are given. The id shows nothing,
// since any user of a host can read it. The proof is the state of the hash before its last step, which cannot be worked
// out backwards from the id. Unlike the manifest, it is always short.
func (m *Manifest) Proof() []byte {
	h := sha256.New()
	h.Write(m.Bytes())
	state, _ := h.(encoding.BinaryMarshaler).MarshalBinary() // It never fails.
	return state
}

// Proves reports whether proof is that of the build with this id.
func Proves(proof []byte, build string) bool {
	h := sha256.New()
	return h.(encoding.BinaryUnmarshaler).UnmarshalBinary(proof) == nil && hex.EncodeToString(h.Sum(nil)) == build
}
