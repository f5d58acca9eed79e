package analysis

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/fleetwave/fleetwave/internal/control/rollout"
	"github.com/fleetwave/fleetwave/internal/support/sandbox"
	"github.com/fleetwave/fleetwave/internal/support/tail"
)

// noDataStatus is the one exit status by which a command says that there is no data. It is EX_TEMPFAIL, which no shell or common tool
// gives for a mistake in the command.
const noDataStatus = 75

// runCommand gives the command the analysis as JSON on its standard input. Exit status 0 is good, 1 is bad, and
// noDataStatus is missing data. Anything else means that the command is broken. The finding quotes the last line of the output.
func runCommand(ctx context.Context, q *rollout.Analysis, hidden []string) rollout.Finding {
	input, err := json.Marshal(map[string]any{
		"service": q.Service, "rollout": q.Rollout, "wave": q.Wave, "window_s": q.Window.Seconds(), "new": q.New, "old": q.Old,
	})
	if err != nil {
		return found(rollout.Missing, "describing the hosts: %v", err)
	}

	output := tail.Buffer{MaxBytes: maxSawBytes}
	err = runConfined(ctx, q, hidden, bytes.NewReader(input), &output)
	exit, _ := errors.AsType[*sandbox.ExitError](err)
	switch said := cmp.Or(output.LastLine(), "it printed nothing"); {
	case err == nil:
		return found(rollout.Good, "%s", said)
	case exit != nil && exit.ExitStatus() == 1:
		return found(rollout.Bad, "%s", said)
	case exit != nil && exit.ExitStatus() == noDataStatus && ctx.Err() == nil:
		return missing(false, "no data from the command: %s", said)
	default:
		return missing(true, "no answer from the command (%v): %s", cmp.Or(ctx.Err(), err), said)
	}
}
