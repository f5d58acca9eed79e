package builder

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/internal/support/filelock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A builder deletes whatever it does not need in its folder "services". An agent has a folder of that name too, and two builders would
// build in each other's checkouts. Each of them leaves a lock file, which tells whose a data folder is.
const lockName, agentLockName = "builder.lock", "agent.lock"

// lockWait is how long a builder waits for the one before it to exit.
const lockWait = 3 * time.Second

// UsesFolder reports whether a data folder is a builder's.
func UsesFolder(dataDir string) bool {
	_, noLock := os.Lstat(filepath.Join(dataDir, lockName))
	mirrors, _ := filepath.Glob(filepath.Join(dataDir, "services", "*", "mirror.git")) // Version 0.1.0 had no lock.
	return (noLock == nil || len(mirrors) > 0) && !isAgents(dataDir)
}

func isAgents(dataDir string) bool {
	_, err := os.Lstat(filepath.Join(dataDir, agentLockName))
	return err == nil
}

// lockFolder keeps a data folder for this builder, until the file is closed.
func lockFolder(ctx context.Context, dataDir string) (*os.File, error) {
	if isAgents(dataDir) {
		return nil, fmt.Errorf("%s is an agent's data folder, since it has %s: give the builder a --data of its own", dataDir, agentLockName)
	}
	lock, err := os.OpenFile(filepath.Join(dataDir, lockName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	for errors.Is(filelock.TryLock(lock), filelock.ErrHeld) {
		if !wait.Sleep(ctx, lookEvery) {
			lock.Close()
			return nil, fmt.Errorf("another builder is using %s: give each a --data of its own", dataDir)
		}
	}
	return lock, nil
}
