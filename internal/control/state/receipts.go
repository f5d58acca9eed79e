package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"hash/crc32"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// The newest keptReceipts stay whatever their age. Up to maxReceipts do for keptReceiptsFor, which allows for 5,700 orders a day.
	keptReceipts, maxReceipts = 10_000, 40_000
	keptReceiptsFor           = 7 * 24 * time.Hour
	// maxOrderNameBytes limits the words by which a receipt recalls its order.
	maxOrderNameBytes = 200
)

type receiptKey struct{ by, key string }

// Receipts returns the receipts of the orders that have had a key, with that of one author first. They must not be changed.
func (s *State) Receipts(by, key string) (receipts []*api.OrderReceipt) {
	if key == "" {
		return nil
	}
	if own := s.receipts[receiptKey{by, key}]; own != nil {
		receipts = append(receipts, own)
	}
	for _, r := range s.data.Receipts {
		// That one author was denied says nothing of another.
		if r.Key == key && r.By != by && (r.Rejection == "" || RejectionKind(r.RejectionKind) != Denied) {
			receipts = append(receipts, r)
		}
	}
	return receipts
}

// Receipt returns the receipt that has taken an order's key, or nil, and whether the order is a repeat of that one. Another author
// takes a key only with the same kind of order for the same service, so teams need not keep their keys apart.
func (s *State) Receipt(cmd *api.Command) (r *api.OrderReceipt, repeats bool) {
	for _, r := range s.Receipts(cmd.By, cmd.Key) {
		if r.By == cmd.By || r.Order == describeOrder(cmd) && r.ReasonChecksum == reasonChecksum(cmd) {
			// Version 0.1.0 kept no digest.
			return r, r.Digest == nil || isOrderOfReceipt(r, cmd) && s.isBuildOfReceipt(r, orderedBuild(cmd))
		}
	}
	return nil, false
}

// isOrderOfReceipt allows for a repeat that leaves out the target, which the first try may have looked up.
func isOrderOfReceipt(r *api.OrderReceipt, cmd *api.Command) bool {
	if bytes.Equal(r.Digest, orderDigest(cmd)) {
		return true
	} else if TargetedOrder(cmd) == nil {
		return false
	}
	cmd = proto.CloneOf(cmd)
	fleet.FillTarget(TargetedOrder(cmd), targetOfReceipt(r, cmd))
	if bytes.Equal(r.Digest, orderDigest(cmd)) {
		return true
	}
	steer := cmd.GetSteer()
	if steer == nil || r.Target != nil || steer.Rollout != r.Rollout {
		return false
	}
	steer.ByService = true // Up to version 0.4.0, this took the place of the rollout in the digest.
	return bytes.Equal(r.Digest, orderDigest(cmd))
}

// targetOfReceipt returns the target that a repeat is to be sent with. A receipt from version 0.4.0 or before has only the rollout that was steered.
func targetOfReceipt(r *api.OrderReceipt, repeat *api.Command) *api.OrderTarget {
	if r.Target == nil && repeat.GetSteer() != nil {
		return &api.OrderTarget{Rollout: r.Rollout}
	}
	return r.Target
}

// reasonChecksum tells two people's freezes apart, which have nothing but their reasons. It is zero for other orders.
func reasonChecksum(cmd *api.Command) uint32 {
	return crc32.ChecksumIEEE([]byte(cmd.GetFreeze().GetReason()))
}

func orderedBuild(cmd *api.Command) string {
	return fleet.Clip(cmd.GetStartRollout().GetBuild()+cmd.GetPublish().GetBuild(), 2*sha256.Size)
}

