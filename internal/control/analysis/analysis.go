// Package analysis runs the comparisons that a service file asks for. It queries Prometheus or runs a command, and says
// whether the hosts on the new build are doing worse than those on the old. Any error in finding out counts as missing
// data, and never as a bad result.
package analysis

import (
	"context"
	"fmt"
	"time"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	timeout     = 30 * time.Second
	maxSawBytes = 300
)

// Run answers an analysis. Secrets has the values, by name, of those that its query is sent with. The hidden folders are those that its
// command must not be able to open. Their modes must admit only their owner.
func Run(ctx context.Context, q *rollout.Analysis, secrets map[string]string, hidden ...string) rollout.Finding {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if len(q.Command) > 0 {
		return runCommand(ctx, q, hidden)
	}
	s, err := newServer(q.Comparison, secrets)
	if err != nil {
		return missing(true, "%v", err)
	}
	return s.compare(ctx, q)
}

func found(result rollout.Result, format string, args ...any) rollout.Finding {
	return rollout.Finding{Result: result, Saw: fleet.Clip(fmt.Sprintf(format, args...), maxSawBytes)}
}

func missing(unanswered bool, format string, args ...any) rollout.Finding {
	f := found(rollout.Missing, format, args...)
	f.Unanswered = unanswered
	return f
}
