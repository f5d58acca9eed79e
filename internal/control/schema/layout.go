// Package schema lays the replicated state, an api.Snapshot, out as records.
//
// Each field of the snapshot, each field of a service and each node is one record:
//
//	fleet/FIELD   service/NAME/FIELD   node/NAME
//
// FIELD is the field's number. A record's items are that field in protobuf's wire format: one item for each message of a list, and
// one for each part of a single message. So a new field needs nothing here, a controller can store and back up a field that it does
// not know, and the records depend on nothing but the state. guards.go adds the records by which the table refuses wrong decisions.
package schema

import (
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
)

// The first part of a key.
const (
	fleetKind   = "fleet"
	serviceKind = "service"
	nodeKind    = "node"
	endingKind  = "ending"
	barKind     = "bar"
)

var (
	fleetFields   = new(api.Snapshot).ProtoReflect().Descriptor().Fields()
	serviceFields = new(api.ServiceRecord).ProtoReflect().Descriptor().Fields()

	nodesField    = fleetFields.ByName("nodes")
	servicesField = fleetFields.ByName("services")
	goalField     = serviceFields.ByName("goal")
	rolloutsField = serviceFields.ByName("rollouts")
	tryoutsField  = serviceFields.ByName("tryouts")
)

// A key names a record. Of owner and name, a record of the fleet's has only name, and a node's only owner.
type key struct{ kind, owner, name string }

func (k key) String() string {
	return strings.Join(slices.DeleteFunc([]string{k.kind, k.owner, k.name}, func(part string) bool { return part == "" }), "/")
}

func parseKey(text string) (k key) {
	var rest string
	switch k.kind, rest, _ = strings.Cut(text, "/"); k.kind {
	case fleetKind:
		k.name = rest
	case nodeKind:
		k.owner = rest
	default:
		k.owner, k.name, _ = strings.Cut(rest, "/")
	}
	return k
}

// field returns the field that a record of the fleet's or of a service's holds, or nil if this version does not know it.
func (k key) field(of protoreflect.FieldDescriptors) protoreflect.FieldDescriptor {
	number, _ := strconv.ParseInt(k.name, 10, 32)
	return of.ByNumber(protoreflect.FieldNumber(number))
}

func isListOfMessages(f protoreflect.FieldDescriptor) bool { return f.IsList() && f.Message() != nil }

func isOneMessage(f protoreflect.FieldDescriptor) bool {
	return f.Cardinality() != protoreflect.Repeated && f.Message() != nil
}
