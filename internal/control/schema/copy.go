package schema

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

// Copy returns a copy of a snapshot that the rules can change without affecting the original.
func Copy(data *api.Snapshot) *api.Snapshot { return copyOf(data).(*api.Snapshot) }

func copyOf(parent proto.Message) proto.Message {
	child := func(v protoreflect.Value) protoreflect.Value {
		m := v.Message().Interface()
		if _, isService := m.(*api.ServiceRecord); isService {
			m = copyOf(m)
		} else if !isFixed(parent, m) {
			m = proto.Clone(m)
		}
		return protoreflect.ValueOfMessage(m.ProtoReflect())
	}
	result, rest := parent.ProtoReflect().New(), parent.ProtoReflect().New()
	for f, v := range parent.ProtoReflect().Range {
		switch {
		case isListOfMessages(f):
			list := result.Mutable(f).List()
			for i := range v.List().Len() {
				list.Append(child(v.List().Get(i)))
			}
		case isOneMessage(f):
			result.Set(f, child(v))
		default:
			rest.Set(f, v)
		}
	}
	proto.Merge(result.Interface(), rest.Interface())
	return result.Interface()
}
