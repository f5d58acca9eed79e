package orders

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/internal/control/rejection"
)

// CheckKnown returns an error if a message has a field or an enum value that this version does not know. Protobuf ignores those
// silently, and the rest of an order could then be carried out without them.
func CheckKnown(m proto.Message) error { return checkKnown(m.ProtoReflect()) }

func checkKnown(m protoreflect.Message) (err error) {
	if len(m.GetUnknown()) > 0 {
		return fmt.Errorf("%s has a field that this version of Fleetwave does not know", m.Descriptor().Name())
	}
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.IsMap():
			v.Map().Range(func(_ protoreflect.MapKey, v protoreflect.Value) bool {
				err = checkValue(field.MapValue(), v)
				return err == nil
			})
		case field.IsList():
			for i := 0; i < v.List().Len() && err == nil; i++ {
				err = checkValue(field, v.List().Get(i))
			}
		default:
			err = checkValue(field, v)
		}
		return err == nil
	})
	return err
}

func checkValue(field protoreflect.FieldDescriptor, v protoreflect.Value) error {
	switch {
	case field.Message() != nil:
		return checkKnown(v.Message())
	case field.Enum() != nil && field.Enum().Values().ByNumber(v.Enum()) == nil:
		return fmt.Errorf("%s is %d, which this version of Fleetwave does not know", field.FullName(), v.Enum())
	}
	return nil
}

// CheckUnderstood keeps an older leader from taking a release to more hosts, if a newer one has stored a setting that it would ignore.
func CheckUnderstood(service string, settings proto.Message) error {
	if err := CheckKnown(settings); err != nil {
		return rejection.Conflictf("a newer controller has taken the file of %s (%v): upgrade the one that leads", service, err)
	}
	return nil
}
