// Package phases says where the time of a run went. It reads only the run's history, and writes tables in Markdown.
package phases

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A step is one step of the scenario that moves builds, with all the events since its start.
type step struct {
	service string
	// ended is when the next step began. The lab may hear of a success later than that.
	began, ended time.Duration
	events       []history.Event
	// hosts has the service's counted hosts, by name.
	hosts map[string]scenario.Node
	// zero is the time on the history's clock at which the time of day was zero.
	zero time.Duration
}

// Write prints the tables of each step that ships a build or merges commits. The events must be in order.
func Write(w io.Writer, events []history.Event) error {
	first := slices.IndexFunc(events, func(e history.Event) bool { return e.Begin != nil })
	if first < 0 {
		return errors.New("the history has no beginning")
	}
	begin := events[first]
	s := begin.Begin.Scenario
	for i, spec := range s.Steps {
		from, until := startOf(events, i+1), startOf(events, i+2)
		if from == len(events) || spec.Ship == nil && spec.Commits == nil {
			continue
		}
		kind, service, _ := spec.Head()
		st := step{
			service: service, began: events[from].At, ended: math.MaxInt64, events: events[from:], hosts: map[string]scenario.Node{},
			zero: begin.At - time.Duration(begin.Begin.WallUnixMs)*time.Millisecond,
		}
		if until < len(events) {
			st.ended = events[until].At
		}
		for _, host := range s.HostsOf(st.service) {
			st.hosts[host.Name] = host
		}
		fmt.Fprintf(w, "## Step %d of %s: %s, on %d hosts\n\n", i+1, s.Name, kind, len(st.hosts))
		rollouts := st.successes()
		if len(rollouts) == 0 {
			fmt.Fprint(w, "No rollout succeeded.\n\n")
			continue
		}
		if spec.Commits != nil {
			st.writeCommits(w, rollouts)
		}
		st.writeHosts(w, rollouts)
		st.writeUse(w, rollouts)
		st.writeLastHosts(w, rollouts)
	}
	return nil
}

// startOf returns the index of the event that starts a step, or the number of events.
func startOf(events []history.Event, number int) int {
	if i := slices.IndexFunc(events, func(e history.Event) bool { return e.Step != nil && e.Step.Number == number }); i >= 0 {
		return i
	}
	return len(events)
}

// rank is the least number of items that make up this share of a count.
func rank(count int, share float64) int { return max(1, int(math.Ceil(share*float64(count)-1e-9))) }

func seconds(d time.Duration) string { return fmt.Sprintf("%.1f", d.Seconds()) }

func percent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// writeTable prints rows, of which the first has the headings. All columns but the first hold figures.
func writeTable(w io.Writer, rows [][]string) {
	for i, row := range rows {
		fmt.Fprintf(w, "| %s |\n", strings.Join(row, " | "))
		if i == 0 {
			fmt.Fprintf(w, "|---|%s\n", strings.Repeat("--:|", len(row)-1))
		}
	}
	fmt.Fprintln(w)
}
