package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/delta"
)

func deltaCommand() *cobra.Command {
	var relinkMB int64
	var distances []int
	cmd := &cobra.Command{
		Use:   "delta {OLD... NEW | --relink-mb SIZE}",
		Short: "Measure how much of a real program must be sent to a fleet that holds an earlier one",
		Long: "Measure how much of a real program must be sent to a fleet that holds an earlier one, and what that costs in\n" +
			"processor time. Every piece is decoded and compared.",
		Args: func(cmd *cobra.Command, args []string) error {
			if relinkMB > 0 {
				return cobra.NoArgs(cmd, args)
			}
			return cobra.MinimumNArgs(2)(cmd, args)
		},
		RunE: func(_ *cobra.Command, args []string) error {
			if relinkMB > 0 {
				return delta.ReportRelinks(os.Stdout, relinkMB*1e6, distances)
			}
			return delta.Report(os.Stdout, args[:len(args)-1], args[len(args)-1])
		},
	}
	cmd.Flags().Int64Var(&relinkMB, "relink-mb", 0, "measure the lab's own relinks of this size, and not real programs")
	cmd.Flags().IntSliceVar(&distances, "distances", []int{1, 7, 15, 25, 40}, "with --relink-mb, how many commits old the base is")
	return cmd
}
