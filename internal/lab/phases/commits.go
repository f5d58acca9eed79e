package phases

import (
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
)

// legs are the parts of a commit's way. All but the first are those of the commit whose build carried it.
var legs = []string{
	"Waiting for the merge of the commit whose build carries it", "Until a builder has seen that", "Waiting for a builder, or a trial",
	"The build and its upload", "Until canaries are told to run it", "The canaries' run", "Waiting for the train", "The rollout",
}

// commits returns the merges in order, and what Fleetwave last showed of each commit.
func (st *step) commits() (merges []history.Event, shown map[string]*api.Commit) {
	shown = map[string]*api.Commit{}
	for _, e := range st.events {
		if e.Merge != nil && e.Merge.Service == st.service && e.At < st.ended {
			merges = append(merges, e)
		} else if c := new(api.Commit); e.Commit != nil && e.Commit.Service == st.service && protojson.Unmarshal(e.Commit.Shown, c) == nil {
			if c.Seen != nil && !e.Commit.FromStatus {
				shown[c.Id] = c
			}
		}
	}
	return merges, shown
}

// way returns how long each of the legs took. A milestone that is missing, or out of order, gives its time to the next leg.
func (st *step) way(merged, carrierMerged time.Duration, carrier *api.Commit, r *rollout) (took []time.Duration) {
	at := func(s *api.Stamp) time.Duration { return st.zero + time.Duration(s.GetWallUnixMs())*time.Millisecond }
	built := at(carrier.Built)
	previous := merged
	for _, milestone := range []time.Duration{
		carrierMerged, at(carrier.Seen), built - time.Duration(carrier.BuildTookMs)*time.Millisecond, built,
		at(carrier.Canary.GetOpened()), at(carrier.Canary.GetEnded()), r.accepted, r.succeeded,
	} {
		if milestone < previous || milestone > r.accepted && milestone != r.succeeded {
			milestone = previous
		}
		took, previous = append(took, milestone-previous), milestone
	}
	return took
}

func sum(durations []time.Duration) (total time.Duration) {
	for _, d := range durations {
		total += d
	}
	return total
}

func (st *step) writeCommits(w io.Writer, rollouts []*rollout) {
	merges, shown := st.commits()
	var ways [][]time.Duration
	authored := 0
	for i, e := range merges {
		if e.Merge.Bad || e.Merge.ByFleetwave {
			continue
		}
		authored++
		shipped := slices.IndexFunc(rollouts, func(r *rollout) bool { return r.id == shown[e.Merge.Commit].GetShippedIn() })
		if shipped < 0 {
			continue
		}
		r, carrier := rollouts[shipped], e
		if j := slices.IndexFunc(merges[i:], func(later history.Event) bool { return shown[later.Merge.Commit].GetBuild() == r.build }); j >= 0 {
			carrier = merges[i+j]
		}
		ways = append(ways, st.way(e.At, carrier.At, shown[carrier.Merge.Commit], r))
	}
	fmt.Fprintf(w, "Of %d commits with no fault of their own, %d were seen to ship.\n\n", authored, len(ways))
	if len(ways) == 0 {
		return
	}
	slices.SortFunc(ways, func(a, b []time.Duration) int { return int(sum(a) - sum(b)) })
	// Means add up to the whole, which quantiles would not.
	groups := [][][]time.Duration{ways[rank(len(ways), 0.25)-1 : rank(len(ways), 0.75)], ways[rank(len(ways), 0.99)-1:]}
	rows := [][]string{{"Seconds, as the mean", "The middle half of the commits", "The slowest 1%"}}
	for leg, name := range append(slices.Clone(legs), "**From merge to healthy**") {
		row := []string{name}
		for _, group := range groups {
			var total time.Duration
			for _, way := range group {
				if leg < len(legs) {
					way = way[leg : leg+1]
				}
				total += sum(way)
			}
			row = append(row, seconds(total/time.Duration(len(group))))
		}
		rows = append(rows, row)
	}
	writeTable(w, rows)
}
