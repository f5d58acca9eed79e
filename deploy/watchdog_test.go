package deploy

import (
	"regexp"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestTheWatchdogSparesAnIdleAgentAndLeavesAProgramTimeToStart(t *testing.T) {
	setting := func(name string) time.Duration {
		seconds := regexp.MustCompile(`(?m)^` + name + `=(\d+)$`).FindStringSubmatch(read(t, "systemd/fleetwave-agent.service"))
		if seconds == nil {
			t.Fatalf("the unit has no %s in seconds", name)
		}
		d, _ := time.ParseDuration(seconds[1] + "s")
		return d
	}
	const idleTurn, toServeAgain, toGetReady = 2 * fleet.ReportEvery, 30 * time.Second, 12 * time.Second // The last two are P8's.
	watchdog := setting("WatchdogSec")
	if watchdog < 3*idleTurn {
		t.Errorf("the watchdog allows %v, and an idle agent feeds it only every %v", watchdog, idleTurn)
	}
	if down := watchdog + setting("RestartSec") + toGetReady; down > toServeAgain {
		t.Errorf("a program that crashes while its agent hangs can be down for %v", down)
	}
}
