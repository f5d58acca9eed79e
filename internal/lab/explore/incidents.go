package explore

import (
	"cmp"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file is `fleetwave-lab incidents`. It plays a busy service on which none of Fleetwave's nodes fails, but what its programs
// and builds depend on does, and counts who gets blamed.

// The load is the peak of a company with 5,000 commits a day, without a break.
const (
	meanMergeGap = 5800 * ms
	badShare     = 0.015
	// heldWithin is how soon a bad commit should have been held. One that has not been by then was missed.
	heldWithin = 5 * time.Minute
	bake       = 40 * time.Second

	canaryGroups, countedHosts, builders = 16, 4, 10
	revertsPerHour                       = 30
)

// The incidents are everywhere at once. Their lengths are log-uniform, and some go down and up for seconds at a time.
const (
	shortestIncident          = 5 * time.Second
	incidentsPerHour          = 2
	flappingShare             = 0.3
	shortestFlap, longestFlap = time.Second, 10 * time.Second
)

const (
	// shiftLength is how long incidents and bad commits are drawn for in one seed.
	shiftLength = 2 * time.Hour
	// recoverWithin is how long after that the commits go on coming, if Fleetwave has yet to recover.
	recoverWithin = 30 * time.Minute
)

var busyPace = pace{
	compile: 30 * time.Second, leastFetch: 13 * time.Second, mostFetch: 14 * time.Second,
	launch: []time.Duration{2 * time.Second}, push: []time.Duration{300 * ms},
}

// An incident is an outage, with the spells in which it is down. Those count from the start of the shift.
type incident struct {
	of     string
	spells []spell
}

func (i incident) end() time.Duration { return i.spells[len(i.spells)-1].to }

// A Shift is what one seed plays.
type Shift struct {
	seed   uint64
	length time.Duration
	// longest is the length of the longest incident, and also the time that an author takes to fix a bad commit.
	longest   time.Duration
	incidents []incident // in order of their start
}

// Incidents says how many the shift has.
func (s Shift) Incidents() int { return len(s.incidents) }

func (s Shift) hasIncidentBetween(from, to time.Duration) bool {
	return slices.ContainsFunc(s.incidents, func(i incident) bool { return i.spells[0].from <= to && i.end() >= from })
}

// DrawShift draws one seed's incidents. Those of the same kind do not overlap.
func DrawShift(seed uint64, longest time.Duration) Shift {
	s := Shift{seed: seed, length: shiftLength, longest: longest}
	random := rand.New(rand.NewPCG(seed, 1))
	kinds := []string{scenario.OfStart, scenario.OfHealth, scenario.OfBuilds}
	gap := func() time.Duration {
		return time.Duration(random.ExpFloat64() * float64(len(kinds)) / incidentsPerHour * float64(time.Hour))
	}
	flap := func() time.Duration {
		return shortestFlap + time.Duration(random.Int64N(int64(longestFlap-shortestFlap)))
	}
	for _, of := range kinds {
		for at := gap(); at < shiftLength; at += gap() {
			length := float64(shortestIncident) * math.Pow(float64(longest/shortestIncident), random.Float64())
			drawn, end, flaps := incident{of: of}, at+time.Duration(length), random.Float64() < flappingShare
			for at < end {
				down := spell{from: at, to: end}
				if flaps {
					down.to = min(end, at+flap())
				}
				drawn.spells, at = append(drawn.spells, down), down.to+flap()
			}
			s.incidents = append(s.incidents, drawn)
		}
	}
	slices.SortFunc(s.incidents, func(a, b incident) int { return cmp.Compare(a.spells[0].from, b.spells[0].from) })
	return s
}

// An IncidentReport is the result of one seed of incidents.
type IncidentReport struct {
	Report
	Incidents int
	// Of the commits that were merged, some were bad, and some of those were not held in time. Stranded counts the sound ones
	// that never shipped, although commits kept coming.
	Commits, Bad, Missed, Stranded int
	// NeverFound has the bad commits that were never held, although nothing was down until their authors fixed them.
	NeverFound []string
	// ToHold and ToRevert have the time from the merge of each bad commit that was held or reverted, and ToHealthy that of each sound commit that
	// shipped. ToSuccess has the time from each incident's end to the next success, and leaves out one that none followed.
	ToHold, ToRevert, ToHealthy, ToSuccess []time.Duration
}

// RunIncidents plays a shift. Unlike Run, it goes on after a violation.
func RunIncidents(s Shift, trace io.Writer) IncidentReport {
	w := newRun(s.seed, busyPace, trace)
	w.has, w.endures = Mix{Canaries: true, Reverts: true}, true
	w.spec.Source.OnCulprit, w.spec.Source.MaxRevertsPerHour = api.Source_ON_CULPRIT_REVERT, revertsPerHour
	w.spec.Policy = &api.Policy{WavesPercent: []float64{50, 100}, BakeMs: bake.Milliseconds(), Canary: canaryRule(2)}
	w.populate(fleetSize{controllers: 1, relays: 1, hosts: countedHosts, canaries: 2 * canaryGroups, builders: builders})
	w.people.mergeFix()
	w.converge()

	began, lastEnd := w.now(), s.length
	for _, incident := range s.incidents {
		lastEnd = max(lastEnd, incident.end())
		for _, down := range incident.spells {
			w.after(down.from, func() { w.playOutage(incident.of, down.to-down.from) })
		}
	}
	w.keepMerging(rand.New(rand.NewPCG(s.seed, 2)), began+s.length, s.longest)
	w.pass(lastEnd)
	recovered := w.runUntil(recoverWithin, func() bool {
		succeeded := w.checker.successes
		return len(succeeded) > 0 && succeeded[len(succeeded)-1].at > began+lastEnd
	})
	if recovered { // The end of the shift must not cut a trial short.
		w.runUntil(recoverWithin, func() bool {
			waits := func(c *api.Commit) bool {
				return c.Shipped == nil && c.RevertedBy == "" && w.source.commits[c.Id].mergedAt < began+s.length
			}
			return !slices.ContainsFunc(w.shownCommits(), waits) && len(w.neverFound(s, began)) == 0
		})
	}
	return w.measureIncidents(s, began)
}

func (w *run) playOutage(of string, length time.Duration) {
	w.note("outage of %s for %v", of, length)
	end := w.BeginOutage(world.Outage{Of: of})
	w.activeFaults++
	w.after(length, func() {
		end()
		w.activeFaults, w.calmSince = w.activeFaults-1, w.now()
	})
}

// keepMerging merges commits for ever, of which some are bad until a certain time. They depend only on the random source, and not on
// what Fleetwave does.
func (w *run) keepMerging(random *rand.Rand, badUntil, fixedAfter time.Duration) {
	c := &commit{}
	if random.Float64() < badShare && w.now() < badUntil {
		kinds := []string{scenario.BuildFails, scenario.CrashOnStart, scenario.UnhealthyAfter}
		c.defect = &defect{kind: kinds[random.IntN(len(kinds))], after: time.Duration(float64(bake) * (0.1 + 0.8*random.Float64()))}
	}
	for _, culprit := range w.source.tree().unfixed {
		if w.now() >= culprit.mergedAt+fixedAfter {
			c.fixes = append(c.fixes, culprit)
		}
	}
	w.push("an author", c)
	w.after(time.Duration(random.ExpFloat64()*float64(meanMergeGap)), func() { w.keepMerging(random, badUntil, fixedAfter) })
}

func (w *run) measureIncidents(s Shift, began time.Duration) IncidentReport {
	out := IncidentReport{Report: w.report(s.seed), Incidents: len(s.incidents), NeverFound: w.neverFound(s, began)}
	for _, incident := range s.incidents {
		end := began + incident.end()
		if i := slices.IndexFunc(w.checker.successes, func(s success) bool { return s.at > end }); i >= 0 {
			out.ToSuccess = append(out.ToSuccess, w.checker.successes[i].at-end)
		}
	}
	revertedAt, shippedAt := map[*commit]time.Duration{}, map[*commit]time.Duration{}
	for _, s := range slices.Backward(w.checker.successes) {
		for _, c := range s.build.changes {
			shippedAt[c] = s.at
		}
	}
	for c := w.source.head; c.mergedAt >= began; c = c.parent {
		if c.byFleetwave {
			revertedAt[c.reverts[0]] = c.mergedAt
			continue
		}
		if c.mergedAt >= began+s.length {
			continue
		}
		out.Commits++
		if at, shipped := shippedAt[c]; shipped && c.defect == nil {
			out.ToHealthy = append(out.ToHealthy, at-c.mergedAt)
		} else if c.defect == nil {
			out.Stranded++
		}
		if c.defect == nil {
			continue
		}
		out.Bad++
		if at, reverted := revertedAt[c]; reverted {
			out.ToRevert = append(out.ToRevert, at-c.mergedAt)
		}
		if c.heldAt != 0 {
			out.ToHold = append(out.ToHold, c.heldAt-c.mergedAt)
		}
		if c.heldAt == 0 || c.heldAt-c.mergedAt >= heldWithin {
			out.Missed++
		}
	}
	return out
}

// neverFound returns the bad commits that have not been held, although nothing was down until their authors fixed them.
func (w *run) neverFound(s Shift, began time.Duration) (ids []string) {
	for c := w.source.head; c.mergedAt >= began; c = c.parent {
		if c.defect != nil && c.heldAt == 0 && !s.hasIncidentBetween(c.mergedAt-began, c.mergedAt-began+s.longest) {
			ids = append(ids, c.id)
		}
	}
	return ids
}
