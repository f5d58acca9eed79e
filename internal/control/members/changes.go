package members

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file has what can happen to a node after it has enrolled.

// MoveNode changes a node's address, its processor, or both.
func (m Editor) MoveNode(moved *api.Node) error {
	n := proto.CloneOf(m.byName[moved.GetName()])
	if n == nil {
		return rejection.NotFound.Errorf("no node is called %s", moved.GetName())
	}
	n.Address, n.Processor = cmp.Or(moved.Address, n.Address), cmp.Or(moved.Processor, n.Processor)
	if err := m.CheckMove(n); err != nil {
		return err
	}
	m.putNode(n)
	return nil
}

// ChangeNode carries out an operator's order about a node.
func (m Editor) ChangeNode(by string, change *api.ChangeNodeRequest) error {
	switch action := change.Action; {
	case change.UntilBack && action != api.ChangeNodeRequest_ACTION_EXCLUDE:
		return rejection.Invalid.Errorf("only exclude takes until_back")
	case change.ForMs != 0 && action != api.ChangeNodeRequest_ACTION_DRAIN:
		return rejection.Invalid.Errorf("only drain takes for_ms")
	case action == api.ChangeNodeRequest_ACTION_EXCLUDE || action == api.ChangeNodeRequest_ACTION_INCLUDE:
		return m.changeCount(by, change)
	case action == api.ChangeNodeRequest_ACTION_DRAIN || action == api.ChangeNodeRequest_ACTION_UNDRAIN:
		return m.changeDrain(by, change)
	}
	n := proto.CloneOf(m.byName[change.Name])
	switch {
	case change.Hosts != nil:
		return rejection.Invalid.Errorf("only exclude and include, and drain and undrain, take a selector")
	case n == nil:
		return rejection.NotFound.Errorf("no node is called %s: `fleetwave hosts` lists them", change.Name)
	case n.Role == api.Role_ROLE_CONTROLLER:
		return rejection.Invalid.Errorf("%s is a controller: change those with `fleetwave controllers`", n.Name)
	case change.Action >= api.ChangeNodeRequest_ACTION_LABEL && (n.Role != api.Role_ROLE_HOST || n.Retired):
		return rejection.Invalid.Errorf("%s is not a host of the fleet", n.Name)
	case n.Name == by:
		return rejection.Invalid.Errorf("this would lock you out: have another admin do it")
	}

	var did string
	switch change.Action {
	case api.ChangeNodeRequest_ACTION_RETIRE:
		did, n.Retired = "retired", true
		m.revoke(n)
	case api.ChangeNodeRequest_ACTION_REVOKE:
		did = "revoked the key of"
		m.revoke(n)
	case api.ChangeNodeRequest_ACTION_LABEL:
		return m.relabel(by, n, change)
	case api.ChangeNodeRequest_ACTION_ALLOW_LEAVE:
		did, n.MayLeave = "gave the right to leave to", true
	default:
		return rejection.Invalid.Errorf("say what to do with %s: exclude, include, retire or revoke", n.Name)
	}
	m.putNode(n)
	if change.Action == api.ChangeNodeRequest_ACTION_RETIRE {
		m.services.HostsUncounted(roaring.BitmapOf(n.Number))
	}
	m.audit.Record(by, "%s %s%s", did, n.Name, fleet.Suffix(": ", change.Reason))
	return nil
}

// relabel changes a host's labels. The controllers go by these from now on, whatever its certificate says.
func (m Editor) relabel(by string, n *api.Node, change *api.ChangeNodeRequest) error {
	for _, reserved := range []string{"name", "region", "rack"} {
		if _, set := change.SetLabels[reserved]; set || slices.Contains(change.RemoveLabels, reserved) {
			return rejection.Invalid.Errorf("a host's %s is fixed when it enrols", reserved)
		}
	}
	before := describeLabels(n.Labels)
	if n.Labels == nil {
		n.Labels = map[string]string{}
	}
	maps.Copy(n.Labels, change.SetLabels)
	maps.DeleteFunc(n.Labels, func(key, _ string) bool { return slices.Contains(change.RemoveLabels, key) })
	if err := fleet.CheckNode(n); err != nil {
		return rejection.Invalid.Errorf("%v", err)
	}
	n.LabelsVersion = m.data.Serial + 1
	m.putNode(n)
	m.services.HostRelabelled(n.Number)
	m.audit.Record(by, "changed the labels of %s from {%s} to {%s}%s", n.Name, before, describeLabels(n.Labels), fleet.Suffix(": ", change.Reason))
	return nil
}

func describeLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, " ")
}

// CheckLeave returns why the holder of a certificate may not retire itself, or nil if it may.
func (m *Registry) CheckLeave(who *api.Node) error {
	switch n := m.byName[who.GetName()]; {
	case n.GetRole() != api.Role_ROLE_HOST || !bytes.Equal(n.PublicKey, who.PublicKey) || m.Revoked(n.PublicKey):
		return rejection.Denied.Errorf("the fleet does not know this key as that of the host %s", who.GetName())
	case !n.MayLeave:
		return rejection.Denied.Errorf("%[1]s may not leave by itself: an admin can allow that with `fleetwave hosts allow-leave %[1]s`", n.Name)
	}
	return nil
}

// HasLeft reports whether the holder of a certificate has retired itself.
func (m *Registry) HasLeft(who *api.Node) bool {
	n := m.byName[who.GetName()]
	return n.GetLeft() && bytes.Equal(n.PublicKey, who.PublicKey)
}

// Leave retires a host at its own request. Running rollouts go on counting it until the leader says otherwise, since only
// the leader knows whether their builds have failed there.
func (m Editor) Leave(who *api.Node) error {
	if err := m.CheckLeave(who); err != nil {
		return err
	}
	n := proto.CloneOf(m.byName[who.Name])
	n.Retired, n.Left = true, true
	m.revoke(n)
	m.putNode(n)
	m.audit.RecordRoutine(n.Name, "left the fleet")
	return nil
}
