package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fleetwave/fleetwave/internal/lab/verdicts"
)

func verdictsCommand() *cobra.Command {
	c := &cobra.Command{
		Use:   "verdicts [RESULTS.jsonl...]",
		Short: "Count the false alarms and the catches of verdicts from the traffic, or sum up earlier runs",
	}
	flags, shape := c.Flags(), verdicts.FullShape
	rows := flags.StringSlice("rows", verdicts.Rows, "the kinds of build")
	first := flags.Int("first", 1, "the first seed")
	seeds := flags.Int("seeds", 20, "how many rollouts each row gets")
	fleets := flags.Int("fleets", 1, "how many fleets share the rollouts, at the same time")
	fleetwave := flags.String("fleetwave", "", "the binary under test (default: the one beside the lab's)")
	flags.IntVar(&shape.HostsPerRegion, "hosts-per-region", shape.HostsPerRegion, "in each of nine regions")
	flags.Float64Var(&shape.RequestsPerSecond, "requests", shape.RequestsPerSecond, "a second, for each fleet")
	c.RunE = func(c *cobra.Command, files []string) error {
		if len(files) > 0 {
			return sumUpVerdicts(files)
		}
		for _, row := range *rows {
			if !slices.Contains(verdicts.Rows, row) {
				return fmt.Errorf("there is no row %q: choose from %s", row, strings.Join(verdicts.Rows, ", "))
			}
		}
		lab, err := os.Executable()
		if err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(c.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()

		shares := make([][]verdicts.Trial, max(min(*fleets, *seeds), 1))
		for i := range *seeds {
			for _, row := range *rows {
				shares[i%len(shares)] = append(shares[i%len(shares)], verdicts.Trial{Row: row, Seed: *first + i})
			}
		}
		// The clients of all fleets share this process's open files, and after a stall they use every connection that they may.
		var limit syscall.Rlimit
		if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			return err
		}
		shape.Connections = min(shape.Connections, int(limit.Cur/2)/len(shares))

		var mu sync.Mutex
		var made []verdicts.Trial
		done := func(t verdicts.Trial) {
			mu.Lock()
			defer mu.Unlock()
			made = append(made, t)
			_ = json.NewEncoder(os.Stdout).Encode(t)
		}
		program, errs := cmp.Or(*fleetwave, filepath.Join(filepath.Dir(lab), "fleetwave")), make([]error, len(shares))
		var running sync.WaitGroup
		for i, trials := range shares {
			if len(trials) > 0 {
				running.Go(func() { errs[i] = verdicts.Run(ctx, program, shape, trials, done) })
			}
		}
		running.Wait()
		fmt.Fprint(os.Stderr, verdicts.Summary(made))
		return errors.Join(errs...)
	}
	return c
}

func sumUpVerdicts(files []string) error {
	var trials []verdicts.Trial
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		for line := range strings.Lines(string(text)) {
			var t verdicts.Trial
			if err := json.Unmarshal([]byte(line), &t); err != nil {
				return fmt.Errorf("%s: %w", file, err)
			}
			trials = append(trials, t)
		}
	}
	fmt.Print(verdicts.Summary(trials))
	return nil
}
