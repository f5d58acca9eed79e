package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/lab/mutation"
)

func mutationCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "planted [BUG|PROMISE...]", Short: "Show that the checks catch planted bugs; run it in the repository, as root",
	}
	out := c.Flags().String("out", "out/planted", "the `DIR` for each bug's run")
	jobs := c.Flags().Int("jobs", 2, "how many to run at once")
	c.RunE = func(cmd *cobra.Command, names []string) error {
		dir, err := filepath.Abs(*out)
		if err != nil {
			return err
		}
		var runs errgroup.Group
		runs.SetLimit(max(*jobs, 1))
		var tried, caught atomic.Int32
		for _, b := range mutation.Bugs {
			if len(names) > 0 && !slices.Contains(names, b.Name) && !slices.Contains(names, b.Promise) {
				continue
			}
			tried.Add(1)
			runs.Go(func() error {
				violation, err := b.Catch(cmd.Context(), ".", filepath.Join(dir, b.Name))
				if err != nil {
					violation = "MISSED: " + err.Error()
				} else {
					caught.Add(1)
				}
				fmt.Printf("%s: %s\n    %s\n    %s\n", b.Name, b.What, strings.Join(b.Check, " "), violation)
				return nil
			})
		}
		_ = runs.Wait() // A miss is counted, and does not stop the rest.
		fmt.Printf("%d of %d caught\n", caught.Load(), tried.Load())
		if tried.Load() == 0 || caught.Load() < tried.Load() {
			return fmt.Errorf("not every bug was caught")
		}
		return nil
	}
	return c
}
