// Package early runs the starter as soon as the packages that it needs have been initialised. The rest of the binary, with its clients of forges
// and clouds, would take longer to initialise than everything else that a health command costs. Import it for that effect.
package early

import (
	"os"
	"slices"

	"github.com/fleetwave/fleetwave/internal/host/supervisor/starter"
)

func init() {
	if len(os.Args) > 1 && slices.Equal(os.Args[1:], []string{"supervisor", "launch"}) {
		os.Exit(starter.Main())
	}
}
