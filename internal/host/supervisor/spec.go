package supervisor

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/starter"
	"github.com/fleetwave/fleetwave/internal/support/redact"
)

// A spec says how to start a command: what the starter needs, and what the supervisor puts around that.
type spec struct {
	starter.Spec
	Limits     contain.Limits
	Container  *containerSpec    // set if the starter is to run runc
	Leftovers  *leftovers        // set if the container is to outlast its command
	SecretsDir string            // the folder with the program's secret files, if it has any
	filledIn   map[string]string // the variables that are replaced in arguments: the ports and the data folder
	secrets    redact.Secrets    // what is kept out of the command's output
	portFilter portguard.Filter  // may be nil

	// RestEndsWithin is set if a container's command has succeeded only once its other processes have exited too.
	RestEndsWithin time.Duration
}

// A hostError is a failure that the host caused, and that does not count against the build.
type hostError struct{ error }

var errPermitEnded = hostError{starter.ErrPermitEnded}

func (s spec) command(args []string) spec {
	for _, arg := range args {
		s.Args = append(s.Args, expand(arg, s.filledIn))
	}
	return s
}
