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
// it. So a store that is cut off removes nothing, however long that lasts.
//
// Absence is evidence only if the controllers once knew the build. A catalogue that is of another history than the last, or
// is behind it, comes from controllers that have lost their log or part of it. The builds that it lacks are forgotten, and
// not unwanted. The store offers them to the leader, and keeps them until they are listed again, or for keepForgottenFor.
// If their service is forgotten too, the leader has the other stores fetch them, and keep them in the same way.
type retention struct {
	grace     time.Duration
	term      uint64 // of the leader that sent catalogue
	catalogue *api.Catalogue
	seen      seen // its Forgotten and Services are as an earlier process left them
	broken    bool // the controllers have lost their log since that process ended
	// The store has been in unbroken contact with this leader from contactSince until lastContact.
	contactSince, lastContact time.Duration
	builds                    map[string]*need
	// givenUp has the forgotten builds that have expired here. Another store's copy does not bring them back.
	givenUp map[string]bool
}

// keepForgottenFor bounds the keeping of a build that the controllers do not take back, as when its service is gone. It starts
// again with each process.
const keepForgottenFor = 30 * 24 * time.Hour

// seen is the part of a retention that outlives the process. An old or missing copy of it can only make a store keep more,
// unless the controllers have gone back to a moment after it was saved without noticing.
type seen struct {
	History   string   `json:"history"`
	Version   uint64   `json:"version"`
	Forgotten []string `json:"forgotten"`
	// Services has, by build, the services that last listed it.
	Services map[string][]string `json:"services"`
	// Hosts has the encoded selector of each service that a catalogue has listed.
	Hosts map[string][]byte `json:"hosts"`
}

// A need says why a build is kept.
type need struct {
	services  []string      // those that last listed it
	dropped   bool          // it was in a catalogue, and a later one of the same history has left it out
	forgotten bool          // the controllers may never have known it
	listed    bool          // it is in the catalogue
	uploads   int           // the uploads in progress
	last      time.Duration // when it was last listed, uploaded or found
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
func (r *retention) found(build string, now time.Duration) {
	if r.builds[build] == nil {
		n := r.need(build, now)
		n.services, n.forgotten = r.seen.Services[build], r.broken || slices.Contains(r.seen.Forgotten, build)
	}
}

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
	broken := c.History != r.seen.History || c.Version < r.seen.Version
	r.term, r.catalogue, r.broken = term, c, r.broken || broken
	r.seen.History, r.seen.Version = c.History, c.Version
	r.seen.noteHosts(c)
	for _, n := range r.builds {
		if n.listed {
			n.listed, n.dropped, n.last = false, !broken, now
		}
		n.forgotten = n.forgotten || broken && !n.dropped
	}
	for _, entry := range c.Builds {
		n := r.need(entry.GetStage().GetBuild(), now)
		if !n.listed {
			n.services = nil
		}
		n.listed, n.forgotten, n.services = true, false, append(n.services, entry.Service)
	}
	for _, entry := range r.toFetch().Builds[len(c.Builds):] {
		n := r.builds[entry.GetStage().GetBuild()]
		if n == nil {
			n = r.need(entry.GetStage().GetBuild(), now)
			n.forgotten = true
		}
		if n.forgotten && !slices.Contains(n.services, entry.Service) {
			n.services = append(n.services, entry.Service)
		}
	}
	return true
}

// toFetch returns the catalogue, with its forgotten builds after the others. It leaves out those that this store has seen given up.
func (r *retention) toFetch() *api.Catalogue {
	all := fleet.ShallowCopy(r.catalogue)
	all.Builds = slices.Clip(all.Builds)
	for _, entry := range all.Forgotten {
		build := entry.GetStage().GetBuild()
		if n := r.builds[build]; n.isForgotten() || n == nil && !r.givenUp[build] {
			all.Builds = append(all.Builds, entry)
		}
	}
	return all
}

func (n *need) isForgotten() bool { return n != nil && n.forgotten }

// doubtCatalogue begins every grace period anew, since the decisions that have left builds out may yet be lost.
func (r *retention) doubtCatalogue(now time.Duration) { r.contactSince = now }

// expire forgets the builds that nothing needs any more, and returns them.
func (r *retention) expire() []string {
	if r.catalogue == nil {
		return nil
	}
	var expired []string
	for build, n := range r.builds {
		if n.forgotten && r.lastContact-n.last < keepForgottenFor {
			continue
		}
		if !n.listed && n.uploads == 0 && r.lastContact-max(r.contactSince, n.last) >= r.grace {
			expired = append(expired, build)
			delete(r.builds, build)
			r.noteGivenUp(build, n)
		}
	}
	slices.Sort(expired)
	return expired
}

func (r *retention) noteGivenUp(build string, n *need) {
	if r.givenUp == nil {
		r.givenUp = map[string]bool{}
	}
	if n.forgotten {
		r.givenUp[build] = true
	}
}

// kept names every build that has not expired.
func (r *retention) kept() []string { return slices.Sorted(maps.Keys(r.builds)) }

// toSave returns what the next process must know. Every build in the bucket must have been found first.
func (r *retention) toSave() seen {
	s := seen{History: r.seen.History, Version: r.seen.Version, Services: map[string][]string{}, Hosts: maps.Clone(r.seen.Hosts)}
	for build, n := range r.builds {
		if n.forgotten {
			s.Forgotten = append(s.Forgotten, build)
		}
		if len(n.services) > 0 {
			s.Services[build] = n.services
		}
	}
	slices.Sort(s.Forgotten)
	return s
}
