package fleet

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/fleetwave/fleetwave/api"
)

// ProofBytes is the length of a proof of health.
const ProofBytes = 16

// ProofKey derives the key that one host shares with the controllers. It changes when the host's own key does.
func ProofKey(fleetSecret []byte, host *api.Node) []byte {
	return mac(fleetSecret, binary.BigEndian.AppendUint32(nil, host.GetNumber()), host.GetPublicKey())
}

// Prove returns the proof with which a host attests that it meets a challenge. It is a MAC rather than a signature
// because the leader checks one for every host in the fleet while the rollout waits.
func Prove(proofKey []byte, c *api.Challenge) []byte {
	if c.GetFailedIn() != "" {
		how := "failed"
		if c.ByTraffic {
			how = "worse traffic"
		} else if c.AtStart {
			how = "failed at its start"
		}
		// It has more fields than a proof of health, so neither can pass for the other.
		return mac(proofKey, []byte(c.Service), []byte(c.Release), c.Nonce, []byte(how), []byte(c.FailedIn))[:ProofBytes]
	}
	healthyFor := binary.BigEndian.AppendUint64(nil, uint64(c.GetHealthyForMs()))
	return mac(proofKey, []byte(c.GetService()), []byte(c.GetRelease()), c.GetNonce(), healthyFor)[:ProofBytes]
}

func mac(key []byte, fields ...[]byte) []byte {
	var text []byte
	for _, field := range fields {
		text = append(binary.AppendUvarint(text, uint64(len(field))), field...)
	}
	h := hmac.New(sha256.New, key)
	h.Write(text)
	return h.Sum(nil)
}
