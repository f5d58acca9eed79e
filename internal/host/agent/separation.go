package agent

import (
	"fmt"
	"os"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
)

// checkPrivacy refuses to run programs that could read each other's temporary files and arguments, unless the operator trusts them all. It then
// returns what the host lacks. An agent without root lacks more than this, and is refused for that.
func checkPrivacy(trusted bool) (lacks []string, err error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	switch lack := contain.CannotSeparate(); {
	case lack == nil:
		return nil, nil
	case trusted:
		return []string{lack.Error()}, nil
	default:
		return nil, fmt.Errorf("this host cannot keep services apart: %w. If whoever can deploy any service here may read what every other has, "+
			"pass --trust-programs instead", lack)
	}
}
