package controller

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// raiseVersionWithin bounds what raiseVersionNow adds to an order while some controller is old or away.
const raiseVersionWithin = 2 * time.Second

// raiseVersionNow does not wait for keepRaisingVersion. A script applies its files as soon as it has created a fleet, and those may have
// keys that need the newest version of the state.
func (t *term) raiseVersionNow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, raiseVersionWithin)
	defer cancel()
	var stored uint32
	if t.await(ctx, func() bool { stored = t.state.Version(); return true }) != nil || stored >= state.SupportedVersion() {
		return
	}
	if common := t.raft.CommonVersion(ctx); common > stored {
		t.submit(&api.Command{Kind: &api.Command_RaiseVersion{RaiseVersion: common}})
		_ = t.await(ctx, func() bool { return t.state.Version() >= common }) // If not, the order says why it is refused.
	}
}
