package store

import (
	"maps"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// retention decides which builds a store keeps. Times are on any one monotonic clock.
//
// Removing a build cannot be undone, so it needs fresh evidence. For the whole grace period the store must have been in
// unbroken contact with one leader, the build must have been absent from the catalogue, and nobody may have uploaded
// it. The catalogue must also be the newest that this store has seen. So a store that is cut off removes nothing,
// however long that lasts.
type retention struct {
	grace     time.Duration
	term      uint64 // of the leader that sent catalogue
	catalogue *api.Catalogue
	newest    uint64 // the highest catalogue version seen, in any term
	// The store has been in unbroken contact with this leader from contactSince until lastContact.
	contactSince, lastContact time.Duration
	builds                    map[string]*need
}

// A need says why a build is kept.
type need struct {
	listed  bool          // it is in the catalogue
	uploads int           // the uploads in progress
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

// onMessage handles one message from a leader, in which c is nil if the catalogue has not changed. It reports whether c
// was adopted.
func (r *retention) onMessage(term uint64, c *api.Catalogue, now time.Duration) bool {
	if term < r.term || term > r.term && c == nil {
		return false
	}
	if term > r.term || now-r.lastContact > fleet.LinkTimeout {
		r.contactSince = now
	}
	r.lastContact = now
	if c == nil || term == r.term && c.Version < r.catalogue.GetVersion() {
		return false
	}
	r.term, r.catalogue = term, c
	r.newest = max(r.newest, c.Version)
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
		if !n.listed && n.uploads == 0 && r.lastContact-max(r.contactSince, n.last) >= r.grace {
			expired = append(expired, build)
			delete(r.builds, build)
		}
	}
	slices.Sort(expired)
	return expired
}

// kept names every build that has not expired.
func (r *retention) kept() []string { return slices.Sorted(maps.Keys(r.builds)) }
