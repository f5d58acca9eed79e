package testbed

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

const (
	// A live status stream sends a message every second, so one that is silent for longer is dead.
	streamSilence = 1500 * time.Millisecond
	rewatchDelay  = 50 * time.Millisecond
	endingWait    = 30 * time.Second
	readerTimeout = 5 * time.Second
	// refreshLimit is how many rollouts are listed, to find any that began and ended between two statuses.
	refreshLimit = 8
	// busiestShare is the fraction of the readers that watch the busiest service.
	busiestShare = 0.8
)

// A Rollout is a rollout that the lab has observed. The embedded message is nil until the first answer about it arrives.
type Rollout struct {
	*api.Rollout
	// Seen is when the lab first observed it, and EndSeen when it first observed its ending.
	Seen, EndSeen time.Duration
}

// Outcome is scenario.Succeeded or scenario.RolledBack, or empty while there is no ending.
func Outcome(r *api.Rollout) string {
	switch r.GetEnding().GetOutcome() {
	case api.Outcome_OUTCOME_SUCCEEDED:
		return scenario.Succeeded
	case api.Outcome_OUTCOME_ROLLED_BACK:
		return scenario.RolledBack
	}
	return ""
}

// A Holding is the number of hosts that held a verified build according to the status, and when the lab received that.
type Holding struct {
	At    time.Duration
	Hosts int
}

// Rollout returns what is known of one rollout.
func (s *Service) Rollout(id string) Rollout {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *cmp.Or(s.rollouts[id], &Rollout{})
}

// Rollouts lists the rollouts first observed since a time, in the order in which they were accepted.
func (s *Service) Rollouts(since time.Duration) (found []Rollout) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.rollouts {
		if r.Seen >= since && r.Rollout != nil {
			found = append(found, *r)
		}
	}
	slices.SortFunc(found, func(a, b Rollout) int { return cmp.Compare(a.Accepted.GetFleetMs(), b.Accepted.GetFleetMs()) })
	return found
}

// Holdings lists the counts received for a build since a time. They come from controllers that lag by different amounts, so
// a later count can be lower.
func (s *Service) Holdings(build string, since time.Duration) []Holding {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := s.holdings[build]
	first, _ := slices.BinarySearchFunc(all, since, func(h Holding, t time.Duration) int { return cmp.Compare(h.At, t) })
	return all[first:]
}

// Follow has the lab wait for a rollout's ending, in the background. It reports whether the rollout is new to the lab.
func (s *Service) Follow(id string) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rollouts[id] != nil {
		return false
	}
	s.rollouts[id] = &Rollout{Seen: clock.Boot()}
	ctx := s.following
	if s.bed.WholeChecks && !s.bed.driving() {
		s.bed.workers.Go(func() { s.recordCopiesWhenReady(ctx, id) })
	}
	s.bed.workers.Go(func() {
		for request := (&api.GetRolloutRequest{Rollout: id}); ctx.Err() == nil; {
			r, err := s.bed.API.GetRollout(ctx, request)
			if err != nil {
				wait.Sleep(ctx, apiPoll)
			} else if s.Observe(r); r.Ending != nil {
				return
			}
			request = &api.GetRolloutRequest{Rollout: id, WaitMs: endingWait.Milliseconds()}
		}
	})
	return true
}

// Observe records a rollout that appeared in any answer. It reports whether the rollout is new to the lab.
func (s *Service) Observe(r *api.Rollout) (isNew bool) {
	isNew = s.Follow(r.Id)
	s.mu.Lock()
	defer s.mu.Unlock()
	known := cmp.Or(s.rollouts[r.Id], &Rollout{}) // It may just have been forgotten.
	if known.GetEnding() == nil && r.Ending != nil {
		known.EndSeen = clock.Boot()
	}
	// Answers can arrive out of order, and a status omits the names of missing hosts. Keep the fullest version.
	if (known.GetEnding() == nil || r.Ending != nil) && (known.GetWithdrawal() == nil || r.Withdrawal != nil) &&
		len(r.Ending.GetMissing()) >= len(known.GetEnding().GetMissing()) {
		known.Rollout = r
	}
	return isNew
}

