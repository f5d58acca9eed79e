package devtest

import (
	"fmt"
	"os"
	"strings"

	"github.com/fleetwave/fleetwave/internal/operator/dev"
)

// KeepLogs copies the logs of a fleet's nodes into $FLEETWAVE_TEST_LOGS, if that is set. CI keeps that folder when a test fails.
func KeepLogs(test string, fleet *dev.Fleet) error {
	parent := os.Getenv("FLEETWAVE_TEST_LOGS")
	if _, err := os.Stat(fleet.LogDir()); parent == "" || err != nil {
		return nil
	}
	dir, err := os.MkdirTemp(parent, strings.ReplaceAll(test, "/", "-")+"-")
	if err == nil {
		err = os.CopyFS(dir, os.DirFS(fleet.LogDir()))
	}
	if err != nil {
		return fmt.Errorf("keeping the fleet's logs: %w", err)
	}
	return nil
}
