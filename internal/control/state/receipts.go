package state

import (
	"bytes"
	"crypto/sha256"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	keptReceipts = 10_000
	// maxOrderNameBytes limits the words by which a receipt recalls its order.
	maxOrderNameBytes = 200
)

type receiptKey struct{ by, key string }

// Answered returns the answer to an order whose author has used its key before. A repeat gets the first answer. Any other
// order is rejected, since that answer would say that it had been carried out.
func (s *State) Answered(cmd *api.Command) (Result, bool) {
	r, ok := s.receipts[receiptKey{cmd.By, cmd.Key}]
	switch {
	case !ok:
		return Result{}, false
	case r.Digest != nil && !bytes.Equal(r.Digest, orderDigest(cmd)): // Version 0.1.0 kept no digest.
		fate := "carried out"
		if r.Rejection != "" {
			fate = "refused"
		}
		return Result{Err: reject(Conflict, "the key %q belongs to a different order (%s), which was %s: give this one a key of its own",
			cmd.Key, r.Order, fate)}, true
	case r.Rejection != "":
		err := reject(RejectionKind(r.RejectionKind), "%s (this key's first answer: a new try needs a new key)", r.Rejection)
		return Result{Err: err}, true
	}
	return Result{Rollout: r.Rollout, SecretVersion: r.SecretVersion}, true
}

// newReceipt begins an order's receipt, before the order is carried out. It returns nil if the order has no key.
func newReceipt(cmd *api.Command) *api.OrderReceipt {
	if cmd.Key == "" {
		return nil
	}
	return &api.OrderReceipt{By: cmd.By, Key: cmd.Key, Order: describeOrder(cmd), Digest: orderDigest(cmd)}
}

// describeOrder names an order in a few words, such as "start rollout, for search".
func describeOrder(cmd *api.Command) string {
	return fleet.Line(strings.ReplaceAll(string(kindOf(cmd).Name()), "_", " ")+suffix(", for ", cmd.Service), maxOrderNameBytes)
}

// keepReceipt stores an order's result under its key. Rejections are stored too, so that a delayed copy of a rejected
// order cannot succeed.
func (s *State) keepReceipt(r *api.OrderReceipt, result Result) {
	if r == nil {
		return
	}
	r.Rollout, r.SecretVersion = result.Rollout, result.SecretVersion
	if rejection, ok := result.Err.(*Rejection); ok {
		r.RejectionKind, r.Rejection = uint32(rejection.Kind), rejection.Message
	}
	s.receipts[receiptKey{r.By, r.Key}] = r
	s.data.Receipts = append(s.data.Receipts, r)
	if len(s.data.Receipts) > keptReceipts {
		oldest := s.data.Receipts[0]
		delete(s.receipts, receiptKey{oldest.By, oldest.Key})
		s.data.Receipts = s.data.Receipts[1:]
	}
}

// orderDigest identifies an order. It covers all that the order asks for, except what may differ when the same command is
// run again. So a new kind of order is compared in full, unless it is given a case here.
func orderDigest(cmd *api.Command) []byte {
	order := proto.CloneOf(&api.Command{Service: cmd.Service, RollOut: cmd.RollOut, Retry: cmd.Retry, Kind: cmd.Kind})
	if field := kindOf(order); field != nil && field.Message() != nil {
		// A reason is only for the record, and often quotes the time.
		if reason := field.Message().Fields().ByName("reason"); reason != nil {
			order.ProtoReflect().Mutable(field).Message().Clear(reason)
		}
	}
	switch kind := order.Kind.(type) {
	case *api.Command_StartRollout: // A job that is run again may build other bytes.
		kind.StartRollout.Build = ""
	case *api.Command_Publish: // It may also fail in other words, but a failure is no repeat of a success.
		kind.Publish.Build = ""
		if kind.Publish.Failure != "" {
			kind.Publish.Failure = "failed"
		}
	case *api.Command_Rollback: // Where the operator named no rollout, a repeat may be taken to mean a newer one.
		if cmd.RolloutPinned {
			kind.Rollback.Rollout = ""
		}
	case *api.Command_Steer:
		if kind.Steer.ByService {
			kind.Steer.Rollout = ""
		}
	case *api.Command_SetSecret: // The id stands for the value, which is encrypted differently each time.
		kind.SetSecret.Ciphertext, kind.SetSecret.Generation = nil, 0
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