// Forget drops the rollouts that had not ended by a time, because a restore is about to undo them. No controller may be
// running.
func (s *Service) Forget(since time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopFollowing()
	s.following, s.stopFollowing = context.WithCancel(s.bed.life)
	maps.DeleteFunc(s.rollouts, func(_ string, r *Rollout) bool { return r.EndSeen == 0 || r.EndSeen >= since })
}

// RefreshRollouts lists the latest rollouts, and observes each.
func (s *Service) RefreshRollouts(ctx context.Context) error {
	answer, err := s.bed.API.ListRollouts(ctx, &api.ListRolloutsRequest{Service: s.Name, Limit: refreshLimit})
	for _, r := range answer.GetRollouts() {
		s.Observe(r)
	}
	return err
}

// nearServers lists the relays in the shipper's region, which readers ask first.
func (b *Bed) nearServers() []*Node {
	return slices.DeleteFunc(b.Nodes(scenario.Relay), func(n *Node) bool { return n.Region != b.Scenario.Fleet.Stores[0] })
}

// startWatchers streams the status from whichever controller leads, so that the lab learns of changes as early as any client
// could.
func (b *Bed) startWatchers() {
	for _, n := range b.Nodes(scenario.Controller) {
		b.workers.Go(n.watch)
	}
}

func (n *Node) watch() {
	b := n.bed
	w := &watcher{bed: b, name: "watcher-" + n.Name, withCounts: true, last: map[string]history.Reading{}}
	c := client.Pinned(b.Admin, n.localAPI)
	defer c.Close()
	for wait.Sleep(b.life, rewatchDelay) && !n.decommissioned.Load() {
		// A follower would fetch the stream from the leader, and add the lab's bytes to the fleet's.
		if leads(b.life, c) {
			w.stream(c, n)
		}
	}
}

// leads asks a controller whether it is the leader. The call is made many times a second, so it is not recorded.
func leads(ctx context.Context, c *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	answer, _ := c.Describe(ctx, &api.DescribeRequest{})
	return answer.GetIsLeader()
}

type watcher struct {
	bed        *Bed
	name       string
	withCounts bool
	last       map[string]history.Reading // by service
}

func (w *watcher) stream(c *client.Client, from *Node) {
	ctx, cancel := context.WithCancel(w.bed.life)
	defer cancel()
	silence := time.AfterFunc(streamSilence, cancel)
	defer silence.Stop()
	invoked := clock.Boot()
	stream, err := c.WatchStatus(ctx, &api.StatusRequest{})
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		silence.Reset(streamSilence)
		for _, status := range stream.Msg().Services {
			s, epoch := w.bed.Service(status.Service), w.last[status.Service].Epoch
			if s != nil {
				s.recordCanaryRuns(invoked, status)
			}
			if s != nil && w.record(invoked, from, stream.Msg().AgeMs, status, nil) {
				s.observe(status)
				if status.Epoch != epoch {
					w.bed.workers.Go(func() { s.readGoal(from) })
				}
			}
		}
	}
}

func (s *Service) observe(status *api.ServiceStatus) {
	s.mu.Lock()
	s.holdings[status.Build] = append(s.holdings[status.Build], Holding{clock.Boot(), int(status.Counts.GetHolding())})
	s.mu.Unlock()
	if status.Rollout != nil && s.Observe(status.Rollout) {
		s.bed.workers.Go(func() { s.RefreshRollouts(s.bed.life) })
	}
}

// record adds a reading to the history, and reports whether it differed from the last.
func (w *watcher) record(invoked time.Duration, from *Node, ageMs int64, status *api.ServiceStatus, err error) bool {
	r := history.Reading{
		Client: w.name, Server: from.Name, Service: status.Service, Epoch: status.Epoch, StableBuild: status.StableBuild,
		Rollout: status.Rollout.GetId(), Outcome: Outcome(status.Rollout), Withdrawn: status.Rollout.GetWithdrawal() != nil,
	}
	if err != nil {
		r.Error = err.Error()
	}
	if c := status.Counts; w.withCounts && c != nil {
		r.Build, r.Hosts, r.Holding, r.Serving, r.Healthy = status.Build, int(c.Hosts), int(c.Holding), int(c.Serving), int(c.Healthy)
	}
	if r == w.last[r.Service] {
		return false
	}
	w.last[r.Service] = r
	r.Invoked, r.AgeMs = invoked, ageMs
	w.bed.Recorder.Record(history.Event{Reading: &r})
	return true
}

