package schema

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/records"
)

// Decode returns the state that a table holds, with the fields that this version does not know.
func Decode(table *records.Table) (*api.Snapshot, error) {
	data, services := &api.Snapshot{}, map[string]*api.ServiceRecord{}
	all := maps.Collect(table.All())
	for _, text := range slices.Sorted(maps.Keys(all)) { // Unknown fields keep the order in which they are read.
		var into proto.Message = data
		switch k := parseKey(text); k.kind {
		case fleetKind, nodeKind:
		case serviceKind:
			if services[k.owner] == nil {
				services[k.owner] = &api.ServiceRecord{}
			}
			into = services[k.owner]
		default:
			continue
		}
		if err := merge(into, all[text].Items); err != nil {
			return nil, fmt.Errorf("record %s: %w", text, err)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		data.Services = append(data.Services, services[name])
	}
	slices.SortStableFunc(data.Nodes, byVersion)
	return data, nil
}

func byVersion(a, b *api.Node) int { return cmp.Compare(a.Version, b.Version) }

func merge(into proto.Message, items [][]byte) error {
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(bytes.Join(items, nil), into)
}

// Changed says what a batch has changed in a snapshot.
type Changed struct {
	// Fleet has the names of the snapshot's own fields.
	Fleet []protoreflect.Name
	// Nodes are the new and the replaced ones, in order of version.
	Nodes []*api.Node
	// Services has, by service, the names of the fields. It includes the services that have been added or removed.
	Services map[string][]protoreflect.Name
}

// Follow brings a snapshot up to date with a batch that has just been applied to its table. It decodes only what has changed. It
// replaces messages and changes none, but for the snapshot and its services. It leaves the nodes to the caller.
func Follow(data *api.Snapshot, table *records.Table, batch *api.Batch) (Changed, error) {
	changed, nodes := Changed{Services: map[string][]protoreflect.Name{}}, &api.Snapshot{}
	touched := map[string]*api.ServiceRecord{}
	for _, change := range batch.Changes {
		var err error
		switch k := parseKey(change.Key); k.kind {
		case nodeKind:
			err = merge(nodes, table.Items(change.Key))
		case fleetKind:
			if f := k.field(fleetFields); f != nil {
				changed.Fleet = append(changed.Fleet, f.Name())
				err = followField(data.ProtoReflect(), f, table, change)
			}
		case serviceKind:
			if f := k.field(serviceFields); f != nil {
				if touched[k.owner] == nil {
					touched[k.owner] = cmp.Or(Service(data, k.owner), &api.ServiceRecord{})
				}
				changed.Services[k.owner] = append(changed.Services[k.owner], f.Name())
				err = followField(touched[k.owner].ProtoReflect(), f, table, change)
			}
		}
		if err != nil {
			return changed, fmt.Errorf("record %s: %w", change.Key, err)
		}
	}
	data.Services = slices.DeleteFunc(data.Services, func(svc *api.ServiceRecord) bool { return svc.Spec == nil })
	for name, svc := range touched {
		if place, listed := findService(data, name); !listed && svc.Spec != nil {
			data.Services = slices.Insert(data.Services, place, svc)
		}
	}
	changed.Nodes = nodes.Nodes
	slices.SortStableFunc(changed.Nodes, byVersion)
	return changed, nil
}

// Service returns the record of the service with this name, or nil.
func Service(data *api.Snapshot, name string) *api.ServiceRecord {
	// A search by halves would be misled by a service that the same batch is removing.
	i := slices.IndexFunc(data.Services, func(svc *api.ServiceRecord) bool { return svc.Spec.GetName() == name })
	if i < 0 {
		return nil
	}
	return data.Services[i]
}

func findService(data *api.Snapshot, name string) (place int, listed bool) {
	return slices.BinarySearchFunc(data.Services, name, func(svc *api.ServiceRecord, name string) int {
		return cmp.Compare(svc.Spec.Name, name)
	})
}

func followField(parent protoreflect.Message, f protoreflect.FieldDescriptor, table *records.Table, change *api.RecordChange) (err error) {
	if change.Delete || !isListOfMessages(f) {
		parent.Clear(f)
		return merge(parent.Interface(), table.Items(change.Key))
	}
	list := parent.NewField(f).List()
	decode := func(item []byte) proto.Message {
		m := list.NewElement().Message().Interface()
		_, _, tagBytes := protowire.ConsumeTag(item)
		payload, size := protowire.ConsumeBytes(item[max(0, tagBytes):])
		err = cmp.Or(err, protowire.ParseError(min(tagBytes, size)), proto.Unmarshal(payload, m))
		return m
	}
	for _, m := range records.Spliced(messagesIn(parent, f), change.Splices, decode) {
		list.Append(protoreflect.ValueOfMessage(m.ProtoReflect()))
	}
	parent.Set(f, protoreflect.ValueOfList(list))
	return err
}

// messagesIn returns the elements of a list of messages.
func messagesIn(parent protoreflect.Message, f protoreflect.FieldDescriptor) []proto.Message {
	list := parent.Get(f).List()
	messages := make([]proto.Message, list.Len())
	for i := range messages {
		messages[i] = list.Get(i).Message().Interface()
	}
	return messages
}
