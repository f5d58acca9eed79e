package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/fleet/traffic"
)

// A trafficTable gathers the figures of verdicts from the traffic.
type trafficTable struct{ rows table }

// take returns a text without the figures in it, and adds those under a label.
func (t *trafficTable) take(label, text string) string {
	rest, all := traffic.CutFigures(text)
	for _, f := range all {
		t.rows.add(label, f.Measure, f.New.Requests, f.New.Hosts, cmp.Or(f.Old.Requests, "no control"), cmp.Or(f.Old.Hosts, "-"))
		label = ""
	}
	return rest
}

// takeFinding is take for a finding of a wave, counted from 0.
func (t *trafficTable) takeFinding(wave int, finding string) string {
	if !strings.HasPrefix(finding, "traffic: ") {
		return finding
	}
	return t.take(fmt.Sprint("wave ", wave+1), finding)
}

// takeEnding returns a rollout whose ending lacks the figures.
func (t *trafficTable) takeEnding(r *api.Rollout) *api.Rollout {
	if r.GetEnding() == nil {
		return r
	}
	without := fleet.ShallowCopy(r)
	without.Ending = fleet.ShallowCopy(r.Ending)
	without.Ending.Reason = t.take(fmt.Sprint("wave ", len(r.Waves)), r.Ending.Reason)
	return without
}

// printTraffic prints the table after an empty line, unless it has no rows.
func (a *app) printTraffic(t *trafficTable) {
	if len(t.rows) > 0 {
		all := append(*newTable("TRAFFIC", "REQUESTS", "NEW BUILD", "ITS HOSTS", "OLD BUILD", "ITS HOSTS"), t.rows...)
		a.printf("\n%s", &all)
	}
}

// withoutFigures is for a list, in which a verdict's figures would take too much room.
func withoutFigures(reason string) string {
	rest, _ := traffic.CutFigures(reason)
	return rest
}
