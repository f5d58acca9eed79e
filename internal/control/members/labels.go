package members

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/orders"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// wasRelabelled reports whether an operator has changed a host's labels. Of the orders of 0.2.0 there is only the audit record.
func (reg *Registry) wasRelabelled(n *api.Node) bool {
	return n.LabelsVersion > 0 || slices.ContainsFunc(reg.Data().Audit, func(r *api.AuditRecord) bool {
		return strings.HasPrefix(r.What, "changed the labels of "+n.Name+" from ")
	})
}

const labelsWereLost = "its certificate has them, from an order that has been lost"

// relabel changes a host's labels. The controllers go by these from now on, whatever its certificate says.
func (reg Editor) relabel(by string, n *api.Node, change *api.ChangeNodeRequest) error {
	for _, reserved := range []string{"name", "region", "rack"} {
		if _, set := change.SetLabels[reserved]; set || slices.Contains(change.RemoveLabels, reserved) {
			return rejection.Invalidf("a host's %s is fixed when it enrols", reserved)
		}
	}
	former, before := proto.CloneOf(n), describeLabels(n.Labels)
	if n.Labels == nil {
		n.Labels = map[string]string{}
	}
	maps.Copy(n.Labels, change.SetLabels)
	maps.DeleteFunc(n.Labels, func(key, _ string) bool { return slices.Contains(change.RemoveLabels, key) })
	if err := fleet.CheckNode(n); err != nil {
		return rejection.Invalidf("%v", err)
	}
	// To refuse labels that a host had before a restore would leave it in the same stage, and lose them too.
	if err := reg.services.CheckLabels(n); err != nil && change.Reason != labelsWereLost {
		return err
	}
	n.LabelsSinceLoss = reg.labelsSinceLoss(n, change)
	n.LabelsVersion = reg.Serial() + 1
	reg.putNode(n)
	reg.services.Relabelled(former)
	reg.Record(by, "changed the labels of %s from {%s} to {%s}%s", n.Name, before, describeLabels(n.Labels), fleet.Suffix(": ", change.Reason))
	return nil
}

func describeLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, " ")
}

// LostLabels returns the change that gives a host the labels in its certificate, if those were given after the ones on record.
// That is so only if the order has been lost. Otherwise it returns nil.
func (reg *Registry) LostLabels(certified *api.Node) *api.ChangeNodeRequest {
	n := reg.Node(certified.Name)
	if n == nil || !bytes.Equal(n.PublicKey, certified.PublicKey) {
		return nil
	} else if certified.LabelsVersion <= n.LabelsVersion && !reg.neverHadLabels(n, certified) {
		if certified = withLaterChanges(certified, n); certified == nil {
			return nil
		}
	}
	change := &api.ChangeNodeRequest{
		Name: n.Name, Action: api.ChangeNodeRequest_ACTION_LABEL, SetLabels: certified.Labels, Reason: "its certificate has them, from an order that has been lost",
	}
	for _, key := range slices.Sorted(maps.Keys(n.Labels)) {
		if _, kept := certified.Labels[key]; !kept {
			change.RemoveLabels = append(change.RemoveLabels, key)
		}
	}
	return change
}

// neverHadLabels is for labels that version 0.2.0 gave, which have no version. They are the newer ones if the audit record is whole,
// and does not show that the host has had them before.
func (reg *Registry) neverHadLabels(n, certified *api.Node) bool {
	mayBeCut := len(reg.Data().Audit) >= orders.KeptAuditRecords*9/10
	if reg.HasEveryDurableEntry() || mayBeCut || certified.Role != api.Role_ROLE_HOST || n.LabelsVersion != 0 || maps.Equal(n.Labels, certified.Labels) {
		return false
	}
	// A sentence may have been cut short.
	former := fleet.Clip("changed the labels of "+n.Name+" from {"+describeLabels(certified.Labels)+"}", rejection.MaxSentenceBytes/2)
	return !slices.ContainsFunc(reg.Data().Audit, func(r *api.AuditRecord) bool { return strings.HasPrefix(r.What, former) })
}
