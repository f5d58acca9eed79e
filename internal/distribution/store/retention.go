package store

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// unlistedGrace is how long one leader must go on leaving a build out of its catalogue before the store drops it. It is
// far longer than a deposed leader can go on talking, or than a catalogue can lag behind a registration.
const unlistedGrace = fleet.UnlistedGrace

// retention decides which builds a store keeps. Times are on any one monotonic clock.
//
// Dropping is the only thing a store does that cannot be undone, so it needs evidence that is fresh: a leader, heard
// without a break for the whole grace, with the newest catalogue that this store has seen, and no upload in that time.
// A store that is cut off drops nothing, however long that lasts.
type retention struct {
	grace     time.Duration
	term      uint64
	catalogue *api.Catalogue
	newest    uint64 // the highest catalogue version seen, in any term
	// The catalogue has been known to be in force from since until heard.
	since, heard time.Duration
	builds       map[string]*need
}

// A need says why a build is kept.
type need struct {
	listed  bool
	uploads int
	last    time.Duration // when it was last listed, uploaded or found
}

func (r *retention) need(build string, now time.Duration) *need {
	if r.builds == nil {
		r.builds = map[string]*need{}
	}
	if r.builds[build] == nil {
		r.builds[build] = &need{}
	}
	r.builds[build].last = now
	return r.builds[build]
}

// found notes a build that was in the bucket when the store started.
func (r *retention) found(build string, now time.Duration) { r.need(build, now) }

func (r *retention) uploadBegan(build string, now time.Duration) { r.need(build, now).uploads++ }

func (r *retention) uploadEnded(build string, now time.Duration) { r.need(build, now).uploads-- }

// hear takes one message from a leader: c is nil if its catalogue has not changed. It reports whether c was adopted.
func (r *retention) hear(term uint64, c *api.Catalogue, now time.Duration) bool {
	if term < r.term || term > r.term && c == nil {
		return false
	}
	if term > r.term || now-r.heard > fleet.LinkTimeout {
		r.since = now
	}
	r.heard = now
	if c == nil || term == r.term && c.Version < r.catalogue.GetVersion() {
		return false
	}
	r.term, r.catalogue, r.newest = term, c, max(r.newest, c.Version)
	for _, n := range r.builds {
		if n.listed {
			n.listed, n.last = false, now
		}
	}
	for _, entry := range c.Builds {
		r.need(entry.GetStage().GetBuild(), now).listed = true
	}
	return true
}

// expire forgets the builds that nothing needs any more, and returns them.
func (r *retention) expire() []string {
	if r.catalogue == nil || r.catalogue.Version < r.newest {
		return nil
	}
	var expired []string
	for build, n := range r.builds {
		if !n.listed && n.uploads == 0 && r.heard-max(r.since, n.last) >= r.grace {
			expired = append(expired, build)
			delete(r.builds, build)
		}
	}
	slices.Sort(expired)
	return expired
}

// kept names every build that has not expired.
func (r *retention) kept() []string { return slices.Sorted(maps.Keys(r.builds)) }
