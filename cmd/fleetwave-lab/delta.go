package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/delta"
)

func deltaCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delta OLD NEW",
		Short: "Measure how much of a real program must be sent to a fleet that holds an earlier one",
		Args:  cobra.ExactArgs(2),
		RunE:  func(_ *cobra.Command, args []string) error { return delta.Report(os.Stdout, args[0], args[1]) },
	}
}
