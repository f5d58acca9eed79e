package supervisor

import (
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
)

func TestAProgramThatInheritsAndHasNoDataGetsItsWholeDrainWhileItIsStarting(t *testing.T) {
	r := newRig(t, api.Run_FRONT_INHERIT)
	r.run.DrainMs = time.Hour.Milliseconds()
	id := r.start([]string{"sh", "-c", `trap 'sleep 10; echo saved; exit' TERM; echo running; while :; do sleep 0.05; done`})
	supervisortest.Eventually(t, "it runs", func() bool {
		return strings.Contains(r.log(), "running") && strings.Contains(r.log(), "started as process")
	})
	r.stop(id)
	r.await(id, forgotten)
	if !strings.Contains(r.log(), "saved") {
		t.Error("it was killed before its drain was over")
	}
}
