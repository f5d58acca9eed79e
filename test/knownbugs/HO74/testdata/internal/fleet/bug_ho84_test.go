package fleet

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestAnOlderSupervisorHasAWholeDrainToHandOver(t *testing.T) {
	if limit := UrgentHandOver(&api.Run{DrainMs: 30 * 60_000}); limit < 30*time.Minute {
		t.Errorf("it is killed, with its requests, after %v", limit)
	}
}
