package fleet

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A rollback, an approval, a thaw, the lifting of a bar and an order that steers a rollout each name their target: the rollout, version,
// freeze or bar that they act on. Such an order can be repeated at any time, and to any leader, without hitting anything newer.
// In this file an order is its request, and a ServiceOrder is a thaw.

// TargetOf returns what an order names, or nil if it is of a kind that has no target.
func TargetOf(order proto.Message) *api.OrderTarget {
	switch o := order.(type) {
	case *api.RollbackRequest:
		return &api.OrderTarget{Rollout: o.GetRollout(), SecretVersion: o.GetSecretVersion()}
	case *api.SteerRequest:
		return &api.OrderTarget{Rollout: o.GetRollout(), Wave: o.GetWave(), Pause: o.GetPause()}
	case *api.ApproveRequest:
		return &api.OrderTarget{Rollout: o.GetRollout()}
	case *api.ServiceOrder:
		return &api.OrderTarget{Freeze: o.GetFreeze()}
	case *api.LiftBarRequest:
		return &api.OrderTarget{Bar: o.GetBar()}
	}
	return nil
}

// FillTarget gives an order those parts of a target that it lacks.
func FillTarget(order proto.Message, t *api.OrderTarget) {
	switch o := order.(type) {
	case *api.RollbackRequest:
		o.Rollout, o.SecretVersion = cmp.Or(o.Rollout, t.GetRollout()), cmp.Or(o.SecretVersion, t.GetSecretVersion())
	case *api.SteerRequest:
		o.Rollout, o.Wave, o.Pause = cmp.Or(o.Rollout, t.GetRollout()), cmp.Or(o.Wave, t.GetWave()), cmp.Or(o.Pause, t.GetPause())
		if o.Rollout != "" {
			o.ServiceOrRollout = ""
		}
	case *api.ApproveRequest:
		o.Rollout = cmp.Or(o.Rollout, t.GetRollout())
	case *api.ServiceOrder:
		o.Freeze = cmp.Or(o.Freeze, t.GetFreeze())
	case *api.LiftBarRequest:
		o.Bar = cmp.Or(o.Bar, t.GetBar())
	}
}

// MissingTarget returns the name of the field that an order must still be given, or nothing.
func MissingTarget(order proto.Message) string {
	var field string
	var named bool
	switch o := order.(type) {
	case *api.RollbackRequest:
		if field, named = "rollout", o.GetRollout() != ""; o.GetSecret() != "" {
			field, named = "secret_version", o.SecretVersion != 0
		}
	case *api.SteerRequest:
		field, named = "rollout", o.GetRollout() != ""
	case *api.ApproveRequest:
		field, named = "rollout", o.GetRollout()+o.GetBuild()+o.GetCommit() != ""
	case *api.ServiceOrder:
		field, named = "freeze", o.GetFreeze() != ""
	case *api.LiftBarRequest:
		field, named = "bar", o.GetBar() != ""
	}
	if named {
		return ""
	}
	return field
}

// AskForTarget returns the request that looks an order's target up.
func AskForTarget(order proto.Message) *api.FindTargetRequest {
	request := &api.FindTargetRequest{}
	switch o := order.(type) {
	case *api.RollbackRequest:
		request.Order = &api.FindTargetRequest_Rollback{Rollback: o}
	case *api.SteerRequest:
		request.Order = &api.FindTargetRequest_Steer{Steer: o}
	case *api.ApproveRequest:
		request.Order = &api.FindTargetRequest_Approve{Approve: o}
	case *api.ServiceOrder:
		request.Order = &api.FindTargetRequest_Thaw{Thaw: o}
	case *api.LiftBarRequest:
		request.Order = &api.FindTargetRequest_LiftBar{LiftBar: o}
	}
	return request
}
