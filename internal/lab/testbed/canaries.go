package testbed

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	verdictPoll = 250 * time.Millisecond
	// watchedCommits is how far back from the newest commit the lab looks for changes, and watchedRuns how far back
	// from the last canary run to end.
	watchedCommits, watchedRuns = 100, 50
	pollsPerLookBack            = 8
)

// watchCommits records every change to the recent commits. Recording the calls themselves would fill the history with copies.
// On a busy branch a commit may be held when it is no longer recent, so now and then the lab looks back to the oldest that has not shipped.
func (s *Service) watchCommits() {
	c := client.New(s.bed.Admin)
	defer c.Close()
	last, newest := map[string]*api.Commit{}, uint64(0)
	read := func(after, limit uint64) (listed int) {
		ctx, cancel := context.WithTimeout(s.bed.life, describeTimeout)
		defer cancel()
		invoked := clock.Boot()
		page, _ := c.ListCommits(ctx, &api.ListCommitsRequest{Service: s.Name, AfterSeq: after, Limit: uint32(limit)})
		for _, commit := range page.GetCommits() {
			if !proto.Equal(commit, last[commit.Id]) {
				s.bed.Recorder.Record(history.Event{Commit: &history.Commit{Invoked: invoked, Service: s.Name, Shown: toJSON(commit)}})
			}
			last[commit.Id], newest = commit, max(newest, commit.Seq)
		}
		return len(page.GetCommits())
	}
	for poll := 1; wait.Sleep(s.bed.life, verdictPoll); poll++ {
		recent := max(newest, watchedCommits) - watchedCommits
		if read(recent, 2*watchedCommits); poll%pollsPerLookBack > 0 {
			continue
		}
		after := recent
		for _, commit := range last {
			if commit.ShippedIn == "" && commit.RevertedBy == "" && !commit.Dropped && !commit.Ignored {
				after = min(after, commit.Seq-1)
			}
		}
		for after < recent && read(after, min(recent-after, 2*watchedCommits)) > 0 {
			after += 2 * watchedCommits
		}
	}
}

// watchCanaryRuns records every change to the recent canary runs. Any service can have some, since a host is borrowed to probe an incident.
func (s *Service) watchCanaryRuns() {
	c := client.New(s.bed.Admin)
	defer c.Close()
	var last []*api.CanaryRun
	for wait.Sleep(s.bed.life, verdictPoll) {
		ctx, cancel := context.WithTimeout(s.bed.life, describeTimeout)
		invoked := clock.Boot()
		list, err := c.ListCanaryRuns(ctx, &api.ListCanaryRunsRequest{Service: s.Name, Limit: watchedRuns})
		if cancel(); err == nil {
			s.recordChangedRuns(history.Commit{Invoked: invoked}, last, list.Runs)
			last = list.Runs
		}
	}
}

// recordCanaryRuns records the runs in a status that were not in the last one, or have changed.
func (s *Service) recordCanaryRuns(invoked time.Duration, status *api.ServiceStatus) {
	s.mu.Lock()
	before := s.canaryRuns
	s.canaryRuns = status.Canaries.GetRunning()
	s.mu.Unlock()
	s.recordChangedRuns(history.Commit{Invoked: invoked, FromStatus: true}, before, status.Canaries.GetRunning())
}

func (s *Service) recordChangedRuns(sighting history.Commit, before, now []*api.CanaryRun) {
	for _, run := range now {
		if !slices.ContainsFunc(before, func(old *api.CanaryRun) bool { return old.Id == run.Id && proto.Equal(old, run) }) {
			sighting.Service, sighting.Shown = s.Name, toJSON(&api.Commit{Id: run.Commit, Canary: run})
			s.bed.Recorder.Record(history.Event{Commit: new(sighting)})
		}
	}
}
