// Fleetwave takes a merged commit to a whole fleet. This one program plays every role, and is the operator's tool.
package main

import (
	"os"

	"github.com/fleetwave/fleetwave/internal/cli"
)

func main() { os.Exit(cli.Main()) }
