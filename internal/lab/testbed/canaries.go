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
	// watchedCommits is how far back from the newest commit the lab looks for changes.
	watchedCommits = 100
)

// watchCommits records every change to the recent commits, since a commit shows only its latest canary run. Recording the
// calls themselves would fill the history with copies.
func (s *Service) watchCommits() {
	c := client.New(s.bed.Admin)
	defer c.Close()
	last, newest := map[string]*api.Commit{}, uint64(0)
	for wait.Sleep(s.bed.life, verdictPoll) {
		ctx, cancel := context.WithTimeout(s.bed.life, describeTimeout)
		invoked, after := clock.Boot(), max(newest, watchedCommits)-watchedCommits
		page, _ := c.ListCommits(ctx, &api.ListCommitsRequest{Service: s.Name, AfterSeq: after, Limit: 2 * watchedCommits})
		cancel()
		for _, commit := range page.GetCommits() {
			if !proto.Equal(commit, last[commit.Id]) {
				s.bed.Recorder.Record(history.Event{Commit: &history.Commit{Invoked: invoked, Service: s.Name, Shown: toJSON(commit)}})
			}
			last[commit.Id], newest = commit, max(newest, commit.Seq)
		}
	}
}

// recordCanaryRuns records the runs in a status that were not in the last one, or have changed.
func (s *Service) recordCanaryRuns(invoked time.Duration, status *api.ServiceStatus) {
	s.mu.Lock()
	before := s.canaryRuns
	s.canaryRuns = status.Canaries.GetRunning()
	s.mu.Unlock()
	for _, run := range status.Canaries.GetRunning() {
		if !slices.ContainsFunc(before, func(old *api.CanaryRun) bool { return proto.Equal(old, run) }) {
			shown := toJSON(&api.Commit{Id: run.Commit, Canary: run})
			s.bed.Recorder.Record(history.Event{Commit: &history.Commit{Invoked: invoked, Service: s.Name, Shown: shown, FromStatus: true}})
		}
	}
}
