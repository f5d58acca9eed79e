package main

import (
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/multihost"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/testbed"
)

func machinesCommand() *cobra.Command {
	c := &cobra.Command{Use: "machines", Short: "Play a scenario on separate machines, one for each rack"}
	c.AddCommand(prepareCommand(), shareCommand(), driveCommand(), mergeCommand())
	return c
}

func requiredFlag(c *cobra.Command, into *string, name, usage string) {
	c.Flags().StringVar(into, name, "", usage)
	c.MarkFlagRequired(name)
}

func prepareCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "prepare FILE --credentials DIR", Short: "Make the credentials, and say what each machine will run",
		Args: cobra.ExactArgs(1),
	}
	var credentials string
	requiredFlag(c, &credentials, "credentials", "a new `DIR`, to be copied to every machine")
	c.RunE = func(_ *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		plan, err := multihost.NewPlan(s)
		if err != nil {
			return err
		}
		for i, m := range plan.Machines {
			var names []string
			for _, n := range m.Nodes {
				if n.Role != scenario.Host {
					names = append(names, n.Name)
				}
			}
			fmt.Println(i, m.Region, len(m.Nodes)-len(names), "hosts", strings.Join(names, " "))
		}
		return testbed.Prepare(&s.Fleet, plan, credentials)
	}
	return c
}

// multihostFlags are the flags that a share and the driver have in common.
type multihostFlags struct {
	config          testbed.Config
	addresses, data string
}

func addMultihostFlags(c *cobra.Command) *multihostFlags {
	f := &multihostFlags{config: testbed.Config{Multihost: new(testbed.Multihost)}}
	requiredFlag(c, &f.config.Multihost.Credentials, "credentials", "the `DIR` that prepare made")
	requiredFlag(c, &f.addresses, "addresses", "a `FILE` with each machine's HOST:PORT, in order; the port is UDP")
	requiredFlag(c, &f.config.Out, "out", "the `DIR` for the record")
	return f
}

func (f *multihostFlags) load(path string) (peers []netip.AddrPort, err error) {
	c := &f.config
	c.Log = progress()
	if c.Scenario, err = scenario.Load(path); err != nil {
		return nil, err
	}
	if c.Multihost.Plan, err = multihost.NewPlan(c.Scenario); err != nil {
		return nil, err
	}
	if c.Sandbox.Scratch, err = filepath.Abs(f.data); err != nil {
		return nil, err
	}
	return multihost.ReadAddresses(f.addresses, c.Multihost.Plan)
}

func shareCommand() *cobra.Command {
	c := &cobra.Command{Use: "share FILE --index N", Short: "Run this machine's nodes, until SIGTERM", Args: cobra.ExactArgs(1)}
	f := addMultihostFlags(c)
	requiredFlag(c, &f.data, "data", "the `DIR` in which nodes keep their files, and from which they resume")
	c.Flags().IntVar(&f.config.Multihost.Machine, "index", 0, "this machine's place among the addresses, from 0")
	c.MarkFlagRequired("index")
	c.Flags().StringVar(&f.config.Fleetwave, "fleetwave", "", "the `BINARY` to test (default: the one beside this one)")
	c.Flags().BoolVar(&f.config.SampleUse, "sample-use", false, sampleUseHelp)
	door := c.Flags().Bool("door", false, "let this machine's own processes, such as the driver, reach the fleet")
	c.RunE = func(c *cobra.Command, args []string) error {
		peers, err := f.load(args[0])
		if err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(c.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		return multihost.Share(ctx, f.config, peers, *door)
	}
	return c
}

func driveCommand() *cobra.Command {
	c := &cobra.Command{Use: "drive FILE", Short: "Play the steps, beside a share that was started with --door", Args: cobra.ExactArgs(1)}
	f := addMultihostFlags(c)
	c.Flags().BoolVar(&f.config.WholeChecks, "whole-checks", false,
		"have programs check every byte at each start, as power cuts call for")
	c.RunE = func(c *cobra.Command, args []string) (err error) {
		if f.data, err = os.MkdirTemp("", "lab"); err != nil {
			return err
		}
		defer machine.RemoveAll(f.data)
		peers, err := f.load(args[0])
		if err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(c.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		r, err := multihost.Drive(ctx, f.config, peers)
		if err != nil {
			return err
		}
		return report(r, f.config.Out)
	}
	return c
}

func mergeCommand() *cobra.Command {
	c := &cobra.Command{
		Use: "merge DRIVER SHARES --out DIR", Short: "Make one history and one result of the records, and check them",
		Args: cobra.ExactArgs(2),
	}
	var out string
	requiredFlag(c, &out, "out", "the `DIR` for history.jsonl and result.json")
	faults := c.Flags().String("faults", "", "a `FILE` of the operator's faults that stopped no machine, one a line")
	c.RunE = func(_ *cobra.Command, args []string) error {
		r, err := multihost.Merge(args[0], args[1], *faults, out)
		if err != nil {
			return err
		}
		return report(r, out)
	}
	return c
}
