package state

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/schema"
)

// This file keeps a State in step with records that a leader has changed. Apart from Derive, it runs no rule.

// Load takes over a snapshot. Derive must follow before any rule is asked about it.
func Load(data *api.Snapshot) *State {
	if data.Index == 0 {
		data.Format, data.Now, data.MemberList = format, cmp.Or(data.Now, &api.Stamp{}), cmp.Or(data.MemberList, &api.MemberList{})
	}
	s := &State{data: data, orders: orders.Open(data), services: map[string]*Service{}, underived: map[string]bool{}}
	s.Registry = members.Load(data, forMembers{s})
	for _, record := range data.Services {
		s.follow(record, everyField)
	}
	return s
}

// Data returns the state's own messages, but for the nodes. Only package schema may change them, and Follow must then be told.
func (s *State) Data() *api.Snapshot { return s.data }

// Follow takes up the changes that have been made to Data.
func (s *State) Follow(changed schema.Changed) {
	s.editMembers().Follow(changed)
	if slices.Contains(changed.Fleet, "receipts") {
		s.orders = orders.Open(s.data)
	}
	for name, fields := range changed.Services {
		if record := schema.Service(s.data, name); record != nil {
			isNew := s.services[name] == nil
			s.follow(record, func(field protoreflect.Name) bool { return isNew || slices.Contains(fields, field) })
			s.Members(s.services[name]) // A new leader would otherwise have to go through all hosts for each service.
		} else {
			delete(s.services, name)
			delete(s.underived, name)
			s.inOrder = nil
		}
	}
}

func (s *State) follow(record *api.ServiceRecord, changed func(field protoreflect.Name) bool) {
	name := record.GetSpec().GetName()
	svc := cmp.Or(s.services[name], &Service{})
	svc.ServiceRecord, s.services[name], s.underived[name] = record, svc, true
	if changed("spec") {
		svc.forgetMembers()
	}
	svc.index(changed)
	s.noteRecent(svc)
}

// Derive works out what the rules make of the records that have changed, such as the suspects and the agendas.
func (s *State) Derive() {
	for name := range maps.Keys(s.underived) {
		s.services[name].derive()
		delete(s.underived, name)
	}
}

// Fork returns a copy to which commands can be applied without affecting the original.
func (s *State) Fork() *State {
	fork := Load(schema.Copy(s.data))
	fork.Registry = members.Fork(s.Registry, fork.data, forMembers{fork})
	for name, svc := range fork.services {
		svc.copyMembersOf(s.services[name])
	}
	fork.Derive()
	return fork
}

func (svc *Service) copyMembersOf(other *Service) {
	svc.members, svc.canaries, svc.membersVersion = other.members.Clone(), other.canaries.Clone(), other.membersVersion
	svc.selected = nil
	for _, hosts := range other.selected {
		svc.selected = append(svc.selected, hosts.Clone())
	}
}

func everyField(protoreflect.Name) bool { return true }
