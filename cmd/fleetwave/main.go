// Fleetwave takes a merged commit to a whole fleet. This one program plays every role, and is the operator's tool.
package main

import (
	"os"

	"github.com/fleetwave/fleetwave/internal/host/agent"
	"github.com/fleetwave/fleetwave/internal/host/launcher"
	"github.com/fleetwave/fleetwave/internal/host/supervisor"
	"github.com/fleetwave/fleetwave/internal/operator/cli"
)

func main() {
	launcher.ExecIfStarter()
	// Agents start this binary as a supervisor, and supervisors as a starter. Neither has a use for the command line's setup.
	if len(os.Args) > 1 && os.Args[1] == "supervisor" {
		supervisor.Version = cli.Version()
		os.Exit(supervisor.Main(os.Args[2:]))
	}
	if len(os.Args) == 3 && os.Args[1] == agent.AskCommand {
		os.Exit(agent.AskMain(os.Args[2]))
	}
	os.Exit(cli.Main())
}