// Read simulates users who poll the status until the context ends, and returns the latencies and the number of failures.
// Each user has a connection of their own to a nearby relay, and moves to the next server after a failure.
func (b *Bed) Read(ctx context.Context, clients scenario.Readers) (took []time.Duration, failures int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	near := b.nearServers()
	servers := slices.Concat(near, b.Nodes(scenario.Controller))
	period := scenario.Seconds(1 / max(clients.PerS, 1e-6)).Duration()
	for i := range clients.Count {
		service := b.busiestService()
		if float64(i) >= busiestShare*float64(clients.Count) {
			service = b.Scenario.Services[i%len(b.Scenario.Services)].Name
		}
		all.Go(func() {
			w := &watcher{bed: b, name: fmt.Sprintf("reader-%d", i), last: map[string]history.Reading{}}
			at := i % len(near)
			c := client.Pinned(b.Admin, servers[at].API())
			defer func() { c.Close() }()
			for next := time.Now().Add(rand.N(period)); wait.Sleep(ctx, time.Until(next)); {
				next = time.Now().Add(period)
				d, err := w.ask(ctx, c, servers[at], service)
				if ctx.Err() != nil {
					return
				}
				mu.Lock()
				took = append(took, d)
				if err != nil {
					failures++
					c.Close()
					at = (at + 1) % len(servers)
					c = client.Pinned(b.Admin, servers[at].API())
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return took, failures
}

func (w *watcher) ask(ctx context.Context, c *client.Client, from *Node, service string) (time.Duration, error) {
	limited, cancel := context.WithTimeout(ctx, readerTimeout)
	defer cancel()
	invoked := clock.Boot()
	answer, err := c.GetStatus(limited, &api.StatusRequest{Service: service})
	took := clock.Boot() - invoked
	if err != nil && ctx.Err() == nil {
		w.record(invoked, from, 0, &api.ServiceStatus{Service: service}, err)
	}
	for _, status := range answer.GetServices() {
		w.record(invoked, from, answer.AgeMs, status, nil)
	}
	return took, err
}

// busiestService is the one with the most builds.
func (b *Bed) busiestService() string {
	builds := map[string]int{}
	for _, step := range b.Scenario.Steps {
		_, service, _ := step.Head()
		builds[service]++
		if step.Commits != nil {
			builds[service] += step.Commits.Count
		}
	}
	return slices.MaxFunc(b.Scenario.Services, func(x, y scenario.Service) int { return builds[x.Name] - builds[y.Name] }).Name
}

// RollBack orders a rollback of a rollout, or of the one that a lookup finds if that is "", and returns what Order does.
func (s *Service) RollBack(ctx context.Context, rollout, reason string) (undone string, refused bool, err error) {
	order := &api.RollbackRequest{Service: s.Name, Rollout: rollout, Reason: reason}
	return Order(ctx, func(key string) (*api.Rollout, error) {
		order.Key = key
		if err := s.bed.API.Aim(ctx, order); err != nil {
			return nil, err
		}
		r, err := s.bed.API.Rollback(ctx, order)
		if err == nil {
			s.Observe(r)
		}
		return r, err
	})
}

// Thaw makes one attempt to end the service's present freeze, whatever that is for.
func (s *Service) Thaw(ctx context.Context, reason string) error {
	order := &api.ServiceOrder{ReplaceHotfix: true, ShipAgain: true, Service: s.Name, Reason: reason}
	err := s.bed.API.Aim(ctx, order)
	if err == nil {
		_, err = s.bed.API.Thaw(ctx, order)
	}
	return err
}
