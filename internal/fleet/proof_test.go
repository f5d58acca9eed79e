package fleet

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

func TestProofCoversEveryTermOfTheChallenge(t *testing.T) {
	values := map[protoreflect.Kind]any{
		protoreflect.StringKind: "x", protoreflect.BytesKind: []byte("x"), protoreflect.BoolKind: true, protoreflect.Int64Kind: int64(1),
	}
	proofs := [][]byte{Prove([]byte("key"), &api.Challenge{})}
	fields := new(api.Challenge).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field, c := fields.Get(i), &api.Challenge{}
		if field.Name() == "hosts" {
			continue // It only tells relays whom to ask.
		}
		if field.Name() == "start_afresh" {
			continue // No leader sets it any more, and no host reads it.
		}
		c.ProtoReflect().Set(field, protoreflect.ValueOf(values[field.Kind()]))
		proof := Prove([]byte("key"), c)
		for _, other := range proofs {
			if bytes.Equal(proof, other) {
				t.Errorf("the proof of a challenge with %s is also that of another challenge", field.Name())
			}
		}
		proofs = append(proofs, proof)
	}
}
