package controller

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

var lostTime = regexp.MustCompile(`how much time was lost.*least_ms\D+(\d+).*most_ms\D+(\d+)`)

func TestALeaderThatTheStoresVouchForLearnsHowMuchTimeWasLost(t *testing.T) {
	t.Parallel()
	began, f := time.Now(), devtest.Start(t)
	f.Env = append(f.Env, "RUNTIME_DIRECTORY=/proc") // No record can be kept there, so a restart is like a reboot.
	controllers := f.Of(api.Role_ROLE_CONTROLLER)
	restart := func(n *api.Node) {
		if err := f.Restart(n); err != nil {
			t.Fatal(err)
		}
	}
	awaitLine := func(patience time.Duration) []string {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		for wait.Sleep(ctx, 100*time.Millisecond) {
			for _, n := range controllers {
				log, _ := os.ReadFile(filepath.Join(f.LogDir(), n.Name+".log"))
				if line := lostTime.FindStringSubmatch(string(log)); line != nil {
					return line
				}
			}
		}
		return nil
	}

	// Nothing tells when the followers have heard of the leader's clock, and any election undoes that. So each try waits longer.
	for pause := 2 * time.Second; pause < 20*time.Second; pause *= 2 {
		time.Sleep(pause)
		f.Halt(controllers[0])
		restart(controllers[1])
		if line := awaitLine(8 * pause); line != nil {
			least, _ := strconv.ParseInt(line[1], 10, 64)
			most, _ := strconv.ParseInt(line[2], 10, 64)
			if least >= most || most > 2*time.Since(began).Milliseconds() {
				t.Errorf("after %v, the leader said: %s", time.Since(began), line[0])
			}
			return
		}
		restart(controllers[0])
	}
	t.Error("no leader was told")
}