// isBuildOfReceipt allows for either id being shortened. A receipt of version 0.3.0 has the build only through its rollout.
func (s *State) isBuildOfReceipt(r *api.OrderReceipt, build string) bool {
	if _, rollout, err := s.FindRollout(r.Rollout); err == nil && r.Rollout != "" {
		return strings.HasPrefix(rollout.Release.GetBuild(), build) || build == r.Build
	}
	return strings.HasPrefix(r.Build, build) || strings.HasPrefix(build, r.Build)
}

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
		return Result{Err: reject(Conflict, "the key %q belongs to a different order (%s%s), which was %s: give this one a key of its own",
			cmd.Key, r.Order, suffix(", with build ", fleet.Short(r.Build)), fate)}, true
	case r.Rejection != "":
		err := reject(RejectionKind(r.RejectionKind), "%s (this key's first answer: a new try needs a new key)", r.Rejection)
		return Result{Err: err}, true
	case r.Rollout != "" && !s.hasRollout(r.Rollout):
		return Result{Err: reject(Conflict, "the order with the key %q was carried out long ago, and its rollout %s is no longer on record: "+
			"to give it again, use a new key", cmd.Key, r.Rollout)}, true
	}
	return Result{Rollout: r.Rollout, SecretVersion: r.SecretVersion, SecretUnchanged: r.SecretUnchanged}, true
}

func (s *State) hasRollout(id string) bool {
	_, _, err := s.FindRollout(id)
	return err == nil
}

// newReceipt begins an order's receipt, before the order is carried out. It returns nil if the order has no key.
func newReceipt(cmd *api.Command) *api.OrderReceipt {
	if cmd.Key == "" {
		return nil
	}
	r := beginReceipt(cmd)
	r.By, r.Key, r.Order, r.Digest = cmd.By, cmd.Key, describeOrder(cmd), orderDigest(cmd)
	r.ReasonChecksum = reasonChecksum(cmd)
	if target := fleet.TargetOf(TargetedOrder(cmd)); proto.Size(target) <= maxOrderNameBytes { // Any longer one names nothing.
		r.Target = target
	}
	return r
}

// beginReceipt notes what an order is about, for noteAnswer.
func beginReceipt(cmd *api.Command) *api.OrderReceipt {
	r := &api.OrderReceipt{Service: cmd.Service, Build: orderedBuild(cmd), Salt: cmd.Receipt.GetSalt()}
	switch kind := cmd.Kind.(type) {
	case *api.Command_ApplyService:
		r.Applied = &api.ApplyServiceResponse{}
		proto.Merge(r.Applied, cmd.Receipt.GetApplied())
	case *api.Command_ChangeNode:
		r.Node = &api.Node{Name: kind.ChangeNode.GetName()}
	case *api.Command_CreateToken:
		r.TokenExpiresUnixMs = kind.CreateToken.GetTtlMs()
	}
	return r
}

// noteAnswer completes the receipt of an order that has been carried out.
func (s *State) noteAnswer(r *api.OrderReceipt) {
	if svc, err := s.Service(r.Service); r.Applied != nil && err == nil {
		r.Applied.HostCount = uint32(s.Members(svc).GetCardinality())
		r.Applied.NeedsRollout = svc.Stable() != nil && !proto.Equal(svc.Stable().Run, svc.Spec.Run)
		r.Applied.PendingSettings = svc.PendingSettings()
	}
	if r.Node != nil {
		r.Node = proto.CloneOf(cmp.Or(s.Node(r.Node.Name), r.Node))
	}
	if r.TokenExpiresUnixMs != 0 {
		r.TokenExpiresUnixMs += s.data.Now.GetWallUnixMs()
	}
}

// AnswerTo returns a copy of the receipt of an order that has been carried out. If the order had no key, or its receipt is from before
// they had answers, the answer is made from the present state.
func (s *State) AnswerTo(cmd *api.Command) *api.OrderReceipt {
	if r, repeats := s.Receipt(cmd); repeats && (r.Applied != nil || r.Node != nil || r.TokenExpiresUnixMs != 0) {
		return proto.CloneOf(r)
	}
	r := beginReceipt(cmd)
	s.noteAnswer(r)
	return r
}

