package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// KeepHome returns the command that makes a service's home data everywhere, if one of its hosts has it so. That may come at any time, since
// a host can be offline while the others are upgraded.
func (t *Tracker) KeepHome(svc *state.Service) *api.Command {
	if svc.DataHomeThrough != 0 || svc.Deleted {
		return nil
	}
	hosts := t.Reports.Hosts(svc.Name(), api.Fact_KIND_KEEPS_HOME, "")
	if hosts.IsEmpty() {
		return nil
	}
	if names := t.SomeNames(roaring.And(hosts, svc.Members())); len(names) > 0 {
		return &api.Command{Kind: &api.Command_KeepHome{KeepHome: names[0]}}
	}
	return nil
}
