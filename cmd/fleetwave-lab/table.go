package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim"
)

func tableCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "table FILE... --seeds N,N,N --out DIR", Short: "Simulate some days of commits on each seed, and print a table of them",
		Args: cobra.MinimumNArgs(1),
	}
	seeds := c.Flags().UintSlice("seeds", nil, "the seeds, each of which draws another day from each file")
	out := c.Flags().String("out", "", "the `DIR` that gets a folder for each run, with its result.json and its trace")
	jobs := c.Flags().Uint("jobs", uint(runtime.GOMAXPROCS(0)), "how many runs to play at once, each of which takes a core and up to 2 GB")
	c.MarkFlagRequired("seeds")
	c.MarkFlagRequired("out")
	c.RunE = func(_ *cobra.Command, files []string) error {
		var all []*scenario.Scenario
		for _, file := range files {
			for _, seed := range *seeds {
				s, err := scenario.LoadWithSeed(file, new(uint64(seed)))
				if err != nil {
					return err
				}
				all = append(all, s)
			}
		}
		debug.SetGCPercent(simGCPercent)
		days, results := make([]result.Day, len(all)), make([]*result.Result, len(all))
		var runs errgroup.Group
		runs.SetLimit(max(int(*jobs), 1))
		fmt.Println(result.TableHead)
		for i, s := range all {
			runs.Go(func() (err error) {
				if results[i], err = simulateInto(filepath.Join(*out, fmt.Sprint(s.Name, "-", s.Seed)), s); err == nil {
					days[i] = result.DayOf(results[i], s.Seed)
					fmt.Println(days[i].Row())
				}
				return err
			})
		}
		if err := runs.Wait(); err != nil {
			return err
		}
		if len(*seeds) > 1 {
			fmt.Printf("\nThe worst seed of each day:\n\n%s\n", result.TableHead)
			for ofOneFile := range slices.Chunk(days, len(*seeds)) {
				fmt.Println(result.Worst(ofOneFile).Row())
			}
		}
		if slices.ContainsFunc(results, func(r *result.Result) bool { return !r.OK }) {
			return machine.ExitError(1)
		}
		return nil
	}
	return c
}

func simulateInto(dir string, s *scenario.Scenario) (*result.Result, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "trace"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	r, _, err := sim.Run(s, sim.Resolution{}, slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.Name, err)
	}
	return r, r.Write(dir)
}
