package main

import (
	"context"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/play"
	"github.com/fleetwave/fleetwave/internal/lab/result"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

// bedFlags are those of every command that runs real processes.
type bedFlags struct {
	testbed.Config
	data     string
	hostData string
	unshaped bool
}

func addBedFlags(c *cobra.Command) *bedFlags {
	f := new(bedFlags)
	c.Flags().StringVar(&f.Out, "out", "", "the `DIR` for history.jsonl, result.json and the nodes' logs")
	c.Flags().StringVar(&f.data, "data", "",
		"the `DIR` in which nodes keep their files; large scenarios need tmpfs (default: $TMPDIR)")
	c.Flags().StringVar(&f.hostData, "host-data", "", "another `DIR` for the hosts' files, such as one on a real disk")
	c.Flags().StringVar(&f.Fleetwave, "fleetwave", "", "the `BINARY` to test (default: the one beside this one)")
	c.Flags().Float64Var(&f.WarmUpSpeed, "warm-up-speed", 4,
		"how many times faster the links are until the first builds have landed")
	c.Flags().BoolVar(&f.unshaped, "unshaped", false, "use plain loopback, even as root")
	c.Flags().BoolVar(&f.SampleUse, "sample-use", false, sampleUseHelp)
	c.MarkFlagRequired("out")
	return f
}

// sandboxed calls run in a process of its own, with a config for the scenario, and reports its result.
func (f *bedFlags) sandboxed(s *scenario.Scenario, run func(context.Context, testbed.Config) (*result.Result, error)) error {
	if err := os.MkdirAll(f.Out, 0o755); err != nil {
		return err
	}
	return machine.Sandboxed(f.data, f.unshaped, func(ctx context.Context, box machine.Sandbox) error {
		f.Scenario, f.Sandbox, f.Log = s, box, progress()
		if f.hostData != "" {
			dir, err := filepath.Abs(filepath.Join(f.hostData, filepath.Base(box.Scratch)))
			if err != nil {
				return err
			}
			defer machine.RemoveAll(dir)
			f.HostData = dir
		}
		r, err := run(ctx, f.Config)
		if err != nil {
			return err
		}
		return report(r, f.Out)
	})
}

func runCommand() *cobra.Command {
	c := &cobra.Command{Use: "run FILE --out DIR", Short: "Play a scenario on real processes", Args: cobra.ExactArgs(1)}
	flags, load := addBedFlags(c), addSeedFlag(c)
	c.Flags().StringVar(&flags.Beside, "beside", "", "a shell `COMMAND` to run beside the steps, as the fleet's admin; the run waits for it")
	c.RunE = func(_ *cobra.Command, args []string) error {
		s, err := load(args[0])
		if err != nil {
			return err
		}
		return flags.sandboxed(s, play.Run)
	}
	return c
}
