package orders

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// The newest keptReceipts stay whatever their age. Up to maxReceipts do for keptReceiptsFor, which allows for 5,700 orders a day.
	keptReceipts, maxReceipts = 10_000, 40_000
	keptReceiptsFor           = 7 * 24 * time.Hour
	// maxOrderNameBytes limits the words by which a receipt recalls its order.
	maxOrderNameBytes = 200
)

// Receipts returns the receipts of the orders that have had a key, with that of one author first. They must not be changed.
func (l *Ledger) Receipts(by, key string) (receipts []*api.OrderReceipt) {
	if key == "" {
		return nil
	}
	for _, r := range l.data.Receipts {
		switch {
		case r.Key != key:
		case r.By == by:
			receipts = slices.Insert(receipts, 0, r)
		case r.Rejection == "" || rejection.Kind(r.RejectionKind) != rejection.Denied: // That one author was denied says nothing of another.
			receipts = append(receipts, r)
		}
	}
	return receipts
}

// ReceiptFor returns the receipt that has taken an order's key, or nil, and whether the order is a repeat of that one. Another author
// takes a key only with the same kind of order for the same service, so teams need not keep their keys apart. FindRollout returns
// nil for a rollout that is not on record.
func (l *Ledger) ReceiptFor(cmd *api.Command, findRollout func(id string) *api.Rollout) (r *api.OrderReceipt, repeats bool) {
	for _, r := range l.Receipts(cmd.By, cmd.Key) {
		if r.By == cmd.By || r.Order == Describe(cmd) && r.ReasonChecksum == reasonChecksum(cmd) {
			// Version 0.1.0 kept no digest.
			return r, r.Digest == nil || isOrderOfReceipt(r, cmd) && isBuildOfReceipt(r, findRollout(r.Rollout), orderedBuild(cmd))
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
	fleet.FillTarget(TargetedOrder(cmd), TargetOfReceipt(r, cmd))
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

// TargetOfReceipt returns the target that a repeat is to be sent with. A receipt from version 0.4.0 or before has only the rollout that was steered.
func TargetOfReceipt(r *api.OrderReceipt, repeat *api.Command) *api.OrderTarget {
	if r.Target == nil && repeat.GetSteer() != nil {
		return &api.OrderTarget{Rollout: r.Rollout}
	}
	return r.Target
}

// reasonChecksum tells two people's freezes apart, which have nothing but their reasons. It is zero for other orders.
func reasonChecksum(cmd *api.Command) uint32 {
	return crc32.ChecksumIEEE([]byte(cmd.GetFreeze().GetReason() + cmd.GetFreezeFleet().GetReason()))
}

func orderedBuild(cmd *api.Command) string {
	return fleet.Clip(cmd.GetStartRollout().GetBuild()+cmd.GetPublish().GetBuild(), 2*sha256.Size)
}

// isBuildOfReceipt allows for either id being shortened. A receipt of version 0.3.0 has the build only through its rollout.
func isBuildOfReceipt(r *api.OrderReceipt, rollout *api.Rollout, build string) bool {
	if rollout != nil {
		return strings.HasPrefix(rollout.Release.GetBuild(), build) || build == r.Build
	}
	return strings.HasPrefix(r.Build, build) || strings.HasPrefix(build, r.Build)
}

// NewReceipt begins an order's receipt, before the order is carried out. It returns nil if the order has no key.
func NewReceipt(cmd *api.Command) *api.OrderReceipt {
	if cmd.Key == "" {
		return nil
	}
	r := BeginReceipt(cmd)
	r.By, r.Key, r.Order, r.Digest = cmd.By, cmd.Key, Describe(cmd), orderDigest(cmd)
	r.ReasonChecksum = reasonChecksum(cmd)
	if target := fleet.TargetOf(TargetedOrder(cmd)); proto.Size(target) <= maxOrderNameBytes { // Any longer one names nothing.
		r.Target = target
	}
	return r
}

// BeginReceipt notes what an order is about, for noteAnswer.
func BeginReceipt(cmd *api.Command) *api.OrderReceipt {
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

// Describe names an order in a few words, such as "start rollout, for search".
func Describe(cmd *api.Command) string {
	service := serviceOf(cmd)
	return fleet.Line(strings.ReplaceAll(string(kindOf(cmd).Name()), "_", " ")+fleet.Suffix(", for ", service), maxOrderNameBytes)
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
		kind.StartRollout.Build, kind.StartRollout.BegunFleetMs, kind.StartRollout.LeaveHeld, kind.StartRollout.Shipment = "", 0, false, nil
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
	case *api.Command_ThawFleet: // A repeat finds those ended.
		kind.ThawFleet.Freezes = nil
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

// KeepReceipt keeps a completed receipt under its key, and forgets the oldest if there are too many.
func (l *Ledger) KeepReceipt(r *api.OrderReceipt) {
	r.FleetMs = l.data.Now.FleetMs
	l.data.Receipts = append(l.data.Receipts, r)
	for len(l.data.Receipts) > keptReceipts {
		oldest := l.data.Receipts[0]
		if l.FleetTime() < fleet.Millis(oldest.FleetMs)+keptReceiptsFor && len(l.data.Receipts) <= maxReceipts {
			break
		}
		l.data.Receipts = l.data.Receipts[1:]
	}
}

// TargetedOrder returns a command's request if that is of a kind that has a target, and otherwise nil.
func TargetedOrder(cmd *api.Command) proto.Message {
	switch cmd.Kind.(type) {
	case *api.Command_Rollback, *api.Command_Steer, *api.Command_Approve, *api.Command_Thaw, *api.Command_LiftBar:
		return cmd.ProtoReflect().Mutable(kindOf(cmd)).Message().Interface()
	}
	return nil
}
