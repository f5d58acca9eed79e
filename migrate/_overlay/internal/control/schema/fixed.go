package schema

import (
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// isFixed trusts the old rules with nothing that belongs to a service.
func isFixed(_, m proto.Message) bool {
	switch m.(type) {
	case *api.AuditRecord, *api.OrderReceipt:
		return true
	}
	return false
}
