package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/check"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/result"
)

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check DIR", Short: "Check the history in a run's folder against the promises", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			events, err := history.Read(args[0])
			if err != nil {
				return err
			}
			var r result.Result
			check.Judge(events, &r)
			r.OK = len(r.Violations) == 0
			fmt.Print(r.Verdict())
			if !r.OK {
				return machine.ExitError(1)
			}
			return nil
		},
	}
}
