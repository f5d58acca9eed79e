package state

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// fileValues has each single value of a service's file as it is stored, under a key such as stages.rest.approval. Two people who change
// different parts of one section thus change different keys. Only keyName may be shown, since the rest can have a password.
type fileValues map[string]string

// memberMark separates the key of a list from one of its members.
const memberMark = "\x00"

func keyName(key string) string {
	name, _, _ := strings.Cut(key, memberMark)
	return name
}

func valuesOf(spec *api.Service) map[string]string {
	values := fileValues{}
	spec = proto.CloneOf(spec)
	if run := spec.Run; run != nil {
		for key, text := range fleet.DescribeVariables(fleet.WithoutVersions(run)) {
			values["run."+key] = text
		}
		for _, override := range run.Overrides {
			values["run.overrides"] += fleet.DescribeSelector(override.GetHosts()) + memberMark
		}
		run.Env, run.Secrets, run.Overrides = nil, nil, nil
	}
	values.addFields("", spec.ProtoReflect())
	return values
}

func (values fileValues) addFields(prefix string, m protoreflect.Message) {
	for field, value := range m.Range {
		key := prefix + strings.TrimSuffix(string(field.Name()), "_ms")
		if key == "policy" {
			key = "rollout"
		}
		switch {
		case field.IsMap():
			for name, entry := range value.Map().Range {
				values.add(key+"."+name.String(), field.MapValue(), entry)
			}
		case field.IsList():
			values.addList(key, field, value.List())
		default:
			values.add(key, field, value)
		}
	}
}

// addList adds a list's members one by one, and their order.
func (values fileValues) addList(key string, field protoreflect.FieldDescriptor, list protoreflect.List) {
	for i := range list.Len() {
		var name string
		switch member := list.Get(i); {
		case field.Message() != nil:
			name = fmt.Sprint(i)
			if named := field.Message().Fields().ByName("name"); named != nil {
				name = member.Message().Get(named).String()
			}
			values.add(key+"."+name, field, member)
		case field.Kind() == protoreflect.StringKind && key != "run.command":
			name = member.String()
			values[key+memberMark+name] = "listed"
		default: // A command or a list of waves is one value.
			name = member.String()
		}
		values[key] += name + memberMark
	}
}

func (values fileValues) add(key string, field protoreflect.FieldDescriptor, value protoreflect.Value) {
	if field.Message() == nil {
		values[key] = value.String()
		return
	}
	values[key] = "stated"
	values.addFields(key+".", value.Message())
}
