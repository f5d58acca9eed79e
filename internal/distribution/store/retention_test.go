package store

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A retentionRun feeds messages to a retention that starts with the builds "a" and "b" on disk.
type retentionRun struct {
	retention
	now     time.Duration
	dropped []string
}

func catalogue(version uint64, builds ...string) *api.Catalogue {
	c := &api.Catalogue{Version: version}
	for _, build := range builds {
		c.Builds = append(c.Builds, &api.CatalogueEntry{Service: "search", Stage: &api.Stage{Build: build}})
	}
	return c
}

// leads has a leader send a catalogue, which may be nil, and then send heartbeats for d.
func (s *retentionRun) leads(term uint64, c *api.Catalogue, d time.Duration) {
	for end := s.now + d; s.now <= end; s.now, c = s.now+fleet.HeartbeatEvery, nil {
		s.onMessage(term, c, s.now)
		s.dropped = append(s.dropped, s.expire()...)
	}
}

func TestRetention(t *testing.T) {
	const short, long = fleet.UnlistedGrace * 2 / 3, fleet.UnlistedGrace * 2
	for name, test := range map[string]struct {
		play    func(*retentionRun)
		dropped []string
	}{
		"what is not listed goes": {func(s *retentionRun) { s.leads(1, catalogue(5, "a"), long) }, []string{"b"}},
		"but not at once":         {func(s *retentionRun) { s.leads(1, catalogue(5, "a"), short) }, nil},
		"the grace runs from when it was last listed": {func(s *retentionRun) {
			s.leads(1, catalogue(5, "a", "b"), long)
			s.leads(1, catalogue(6, "a"), short)
		}, nil},
		"no catalogue is not an empty one": {func(s *retentionRun) { s.leads(1, nil, long) }, nil},
		"a deposed leader is not believed": {func(s *retentionRun) {
			s.leads(2, catalogue(9, "a", "b"), short)
			s.leads(1, catalogue(5), long)
		}, nil},
		"nor an older version in the same term": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(1, catalogue(5), long)
		}, nil},
		"nor an older version in a later term": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(2, catalogue(5), long)
		}, nil},
		"until that leader has caught up": {func(s *retentionRun) {
			s.leads(1, catalogue(9, "a", "b"), short)
			s.leads(2, catalogue(5), short)
			s.leads(2, catalogue(10, "b"), long)
		}, []string{"a"}},
		"time spent frozen or cut off does not count": {func(s *retentionRun) {
			s.leads(1, catalogue(5), short)
			s.now += time.Hour
			s.leads(1, nil, short)
		}, nil},
		"an upload in progress stays": {func(s *retentionRun) {
			s.uploadBegan("a", s.now)
			s.leads(1, catalogue(5), long)
		}, []string{"b"}},
		"and so does a recent one": {func(s *retentionRun) {
			s.uploadBegan("a", s.now)
			s.leads(1, catalogue(5, "b"), long)
			s.uploadEnded("a", s.now)
			s.leads(1, nil, short)
		}, nil},
		"but not for ever": {func(s *retentionRun) {
			s.uploadBegan("a", s.now)
			s.uploadEnded("a", s.now)
			s.leads(1, catalogue(5, "b"), long)
		}, []string{"a"}},
	} {
		s := &retentionRun{retention: retention{grace: fleet.UnlistedGrace}}
		s.found("a", 0)
		s.found("b", 0)
		if test.play(s); !slices.Equal(s.dropped, test.dropped) {
			t.Errorf("%s: dropped %v, want %v", name, s.dropped, test.dropped)
		}
	}
}
