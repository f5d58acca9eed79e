// Package keeper is the small process that stands between a service's clients and its programs. It holds the listening
// socket, starts programs, checks their health, moves the traffic from one to the next and stops the old one. It
// decides nothing and never starts a program unasked: the agent does that, through a Client. The keeper has a session
// of its own, so the agent can die or be upgraded while the program serves on.
//
// A start and a switch each carry the end of a permit, on the boot clock, and neither happens after it: see launch.go
// and (*keeper).switchTo.
package keeper

import (
	"fmt"
	"os"
	"time"
)

const (
	// protocolVersion rises when an agent must treat keepers differently. Added fields do not need that.
	protocolVersion = 1
	maxMessageBytes = 16 << 20

	// maxPrograms bounds the programs of one service. Beyond it, the oldest that is draining loses its grace.
	maxPrograms = 16

	// holdClients is how long a client waits for a program before it is turned away.
	holdClients = 15 * time.Second
)

// The files in a keeper's folder.
const (
	socketName = "keeper.sock"
	logName    = "program.log"
	// crashName receives the keeper's own stderr, which stays empty unless it panics.
	crashName = "keeper.log"
)

// Main runs the hidden subcommand "fleetwave keeper", given the arguments that follow it, and returns the exit code.
func Main(args []string) int {
	var err error
	switch {
	case len(args) == 2 && args[0] == "serve":
		err = serve(args[1])
	case len(args) == 1 && args[0] == "launch":
		return launcherMain()
	default:
		err = fmt.Errorf("this command is the agent's own: run \"fleetwave agent\" instead")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "fleetwave keeper:", err)
		return 1
	}
	return 0
}
