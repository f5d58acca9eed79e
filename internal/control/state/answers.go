package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file gives an order's receipt its answer, and a repeat of the order the same one. Package orders keeps the receipts.

// Receipt returns the receipt that has taken an order's key, or nil, and whether the order is a repeat of that one.
func (s *State) Receipt(cmd *api.Command) (r *api.OrderReceipt, repeats bool) {
	return s.ReceiptFor(cmd, s.rolloutOnRecord)
}

func (s *State) rolloutOnRecord(id string) *api.Rollout {
	if id == "" {
		return nil
	}
	_, r, _ := s.FindRollout(id)
	return r
}

// carryOutOnRecord sees to it that every order of an operator's is recorded, even one that has no sentence of its own.
func (s *State) carryOutOnRecord(cmd *api.Command) Result {
	before := s.RecordsMade()
	s.RecordAbout(cmd)
	result := s.carryOut(cmd)
	isMachine := cmd.By == "" || slices.Contains(machineRoles, s.Node(cmd.By).GetRole())
	if result.Err == nil && s.RecordsMade() == before && !isMachine {
		s.RecordRoutine(cmd.By, "ordered %s", orders.Describe(cmd))
	}
	return result
}

var machineRoles = []api.Role{api.Role_ROLE_CONTROLLER, api.Role_ROLE_BUILDER, api.Role_ROLE_HOST}

// Answered returns the answer to an order whose key has been taken. A repeat gets the first answer. Any other
// order is rejected, since that answer would say that it had been carried out.
func (s *State) Answered(cmd *api.Command) (Result, bool) {
	r, repeats := s.Receipt(cmd)
	switch {
	case r == nil:
		return Result{}, false
	case !repeats:
		fate := "carried out"
		if r.Rejection != "" {
			fate = "refused"
		}
		return Result{Err: rejection.Conflictf("the key %q belongs to a different order (%s%s), which was %s: give this one a key of its own",
			cmd.Key, r.Order, fleet.Suffix(", with build ", fleet.Short(r.Build)), fate)}, true
	case r.Rejection != "":
		err := rejection.New(rejection.Kind(r.RejectionKind), "%s (this key's first answer: a new try needs a new key)", r.Rejection)
		return Result{Err: err}, true
	case r.Rollout != "" && s.rolloutOnRecord(r.Rollout) == nil:
		return Result{Err: rejection.Conflictf("the order with the key %q was carried out long ago, and its rollout %s is no longer on record: "+
			"to give it again, use a new key", cmd.Key, r.Rollout)}, true
	}
	return Result{Rollout: r.Rollout, SecretVersion: r.SecretVersion, SecretUnchanged: r.SecretUnchanged, SettingsRevision: r.SettingsRevision}, true
}

// noteAnswer completes the receipt of an order that has been carried out.
func (s *State) noteAnswer(r *api.OrderReceipt) {
	if svc, err := s.Service(r.Service); r.Applied != nil && err == nil {
		r.Applied.HostCount = uint32(svc.Members().GetCardinality())
		r.Applied.NeedsRollout = svc.Stable() != nil && !proto.Equal(svc.Stable().Run, svc.Spec.Run)
		r.Applied.PendingSettings = svc.PendingSettings()
	}
	if r.Node != nil {
		r.Node = proto.CloneOf(cmp.Or(s.Node(r.Node.Name), r.Node))
	}
	if r.TokenExpiresUnixMs != 0 {
		r.TokenExpiresUnixMs += s.Now().GetWallUnixMs()
	}
}

// AnswerTo returns a copy of the receipt of an order that has been carried out. If the order had no key, or its receipt is from before
// they had answers, the answer is made from the present state.
func (s *State) AnswerTo(cmd *api.Command) *api.OrderReceipt {
	if r, repeats := s.Receipt(cmd); repeats && (r.Applied != nil || r.Node != nil || r.TokenExpiresUnixMs != 0) {
		return proto.CloneOf(r)
	}
	r := orders.BeginReceipt(cmd)
	s.noteAnswer(r)
	return r
}

// completeReceipt stores an order's result under its key. Rejections are stored too, so that a delayed copy of a rejected
// order cannot succeed.
func (s *State) completeReceipt(r *api.OrderReceipt, result Result) {
	if r == nil {
		return
	}
	r.Rollout, r.SecretVersion, r.SecretUnchanged = result.Rollout, result.SecretVersion, result.SecretUnchanged
	r.SettingsRevision = result.SettingsRevision
	if rejection, ok := result.Err.(*rejection.Error); ok {
		r.RejectionKind, r.Rejection = uint32(rejection.Kind), rejection.Message
		r.Service, r.Applied, r.Node = "", nil, nil // They may be of any size.
	} else {
		s.noteAnswer(r)
	}
	s.KeepReceipt(r)
}
