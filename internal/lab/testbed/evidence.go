package testbed

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/machine"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/client"
)

// This file makes the calls and observations whose only purpose is to give the checker evidence.

const (
	// registers is how many services the writers write to. No host runs them.
	registers = 2
	// writerTimeout is longer than a refusal may take.
	writerTimeout = 8 * time.Second
	// keptWrites is how many of its recent writes a writer remembers, in order to repeat them.
	keptWrites = 4
	hostsPage  = 500
	readyPoll  = 100 * time.Millisecond
)

// LocalClient returns a recorded client that calls one controller from that controller's own machine, and so reaches it
// during any partition.
func (b *Bed) LocalClient(name string, n *Node) *client.Client {
	return b.LocalClientAs(name, b.Admin, n)
}

// Write simulates operators who write and read through every controller until the context ends. They repeat earlier writes
// at other controllers, whatever the first outcome was, and also read the real services.
func (b *Bed) Write(ctx context.Context, clients scenario.Readers) {
	var all sync.WaitGroup
	defer all.Wait()
	period := scenario.Seconds(1 / max(clients.PerS, 1e-6)).Duration()
	prefix := history.WriterPrefix
	if b.driving() {
		// The driver is not on a controller's machine, so its writers cannot demand a prompt refusal.
		prefix = "distant-" + prefix
	}
	for i := range clients.Count {
		all.Go(func() {
			name, rng := fmt.Sprint(prefix, i), b.Scenario.Rand("writer", i)
			clients := map[*Node]*client.Client{}
			var writes []*api.ApplyServiceRequest
			for n := 0; wait.Sleep(ctx, rand.N(2*period)); n++ {
				// An order that is cut short by the end of the run would look like one that was not refused promptly.
				ctx, cancel := context.WithTimeout(b.life, writerTimeout)
				controllers := b.Nodes(scenario.Controller)
				at := controllers[rng.IntN(len(controllers))]
				if clients[at] == nil {
					clients[at] = b.LocalClient(name, at)
					defer clients[at].Close()
				}
				c, register := clients[at], fmt.Sprint("register-", rng.IntN(registers))
				service := b.Scenario.Services[rng.IntN(len(b.Scenario.Services))].Name
				switch draw := rng.IntN(10); {
				case draw < 3 || len(writes) == 0:
					writes = append(writes[max(len(writes)-keptWrites, 0):],
						RegisterWrite(register, fmt.Sprint(name, "/", n)))
					c.ApplyService(ctx, writes[len(writes)-1])
				case draw < 4:
					c.ApplyService(ctx, writes[rng.IntN(len(writes))])
				case draw < 8:
					c.GetService(ctx, &api.GetServiceRequest{Service: register})
				case draw < 9:
					c.GetService(ctx, &api.GetServiceRequest{Service: service})
				default:
					c.ListRollouts(ctx, &api.ListRolloutsRequest{Service: service, Limit: 2})
				}
				cancel()
			}
		})
	}
}

// RegisterWrite is an order that applies a service which no host runs.
func RegisterWrite(register, mark string) *api.ApplyServiceRequest {
	return &api.ApplyServiceRequest{Key: client.NewKey(), Service: &api.Service{
		Name:  register,
		Run:   &api.Run{Command: []string{"true"}, Env: map[string]string{history.MarkEnv: mark}},
		Hosts: &api.Selector{Labels: map[string]*api.Values{"name": {AnyOf: []string{"nobody"}}}},
	}}
}

// readGoal reads the goal that a leader has just announced, so that the history shows which hosts its waves include.
func (s *Service) readGoal(leader *Node) {
	ctx, cancel := context.WithTimeout(s.bed.life, describeTimeout)
	defer cancel()
	leader.Local.GetService(ctx, &api.GetServiceRequest{Service: s.Name})
}

// recordCopiesWhenReady inspects the stores' disks as soon as a rollout's build is shown as ready.
func (s *Service) recordCopiesWhenReady(ctx context.Context, rollout string) {
	for ; s.Rollout(rollout).GetEnding() == nil && ctx.Err() == nil; wait.Sleep(ctx, readyPoll) {
		id := s.Rollout(rollout).GetRelease().GetBuild()
		if id == "" {
			continue
		}
		if build, _ := s.bed.API.GetBuild(ctx, &api.GetBuildRequest{Build: id}); build.GetReady() != nil {
			s.bed.Recorder.Record(history.Event{Copies: s.bed.copies(id)})
			return
		}
	}
}

// copies lists the stores that have an intact copy of a build. It looks in folders whose path contains the build's ID, for
// a link and then for the files, which a store finishes before it gives up the link.
func (b *Bed) copies(build string) *history.Copies {
	found := &history.Copies{Build: build}
	for _, n := range b.Nodes(scenario.Store) {
		n.Locked(func(*machine.Machine) error {
			return filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || !strings.Contains(path, build) {
					return nil
				}
				if entry.Name() == build && linkIsIntact(path) ||
					entry.Name() == program.PayloadFile && program.Check(filepath.Dir(path)) == nil {
					found.Whole = append(found.Whole, n.Name)
					return fs.SkipAll
				}
				return nil
			})
		})
	}
	return found
}

// killedWithin is how long after its drain a supervisor may take to kill a program, and a second to spare.
const killedWithin = 3 * time.Second

// RecordFinalState records how a service has ended up: its hosts' numbers, every rollout, each host's answer after verifying
// its whole payload, and the stores' copies of the goal. The stores get the time repair to restore lost copies.
func (s *Service) RecordFinalState(ctx context.Context, repair time.Duration) {
	b := s.bed
	for after, more := uint32(0), true; more; {
		page, _ := b.API.ListHosts(ctx, &api.ListHostsRequest{Service: s.Name, AfterNumber: after, Limit: hostsPage})
		if more = len(page.GetHosts()) == hostsPage; more {
			after = page.Hosts[hostsPage-1].Node.GetNumber()
		}
	}
	b.API.ListRollouts(ctx, &api.ListRolloutsRequest{Service: s.Name, Limit: uint32(len(s.Rollouts(0)) + refreshLimit)})
	answer, _ := b.API.GetService(ctx, &api.GetServiceRequest{Service: s.Name})
	if b.driving() {
		return
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { s.recordFinalProbes(ctx) })
	if goal := answer.GetGoal().GetStable(); goal != nil && b.WholeChecks {
		var copies *history.Copies
		Retry(ctx, repair, "repairs", func() error {
			if copies = b.copies(goal.Build); len(copies.Whole) < len(b.Nodes(scenario.Store)) {
				return fs.ErrNotExist
			}
			return nil
		})
		copies.Final = true
		b.Recorder.Record(history.Event{Copies: copies})
	}
}

func (s *Service) recordFinalProbes(ctx context.Context) {
	inherits := fronts[s.Front] == api.Run_FRONT_INHERIT
	if inherits {
		wait.Sleep(ctx, 2*processLogPoll) // for the signals that the programs have logged so far
	}
	Each(s.Hosts(), func(n *Node) error {
		// An old program that inherited its socket, and ignores its signal, answers beside the new one until it is killed.
		s.mu.Lock()
		signalled, wasSignalled := s.signalled[n.Name]
		s.mu.Unlock()
		if inherits && wasSignalled {
			wait.Sleep(ctx, signalled+s.Drain().Duration()+killedWithin-clock.Boot())
		}
		s.bed.Recorder.Record(history.Event{Last: s.ask(ctx, n, program.CheckPath)})
		return nil
	})
}
