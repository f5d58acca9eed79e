// Package analysis makes the comparisons that a service file asks for: it puts a query to Prometheus, or runs a command,
// and says whether the hosts on the new build are worse off than those on the old. Whatever keeps it from knowing is
// missing data, and never a bad result.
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

// Run answers an analysis. A command cannot open the folders that are named as secrets, which only their owner may enter.
func Run(ctx context.Context, q *rollout.Analysis, secrets ...string) rollout.Finding {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if len(q.Command) > 0 {
		return runCommand(ctx, q, secrets)
	}
	return askPrometheus(ctx, q)
}

func found(result rollout.Result, format string, args ...any) rollout.Finding {
	return rollout.Finding{Result: result, Saw: fleet.Clip(fmt.Sprintf(format, args...), maxSawBytes)}
}
