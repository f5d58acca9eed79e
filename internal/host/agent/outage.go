package agent

import (
	"context"
	"errors"
	"os/exec"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
)

// An agent on trial that gets no permit may be faulty, or there may be an outage. So it has the binary of the agent before ask too, at the same time.

const (
	// AskCommand is the hidden subcommand that AskMain carries out. Its argument and exit codes pass between versions, and must not change.
	AskCommand   = "ask-for-permit"
	exitNoPermit = 75

	// If the other binary gets a permit, the agent on trial has at least as long again to get its own.
	askBeforeAfter, askBeforeFor = proveWithin / 3, proveWithin / 3
)

// AskMain finds out whether the host with the credentials in a folder can get a permit, and returns the exit code.
func AskMain(identityDir string) int {
	id, err := identity.Load(identityDir)
	if err != nil {
		return 1
	}
	ctx, cancel := context.WithTimeout(context.Background(), askBeforeFor)
	defer cancel()
	askRelays(ctx, id, func(_ *api.Goal, present bool) {
		if present {
			cancel()
		}
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return exitNoPermit
	}
	return 0
}

// askOrWait is askBinary, but any answer other than a permit takes askBeforeFor. A binary that cannot ask, such as that of
// version 0.1.0, fails at once, and the agent on trial must still have its time.
func askOrWait(ctx context.Context, binary, identityDir string) int {
	timeIsUp := time.After(askBeforeFor)
	code := askBinary(ctx, binary, identityDir)
	if code != 0 {
		select {
		case <-timeIsUp:
		case <-ctx.Done():
		}
	}
	return code
}

// askBinary has a binary ask for a permit, and returns its exit code.
func askBinary(ctx context.Context, binary, identityDir string) int {
	ask := exec.CommandContext(ctx, binary, AskCommand, identityDir)
	_ = ask.Run() // One that could not be run has the exit code -1.
	return ask.ProcessState.ExitCode()
}