// describeOrder names an order in a few words, such as "start rollout, for search".
func describeOrder(cmd *api.Command) string {
	service := cmp.Or(cmd.Service, cmd.GetSetSecret().GetService(), cmd.GetDeleteSecret().GetService())
	return fleet.Line(strings.ReplaceAll(string(kindOf(cmd).Name()), "_", " ")+suffix(", for ", service), maxOrderNameBytes)
}

// keepReceipt stores an order's result under its key. Rejections are stored too, so that a delayed copy of a rejected
// order cannot succeed.
func (s *State) keepReceipt(r *api.OrderReceipt, result Result) {
	if r == nil {
		return
	}
	r.Rollout, r.SecretVersion, r.SecretUnchanged = result.Rollout, result.SecretVersion, result.SecretUnchanged
	if rejection, ok := result.Err.(*Rejection); ok {
		r.RejectionKind, r.Rejection = uint32(rejection.Kind), rejection.Message
		r.Service, r.Applied, r.Node = "", nil, nil // They may be of any size.
	} else {
		s.noteAnswer(r)
	}
	r.FleetMs = s.data.Now.FleetMs
	s.receipts[receiptKey{r.By, r.Key}] = r
	s.data.Receipts = append(s.data.Receipts, r)
	for len(s.data.Receipts) > keptReceipts {
		oldest := s.data.Receipts[0]
		if s.now() < fleet.Millis(oldest.FleetMs)+keptReceiptsFor && len(s.data.Receipts) <= maxReceipts {
			break
		}
		delete(s.receipts, receiptKey{oldest.By, oldest.Key})
		s.data.Receipts = s.data.Receipts[1:]
	}
}

// orderDigest identifies an order. It covers all that the order asks for, except what may differ when the same command is
// run again. So a new kind of order is compared in full, unless it is given a case here.
func orderDigest(cmd *api.Command) []byte {
	order := proto.CloneOf(&api.Command{Service: cmd.Service, RollOut: cmd.RollOut, Retry: cmd.Retry, GroupDigest: cmd.GroupDigest, Kind: cmd.Kind})
	order.AbandonData = cmd.AbandonData
	if field := kindOf(order); field != nil && field.Message() != nil {
		// A reason is only for the record, and often quotes the time.
		if reason := field.Message().Fields().ByName("reason"); reason != nil {
			order.ProtoReflect().Mutable(field).Message().Clear(reason)
		}
	}
	switch kind := order.Kind.(type) {
	case *api.Command_StartRollout: // The build is compared by itself.
		kind.StartRollout.Build, kind.StartRollout.BegunFleetMs, kind.StartRollout.LeaveHeld = "", 0, false
	case *api.Command_Publish: // A job that is run again may fail in other words, but a failure is no repeat of a success.
		kind.Publish.Build = ""
		if kind.Publish.Failure != "" {
			kind.Publish.Failure = "failed"
		}
	case *api.Command_Steer:
		if kind.Steer.PausedBy = ""; kind.Steer.ByService { // A repeat finds the rollout resumed, or a newer one.
			kind.Steer.Rollout = ""
		}
	case *api.Command_SetSecret: // The id stands for the value, which is encrypted differently each time.
		kind.SetSecret.Ciphertext, kind.SetSecret.Generation = nil, 0
	case *api.Command_CreateToken: // Another admin may repeat it.
		kind.CreateToken.BySession = false
	case *api.Command_RotateKeys: // The leader chooses these two, by the keys that the fleet has now.
		kind.RotateKeys = &api.Keys{}
	case *api.Command_RetireKeys:
		kind.RetireKeys = 0
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(order) // It was parsed, so it is valid.
	digest := sha256.Sum256(encoded)
	return digest[:16]
}

// kindOf returns the field of a command that says what it does.
func kindOf(cmd *api.Command) protoreflect.FieldDescriptor {
	m := cmd.ProtoReflect()
	return m.WhichOneof(m.Descriptor().Oneofs().ByName("kind"))
}
