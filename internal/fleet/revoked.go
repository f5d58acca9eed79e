package fleet

import (
	"bytes"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

// ListRevokes reports whether a member list revokes a node's key. It decodes the revocations each time, so it is for rare questions.
func ListRevokes(list *api.MemberList, n *api.Node) bool {
	serials, err := RevokedSerials(list)
	return err == nil && serials.Contains(KeySerial(n)) ||
		slices.ContainsFunc(list.GetRevokedKeys(), func(key []byte) bool { return bytes.Equal(key, n.PublicKey) })
}
