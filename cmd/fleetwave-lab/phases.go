package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/phases"
)

const sampleUseHelp = "record what the nodes are doing every second, for the command phases"

func phasesCommand() *cobra.Command {
	return &cobra.Command{
		Use: "phases DIR", Short: "Say where the time of a run went", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			events, err := history.Read(args[0])
			if err != nil {
				return err
			}
			return phases.Write(os.Stdout, events)
		},
	}
}
