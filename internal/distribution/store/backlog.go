package store

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

const (
	// maxTurns bounds the builds of the backlog that are fetched at once, apart from those that hosts need.
	maxTurns = 2
	// stallAfter is how long a build of which nothing arrives keeps others waiting.
	stallAfter = 10 * time.Second
	// newFor is how long a new build may be on its way from another store before this one counts as behind.
	newFor = 10 * time.Minute
)

// A backlog orders the builds that a store must get back after a restart, a new disk or a time without a leader. They come a few at
// a time, so that they do not crowd out new builds, and after their bases, without which each would be stored whole.
// It reads no clock and no disk.
type backlog struct {
	listed map[string]listedBuild   // the catalogue, by build
	missed map[string]*missedBuild  // by build, until it is stored
	due    map[string]time.Duration // by build: from when the store is behind if it lacks it
}

type listedBuild struct {
	*api.Stage
	needed bool // by hosts
	held   bool // by some store, which may be out of reach
	rank   int  // among its service's builds
}

type missedBuild struct {
	waiting, hasTurn bool
	progress         int64
	progressAt       time.Duration
	stalledAt        time.Duration // zero unless it has stalled since any build was last stored
}

func newBacklog() backlog {
	return backlog{missed: map[string]*missedBuild{}, due: map[string]time.Duration{}}
}

// add puts a build in the backlog. It waits until the next plan.
func (b *backlog) add(build string) {
	if b.due[build] = 0; b.missed[build] == nil {
		b.missed[build] = &missedBuild{waiting: true}
	}
}

// remove takes out a build that a publisher is sending, and so is waiting for.
func (b *backlog) remove(build string) { delete(b.missed, build) }

// list takes a new catalogue. What is new in a session's first catalogue was missed, and so was a forgotten build.
func (b *backlog) list(catalogue *api.Catalogue, first bool, now time.Duration) {
	before, ranks := b.listed, map[string]int{}
	b.listed = map[string]listedBuild{}
	forgotten := map[*api.CatalogueEntry]bool{}
	for _, entry := range catalogue.Forgotten {
		forgotten[entry] = true
	}
	for _, entry := range catalogue.Builds {
		build := entry.GetStage().GetBuild()
		if b.listed[build].Stage != nil {
			continue
		}
		b.listed[build] = listedBuild{entry.Stage, entry.Base || entry.GetStage().GetForGroup(), entry.Held || entry.GetStage().GetStored(), ranks[entry.Service]}
		ranks[entry.Service]++
		if _, known := b.due[build]; (first || forgotten[entry]) && before[build].Stage == nil {
			b.add(build)
		} else if !known && entry.GetStage().GetStored() {
			b.due[build] = now + newFor
		}
	}
	maps.DeleteFunc(b.due, func(build string, _ time.Duration) bool { return b.listed[build].Stage == nil })
}

// waits reports whether a build must not be fetched yet.
func (b *backlog) waits(build string) bool { return b.missed[build] != nil && b.missed[build].waiting }

// isOld reports whether a build is in the backlog, and no host needs it.
func (b *backlog) isOld(build string) bool { return b.missed[build] != nil && !b.listed[build].needed }

// behind counts the builds that another store has, and that this one should have by now. One that it has yet to check is not lacking.
func (b *backlog) behind(have *api.Inventory, now time.Duration) (n uint32) {
	for build, due := range b.due {
		if now >= due && b.listed[build].held && !among(have.Builds, build) && !among(have.Unchecked, build) {
			n++
		}
	}
	return n
}

// plan decides which builds wait. progress returns a number that changes while a build is arriving.
func (b *backlog) plan(have *api.Inventory, progress func(build string) int64, now time.Duration) {
	b.noteStored(have)
	var line []string
	turns, moving := 0, false
	for build, m := range b.missed {
		// One that no store has takes no turn, and is still asked for: hosts may have it.
		if !b.listed[build].GetStored() && !among(have.Unchecked, build) {
			if *m = (missedBuild{progressAt: now}); b.listed[build].Stage == nil {
				b.remove(build)
			}
			continue
		}
		m.noteProgress(progress(build), now)
		m.hasTurn = m.hasTurn && b.isOld(build)
		m.waiting = !m.hasTurn && b.isOld(build)
		moving = moving || !m.waiting && m.stalledAt == 0
		if line = append(line, build); m.hasTurn {
			turns++
		}
	}
	slices.Sort(line)
	awaitsBase := func(build string) bool {
		base := b.listed[build].GetBase()
		return among(line, base) && b.missed[base].stalledAt == 0
	}
	waiting := slices.DeleteFunc(slices.Clone(line), func(build string) bool { return !b.waits(build) })
	slices.SortStableFunc(waiting, func(x, y string) int {
		return cmp.Or(cmp.Compare(b.missed[x].stalledAt, b.missed[y].stalledAt), b.listed[x].rank-b.listed[y].rank)
	})
	next := slices.DeleteFunc(slices.Clone(waiting), awaitsBase)
	if len(waiting) > 0 && !moving {
		first := waiting[0]
		for range line { // Builds may be each other's bases, and then one of them has to begin.
			if awaitsBase(first) {
				first = b.listed[first].GetBase()
			}
		}
		if !slices.Contains(next, first) {
			next = slices.Insert(next, 0, first)
		}
	}
	for _, build := range next[:min(len(next), maxTurns-turns)] {
		b.missed[build].waiting, b.missed[build].hasTurn = false, true
	}
}

// noteStored ends the turns of stored builds. Whatever stopped others may be over then, so they get their places back.
func (b *backlog) noteStored(have *api.Inventory) {
	before := len(b.missed)
	for _, build := range have.Builds {
		b.due[build] = 0
		b.remove(build)
	}
	if len(b.missed) < before {
		for _, m := range b.missed {
			m.stalledAt = 0
		}
	}
}

func (m *missedBuild) noteProgress(progress int64, now time.Duration) {
	switch {
	case m.waiting:
		m.progress, m.progressAt = progress, now
	case progress != m.progress:
		m.progress, m.progressAt, m.stalledAt = progress, now, 0
	case now >= m.progressAt+stallAfter:
		m.hasTurn, m.progressAt, m.stalledAt = false, now, now
	}
}

func among(sorted []string, build string) bool {
	_, found := slices.BinarySearch(sorted, build)
	return found
}
