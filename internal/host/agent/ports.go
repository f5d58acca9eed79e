package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/internal/host/portguard"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/contain"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	portsOwner         = ".agent" // No service can have this name.
	checkOwnPortsEvery = time.Second
)

// openPortTable returns the table by which programs are kept from each other's ports, and its folder. Otherwise it says what the host lacks.
func openPortTable(dataDir string, config Config) (table *portguard.Table, dir string, lack error) {
	if os.Geteuid() != 0 {
		return nil, "", errors.New("run the agent as root")
	}
	if !contain.HasCgroupV2() {
		return nil, "", errors.New("mount cgroup v2, and let the agent write to it")
	}
	// A disk that is full or read-only costs only the claims' memory through a reboot.
	onDisk := filepath.Join(dataDir, portsDir)
	for _, dir := range []string{onDisk, supervisor.RunPath(onDisk)} {
		if dir == "" {
			break
		}
		if table, lack = claimOwnPorts(dir, config); lack == nil {
			return table, dir, nil
		}
	}
	return nil, "", lack
}

// claimOwnPorts opens a table of ports, and enters the agent's. A program that took one of those while the agent was restarting
// would keep it from ever starting again.
func claimOwnPorts(dir string, config Config) (*portguard.Table, error) {
	table, err := portguard.Open(dir)
	if err != nil {
		return nil, err
	}
	filter, err := table.Filter("", nil) // to find out whether the kernel has such filters
	if err == nil {
		filter.Close()
		err = table.Claim(portsOwner, ownPorts(config), nil)
	}
	if err != nil {
		table.Close()
		return nil, err
	}
	return table, nil
}

// keepOwnPortsClaimed enters the agent's ports in the new table that a supervisor makes after the folder has been emptied.
func keepOwnPortsClaimed(ctx context.Context, dir string, config Config) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, checkOwnPortsEvery) {
			if !portguard.HasBeenUsed(dir) || portguard.HasLastingClaims(dir, portsOwner) || len(ownPorts(config)) == 0 {
				continue
			}
			if table, err := claimOwnPorts(dir, config); err == nil {
				table.Close()
			}
		}
	}()
	return stop
}

func ownPorts(config Config) []int {
	if config.Listen == "" {
		config.Listen = config.Identity.Node().Address
	}
	return portguard.PortsOf(append([]string{config.Listen}, config.AlsoListens...)...)
}
