package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/rival"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

func rivalCommand() *cobra.Command {
	c := &cobra.Command{
		Use:   "rival http|libtorrent FILE --out DIR",
		Short: "Move a scenario's payload over the same network with something else",
		Args:  cobra.ExactArgs(2),
	}
	bed, flags := addBedFlags(c), c.Flags()
	flags.MarkHidden("fleetwave")
	flags.MarkHidden("warm-up-speed")
	config := rival.Config{Torrent: rival.DefaultTuning}
	tuning := &config.Torrent
	sizeMB := flags.Float64("size-mb", 0, "a size to use in place of the scenario's")
	flags.IntVar(&config.Origins, "origins", 1, "how many stores have the payload at the start")
	flags.DurationVar(&config.Timeout, "timeout", 30*time.Minute, "when to give up")
	flags.IntVar(&tuning.PieceKiB, "piece-kib", tuning.PieceKiB, "libtorrent: the size of a piece")
	flags.IntVar(&tuning.OtherRacks, "other-racks", tuning.OtherRacks, "libtorrent: a rack's calls to other racks of its region")
	flags.IntVar(&tuning.OtherRegions, "other-regions", tuning.OtherRegions, "libtorrent: a rack's calls to other regions")
	flags.IntVar(&tuning.PerOrigin, "per-origin", tuning.PerOrigin, "libtorrent: a store's peers")
	flags.StringToIntVar(&tuning.Settings, "set", nil, "libtorrent: any of its own numeric settings, as `NAME=N`")
	c.RunE = func(_ *cobra.Command, args []string) error {
		s, err := scenario.Load(args[1])
		if err != nil {
			return err
		}
		for i := range s.Services {
			s.Services[i].SizeMB = cmp.Or(*sizeMB, s.Services[i].SizeMB)
		}
		return bed.sandboxed(s, func(ctx context.Context, b testbed.Config) (*result.Result, error) {
			config.System, config.Scenario, config.Sandbox, config.Out, config.Log = args[0], s, b.Sandbox, b.Out, b.Log
			return rival.Run(ctx, config)
		})
	}
	return c
}

func httpWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: rival.HTTPCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return rival.HTTPWorker(args[0]) },
	}
}

func plotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot [LABEL=]DIR... > FILE.svg",
		Short: "Draw hosts finished over time, for the runs in some folders",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			var runs []result.Series
			for _, arg := range args {
				label, dir, labelled := strings.Cut(arg, "=")
				if !labelled {
					label, dir = "", arg
				}
				r, err := result.Read(dir)
				if err != nil {
					return err
				}
				runs = append(runs, result.Series{Label: cmp.Or(label, r.System, "Fleetwave"), Result: r})
			}
			svg, err := result.Plot(runs)
			fmt.Print(svg)
			return err
		},
	}
}
