package controller

import (
	"context"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A fix is often pushed just before the thaw. So a thaw that lacks one waits for a builder's next poll and fetchAllowance more, but not
// for so long that its client gives up.
const fetchAllowance, longestWaitForFix, fixRecheck = 4 * time.Second, 10 * time.Second, 200 * time.Millisecond

func (control) Thaw(ctx context.Context, req *api.ServiceOrder) (*api.Done, error) {
	cmd := &api.Command{By: caller(ctx).Name, Key: req.Key, Service: req.Service, Kind: &api.Command_Thaw{Thaw: req}, OnlyIfMended: !req.ShipAgain}
	if err := awaitFix(ctx, cmd); err != nil {
		return nil, err
	}
	return done(ctx, cmd)
}

// awaitFix refuses a thaw that would send a fault out again unasked. It leaves the order's key unused.
func awaitFix(ctx context.Context, cmd *api.Command) error {
	for waited := time.Duration(0); !cmd.GetThaw().ShipAgain; waited += fixRecheck {
		patience, unmended := termOf(ctx).checkMended(cmd)
		if unmended == nil {
			break
		}
		if waited >= patience || !wait.Sleep(ctx, fixRecheck) {
			return refusal(unmended)
		}
	}
	return nil
}

func (t *term) checkMended(cmd *api.Command) (patience time.Duration, err error) {
	t.machine.Lock()
	defer t.machine.Unlock()
	svc, absent := t.state.Service(cmd.Service)
	if _, answered := t.state.Answered(cmd); answered || absent != nil {
		return 0, nil
	}
	return min(fleet.Millis(svc.Spec.Source.GetPollMs())+fetchAllowance, longestWaitForFix), svc.CheckMended()
}
