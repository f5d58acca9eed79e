package members

import (
	"maps"
	"slices"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// After a restore, a host's certificate may have newer labels than its record. An order that changes its labels before it has shown that
// certificate is therefore kept as a change, and made again on top of the certificate's.

// labelsSinceLoss returns what a host's record is to keep of the changes since a restore, once it has had this one too.
func (reg *Registry) labelsSinceLoss(n *api.Node, change *api.ChangeNodeRequest) *api.LabelChanges {
	since := n.LabelsSinceLoss
	if since == nil && !reg.HasEveryDurableEntry() && n.LabelsVersion < reg.Data().JumpedTo {
		since = &api.LabelChanges{OnVersion: n.LabelsVersion}
	}
	if since == nil || change.Reason == labelsWereLost {
		return nil
	}
	keys := slices.Concat(since.Keys, slices.Collect(maps.Keys(change.SetLabels)), change.RemoveLabels)
	slices.Sort(keys)
	return &api.LabelChanges{OnVersion: since.OnVersion, Keys: slices.Compact(keys)}
}

// withLaterChanges returns a certificate's node with the changes that its record has had since a restore. It is nil unless that has labels
// which the record lacks.
func withLaterChanges(certified, record *api.Node) *api.Node {
	since := record.LabelsSinceLoss
	if since == nil || certified.LabelsVersion <= since.OnVersion {
		return nil
	}
	changed := fleet.ShallowCopy(certified)
	changed.Labels = map[string]string{}
	maps.Copy(changed.Labels, certified.Labels)
	for _, key := range since.Keys {
		if value, has := record.Labels[key]; has {
			changed.Labels[key] = value
		} else {
			delete(changed.Labels, key)
		}
	}
	if maps.Equal(changed.Labels, record.Labels) {
		return nil
	}
	return changed
}
