package schema

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// watchedRollouts is how many of a service's newest rollouts are never taken to be fixed. A rule that ended one of them again would
// otherwise go unseen, and so unrefused.
const watchedRollouts = 2

// isFixed reports whether a message in a field of parent is one that the rules replace, and never change. Those make up most of the
// state. They are encoded only once, and copies of the state share them.
func isFixed(parent, m proto.Message) bool {
	switch m := m.(type) {
	case *api.AuditRecord, *api.OrderReceipt, *api.MemberList, *api.Goal, *api.Bar, *api.CanaryRun, *api.Notice, *api.DeliverySums:
		return true
	case *api.Rollout:
		svc, ok := parent.(*api.ServiceRecord)
		return ok && isSettled(svc, m) && !slices.Contains(svc.Rollouts[max(0, len(svc.Rollouts)-watchedRollouts):], m)
	}
	return false
}
