package main

import (
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim"
)

// simGCPercent trades time for memory: 120,000 hosts keep over 10 GB alive, and a rough hour about one.
const simGCPercent = 120

// addSeedFlag returns a function that reads a scenario, with the seed that the flag gives.
func addSeedFlag(c *cobra.Command) (load func(path string) (*scenario.Scenario, error)) {
	seed := c.Flags().Uint64("seed", 0, "use this seed in place of the file's")
	return func(path string) (*scenario.Scenario, error) {
		if c.Flags().Changed("seed") {
			return scenario.LoadWithSeed(path, seed)
		}
		return scenario.Load(path)
	}
}

func simCommand() *cobra.Command {
	var out string
	var res sim.Resolution
	c := &cobra.Command{
		Use: "sim FILE --out DIR", Short: "Play a scenario on a model of links and disks", Args: cobra.ExactArgs(1),
	}
	c.Flags().StringVar(&out, "out", "", "the `DIR` for history.jsonl and result.json")
	load := addSeedFlag(c)
	c.Flags().DurationVar(&res.Lag, "lag", 0,
		"run the racks side by side, with messages between them up to this late (default: 0s, or 8ms in a large run)")
	c.Flags().IntVar(&res.Pieces, "pieces", 0,
		"cut a build into at most `N` pieces (default: as the product does, if a quarter of an hour on 32 cores allows)")
	c.Flags().IntVar(&res.DeltaPieces, "delta-pieces", 0,
		"the same, for a build that differs little from the last (default: as --pieces, or up to 192 in a large run)")
	c.Flags().IntVar(&res.RackHosts, "rack-hosts", 0,
		"simulate at most `N` hosts of each rack, which can flatter (default: all, up to 160,000 in the fleet)")
	trace := c.Flags().Bool("trace", false, "also log every job of a builder and every decision, with commits named by their positions")
	c.MarkFlagRequired("out")
	c.RunE = func(_ *cobra.Command, args []string) error {
		s, err := load(args[0])
		if err != nil {
			return err
		}
		if c.Flags().Changed("lag") && res.Lag == 0 {
			res.Lag = sim.NoLag
		}
		if err := os.MkdirAll(out, 0o755); err != nil {
			return err
		}
		debug.SetGCPercent(simGCPercent)
		if *trace {
			logLevel.Set(slog.LevelDebug)
		}
		r, events, err := sim.Run(s, res, progress())
		if err != nil {
			return err
		}
		if err := history.Write(out, events); err != nil {
			return err
		}
		return report(r, out)
	}
	return c
}
