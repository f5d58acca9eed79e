package phases

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// A rollout is one that succeeded in a step. Its times are those at which the lab first saw each thing.
type rollout struct {
	id, build           string
	accepted, succeeded time.Duration
	// origin is the start of the step for a ship, and otherwise the acceptance.
	origin time.Duration
	// held has the times at which the count of hosts that hold the build rose, one for each host.
	held                    []time.Duration
	started, ready, serving map[string]time.Duration // by host
}

func (st *step) successes() (found []*rollout) {
	byID, byBuild := map[string]*rollout{}, map[string]*rollout{}
	merged := false
	for _, e := range st.events {
		switch {
		case e.Merge != nil:
			merged = true
		case e.Reading != nil && e.Reading.Service == st.service && e.Reading.Rollout != "":
			seen := e.Reading
			r := byID[seen.Rollout]
			if r == nil && e.At < st.ended && seen.Outcome == "" && seen.Build != "" {
				r = &rollout{
					id: seen.Rollout, build: seen.Build, accepted: e.At, origin: st.began,
					started: map[string]time.Duration{}, ready: map[string]time.Duration{}, serving: map[string]time.Duration{},
				}
				if merged {
					r.origin = e.At
				}
				byID[r.id], byBuild[r.build] = r, r
			}
			if r == nil {
				continue
			}
			for seen.Build == r.build && len(r.held) < seen.Holding {
				r.held = append(r.held, e.At)
			}
			if seen.Outcome == scenario.Succeeded && r.succeeded == 0 {
				r.succeeded = e.At
				found = append(found, r)
			}
		case e.Process != nil && e.Process.Service == st.service && byBuild[e.Process.Build] != nil:
			if r := byBuild[e.Process.Build]; e.Process.What == history.Started {
				st.noteFirst(r.started, e.Process.Host, e.At)
			} else if e.Process.What == history.Ready {
				st.noteFirst(r.ready, e.Process.Host, e.At)
			}
		case e.Probe != nil && e.Probe.Service == st.service && e.Probe.Error == "" && byBuild[e.Probe.Build] != nil:
			st.noteFirst(byBuild[e.Probe.Build].serving, e.Probe.Host, e.At)
		}
	}
	return found
}

func (st *step) noteFirst(times map[string]time.Duration, host string, at time.Duration) {
	if _, counted := st.hosts[host]; counted && times[host] == 0 {
		times[host] = at
	}
}

func inOrder(times map[string]time.Duration) []time.Duration {
	return slices.Sorted(maps.Values(times))
}

// reached returns when this share of the hosts had got somewhere, given the times of those that did.
func (st *step) reached(times []time.Duration, share float64) (time.Duration, bool) {
	if n := rank(len(st.hosts), share); n <= len(times) {
		return times[n-1], true
	}
	return 0, false
}

func (st *step) writeHosts(w io.Writer, rollouts []*rollout) {
	heading := "Seconds from the start of the step"
	if rollouts[0].origin != st.began {
		heading = fmt.Sprintf("Seconds from a rollout's acceptance, as the median of %d", len(rollouts))
	}
	rows := [][]string{{heading, "Half of the hosts", "90%", "The last", "Long tail"}}
	for _, phase := range []struct {
		name  string
		times func(*rollout) []time.Duration
	}{
		{"The rollout is accepted", func(r *rollout) []time.Duration { return slices.Repeat([]time.Duration{r.accepted}, len(st.hosts)) }},
		{"The leader knows that a host has the build", func(r *rollout) []time.Duration { return r.held }},
		{"The program has started", func(r *rollout) []time.Duration { return inOrder(r.started) }},
		{"It is ready", func(r *rollout) []time.Duration { return inOrder(r.ready) }},
		{"It has answered a client", func(r *rollout) []time.Duration { return inOrder(r.serving) }},
		{"The rollout has succeeded", func(r *rollout) []time.Duration { return slices.Repeat([]time.Duration{r.succeeded}, len(st.hosts)) }},
	} {
		row := []string{phase.name}
		var medians []time.Duration
		for _, share := range []float64{0.5, 0.9, 1} {
			var took []time.Duration
			for _, r := range rollouts {
				if at, ok := st.reached(phase.times(r), share); ok {
					took = append(took, at-r.origin)
				}
			}
			// The median exists only if most rollouts got that far.
			if middle := rank(len(rollouts), 0.5); middle <= len(took) {
				medians = append(medians, slices.Sorted(slices.Values(took))[middle-1])
				row = append(row, seconds(medians[len(medians)-1]))
			} else {
				row = append(row, "not seen")
			}
		}
		tail := ""
		if len(medians) == 3 {
			tail = seconds(medians[2] - medians[1])
		}
		rows = append(rows, append(row, tail))
	}
	writeTable(w, rows)
}

// lastHosts returns the tenth of the hosts that started a rollout's program last, or never.
func (st *step) lastHosts(r *rollout) []string {
	hosts := slices.Sorted(maps.Keys(st.hosts))
	slices.SortStableFunc(hosts, func(a, b string) int {
		return cmp.Compare(cmp.Or(r.started[a], 1<<62), cmp.Or(r.started[b], 1<<62))
	})
	return hosts[rank(len(hosts), 0.9):]
}

// writeLastHosts says where the last hosts were, and whether their computers were busier than the others.
func (st *step) writeLastHosts(w io.Writer, rollouts []*rollout) {
	byRegion, byRack, all := map[string]int{}, map[string]int{}, 0
	for _, r := range rollouts {
		for _, host := range st.lastHosts(r) {
			byRegion[st.hosts[host].Region]++
			byRack[st.hosts[host].RackName()]++
			all++
		}
	}
	if all == 0 {
		return
	}
	var regions []string
	for _, region := range mostFirst(byRegion) {
		regions = append(regions, region+" "+percent(float64(byRegion[region])/float64(all)))
	}
	var worst []string
	for covered, racks := 0, mostFirst(byRack); 2*covered < all; racks = racks[1:] {
		worst, covered = append(worst, racks[0]), covered+byRack[racks[0]]
	}
	racks := map[string]bool{}
	for _, host := range st.hosts {
		racks[host.RackName()] = true
	}
	fmt.Fprintf(w, "The last tenth of the hosts to start were in %s. Half of them were in %d of the %d racks.\n",
		strings.Join(regions, ", "), len(worst), len(racks))
	hasWorst := func(use *history.Use) bool {
		return slices.ContainsFunc(use.Racks, func(rack string) bool { return slices.Contains(worst, rack) })
	}
	if others := st.use(rollouts, scenario.Host, func(use *history.Use) bool { return !hasWorst(use) }); others.nodeTime > 0 {
		theirs := st.use(rollouts, scenario.Host, hasWorst)
		fmt.Fprintf(w, "On those racks' computers some thread waited for a core %s of the time, and for a disk %s. On the others it was %s and %s.\n",
			theirs.share(theirs.awaitedCores), theirs.share(theirs.awaitedDisk), others.share(others.awaitedCores), others.share(others.awaitedDisk))
	}
	fmt.Fprintln(w)
}

func mostFirst(counts map[string]int) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}
