// Package verdicts measures how well verdicts from the traffic tell bad builds from sound ones. It rolls builds that all
// pass their health checks out to a fleet of real processes, under uneven load, and counts how each rollout ends.
package verdicts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/fleetwave/fleetwave/api"
)

// FullShape is the fleet of the benchmark.
var FullShape = Shape{Regions: 9, HostsPerRegion: 8, RequestsPerSecond: 4000, Connections: 4000}

// Every row but CanaryRow has the same settings.
const (
	settings = "rollout: {waves: [25, 50, 100], bake: 5s, traffic: judge}"
	waves    = 3
)

// Rows are the kinds of build.
var Rows = []string{"same", "errors", "tail", "errors-in-region", "tail-in-region", CanaryRow}

// A Trial is one rollout of one kind of build.
type Trial struct {
	Row  string `json:"row"`
	Seed int    `json:"seed"`

	// Verdict is bad if the traffic rolled the build back. For a success it is the last wave's, good or undecided. It is
	// other if the rollout failed for another reason.
	Verdict string `json:"verdict"`
	// Wave is the last one that opened, from 1.
	Wave int `json:"wave"`
	// Requests is how many the build had answered when its rollout ended.
	Requests int     `json:"requests"`
	Seconds  float64 `json:"seconds"`
	Evidence string  `json:"evidence"`
}

func (t Trial) behaviour(regions []string) Behaviour {
	b := Behaviour{Name: fmt.Sprint(t.Row, "-", t.Seed), SlowTail: strings.HasPrefix(t.Row, "tail")}
	if strings.HasPrefix(t.Row, "errors") {
		b.Failing = 0.02
	}
	if strings.HasSuffix(t.Row, "-in-region") {
		b.Region = regions[t.Seed%len(regions)]
	}
	return b
}

// Run starts a fleet, makes the trials on it one after another, and passes each to done. The first trial's seed decides
// which hosts are busy or slow. The trials of CanaryRow come last, on a fleet of their own.
func Run(ctx context.Context, fleetwave string, shape Shape, trials []Trial, done func(Trial)) (err error) {
	var inWaves, onCanaries []Trial
	for _, t := range trials {
		if t.Row == CanaryRow {
			onCanaries = append(onCanaries, t)
		} else {
			inWaves = append(inWaves, t)
		}
	}
	if len(inWaves) > 0 {
		err = runInWaves(ctx, fleetwave, shape, inWaves, done)
	}
	if len(onCanaries) > 0 && err == nil {
		err = runOnCanaries(ctx, fleetwave, onCanaries, done)
	}
	return err
}

func runInWaves(ctx context.Context, fleetwave string, shape Shape, trials []Trial, done func(Trial)) (err error) {
	f, err := startFleet(ctx, fleetwave, shape, trials[0].Seed)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.close()) }()
	stable := Behaviour{Name: "first"}
	if err := f.install(ctx, stable); err != nil {
		return err
	}
	for _, t := range trials {
		if err := f.settle(ctx, stable.Name); err != nil {
			return err
		}
		candidate := t.behaviour(f.Regions)
		r, err := f.ship(ctx, candidate)
		if err != nil {
			return err
		}
		t.record(r, f.answeredBy(candidate.Name))
		done(t)

		switch {
		case r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED:
		case t.Row == "same":
			stable = candidate
		default:
			stable = Behaviour{Name: "after-" + candidate.Name}
			if err := f.install(ctx, stable); err != nil {
				return err
			}
		}
	}
	return nil
}

// install puts a build on every host without judging it, and then applies the benchmark's settings.
func (f *loadedFleet) install(ctx context.Context, b Behaviour) error {
	if err := f.apply(ctx, "rollout: {waves: [100], bake: 0s}"); err != nil {
		return err
	}
	if r, err := f.ship(ctx, b); err != nil {
		return err
	} else if r.Ending.Outcome != api.Outcome_OUTCOME_SUCCEEDED {
		return fmt.Errorf("a sound build was rolled back: %s", r.Ending.Reason)
	}
	return f.apply(ctx, settings)
}

func (t *Trial) record(r *api.Rollout, requests int) {
	t.Wave, t.Requests = len(r.Waves), requests
	t.Seconds = float64(r.Ending.Ended.FleetMs-r.Accepted.FleetMs) / 1000
	text, judged := strings.CutPrefix(r.Ending.Reason, "its traffic is ")
	if r.Ending.Outcome == api.Outcome_OUTCOME_SUCCEEDED {
		text, judged = strings.CutPrefix(strings.Join(r.Waves[len(r.Waves)-1].Findings, ""), "traffic: ")
	}
	t.Verdict, t.Evidence = "other", text
	if judged {
		t.Verdict, t.Evidence, _ = strings.Cut(text, ": ")
	}
}

// Summary is a table with a line for each row that has trials.
func Summary(trials []Trial) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BUILD\tROLLOUTS\tBAD\tBEFORE THE LAST WAVE\tGOOD\tUNDECIDED\tOTHER\tMEDIAN REQUESTS UNTIL BAD\tMEDIAN SECONDS")
	for _, row := range Rows {
		verdicts, early := map[string]int{}, 0
		var requests []int
		var seconds []float64
		for _, t := range trials {
			if t.Row != row {
				continue
			}
			verdicts[t.Verdict]++
			seconds = append(seconds, t.Seconds)
			if t.Verdict == "bad" {
				requests = append(requests, t.Requests)
			}
			if t.Verdict == "bad" && t.Wave < waves {
				early++
			}
		}
		if len(seconds) > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\n", row, len(seconds), verdicts["bad"], early,
				verdicts["good"], verdicts["undecided"], verdicts["other"], median(requests), median(seconds))
		}
	}
	table.Flush()
	return text.String()
}

func median[T int | float64](values []T) string {
	if len(values) == 0 {
		return "-"
	}
	slices.Sort(values)
	return fmt.Sprintf("%.0f", float64(values[len(values)/2]))
}
