package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
)

func TestAPowerLossTakesAHostsBuildsFromMemory(t *testing.T) {
	inMemory := strings.Replace(smallFleet, "disk_mb_s: 1000", "disk_mb_s: 25\n  host_memory_mb: 500", 1)
	_, events := play(t, parse(t, inMemory+oneShip+`
  - wait: {s: 10}
faults:
  - {when: {step: 2, after_s: 1}, do: power_loss, target: {role: host, count: 1}, for_s: 1}
`), Resolution{})
	var back, started time.Duration
	for _, e := range events {
		if e.Fault != nil && e.Fault.Undone {
			back = e.At
		} else if e.Process != nil && e.Process.What == history.Started {
			started = e.At
		}
	}
	if back == 0 || started-back < 2*time.Second {
		t.Errorf("power was back at %v and the program started at %v, but reading it takes 2 s", back, started)
	}
}
