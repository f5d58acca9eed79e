package swell

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/agent"
	"github.com/fleetwave/fleetwave/internal/client"
	"github.com/fleetwave/fleetwave/internal/clock"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// maxCrowd keeps a process under 20,000 open files even while every host has two connections.
	maxCrowd = 8000
	// enrolling is how many hosts of one crowd enrol at once.
	enrolling = 128

	crowdEnv = "FLEETWAVE_SWELL_CROWD"
)

// BeCrowd never returns if this process was started by Run to be a crowd of hosts. Call it first thing in main.
func BeCrowd() {
	if os.Getenv(crowdEnv) == "" {
		return
	}
	serveProfiles()
	server := rpc.NewServer()
	if err := server.Register(&Crowd{hosts: map[int]*host{}}); err != nil {
		panic(err)
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	os.Exit(0)
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// A Crowd is the hosts of one process. Its methods are called by Run, through net/rpc.
type Crowd struct {
	diary diary
	mu    sync.Mutex
	hosts map[int]*host
}

type host struct {
	agent.Host
	stop func()
}

// An Enrolment names the hosts that a crowd is to be.
type Enrolment struct {
	Token string
	Hosts []int
	Fleet int
}

// Enrol has each host make a key, enrol, and start at once.
func (c *Crowd) Enrol(e Enrolment, _ *struct{}) error {
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(enrolling)
	c.diary.fleet = e.Fleet
	for _, i := range e.Hosts {
		group.Go(func() error {
			id, err := client.Enrol(ctx, "", e.Token, hostNode(i))
			if err != nil {
				return err
			}
			disk := newDisk(&c.diary)
			h := &host{Host: agent.Host{Identity: id, Payload: disk, Memory: disk, Keeper: c.diary.newKeeper, Log: log}}
			h.start()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.hosts[i] = h
			return nil
		})
	}
	return group.Wait()
}

func (h *host) start() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = h.Run(ctx) }) // only a real disk can make it fail
	h.stop = func() { cancel(); running.Wait() }
}

// Stop switches off those of the hosts that are in this crowd.
func (c *Crowd) Stop(hosts []int, _ *struct{}) error {
	return c.each(hosts, func(h *host) { h.stop() })
}

// Start switches them on again.
func (c *Crowd) Start(hosts []int, _ *struct{}) error { return c.each(hosts, (*host).start) }

func (c *Crowd) each(hosts []int, do func(*host)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range hosts {
		if h := c.hosts[i]; h != nil {
			do(h)
		}
	}
	return nil
}

// Times returns the wall times, in milliseconds, at which hosts took a step.
func (c *Crowd) Times(s step, times *[]int64) error {
	c.diary.mu.Lock()
	defer c.diary.mu.Unlock()
	*times = c.diary.times[s]
	return nil
}

// A step is something that a host does in a rollout.
type step = struct {
	Rollout string
	Stage   int
}

// The stages are taking the goal of each wave, then that of the success, and apart from those, switching.
const (
	firstWave = 1 + iota
	secondWave
	lastWave
	ended
	switched
)

// A diary records when a crowd's hosts took each step.
type diary struct {
	fleet int      // how many hosts there are in all
	steps sync.Map // by the signature of a goal

	mu    sync.Mutex
	times map[step][]int64
}

func (d *diary) note(s step) {
	now := clock.Wall().UnixMilli()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.times == nil {
		d.times = map[step][]int64{}
	}
	d.times[s] = append(d.times[s], now)
}

func (d *diary) stepOf(signed *api.Signed) step {
	if s, ok := d.steps.Load(string(signed.GetSignature())); ok {
		return s.(step)
	}
	goal := new(api.Goal)
	_ = proto.Unmarshal(signed.GetBody(), goal) // the host has opened it already
	s := step{goal.Candidate.GetRollout(), lastWave}
	if goal.Candidate == nil {
		s = step{goal.Stable.GetRollout(), ended}
	} else if wave, err := fleet.DecodeHosts(goal.WaveHosts); err == nil && !goal.LastWave {
		if s.Stage = firstWave; float64(wave.GetCardinality()) >= float64(d.fleet)*waves[1]/100 {
			s.Stage = secondWave
		}
	}
	d.steps.Store(string(signed.GetSignature()), s)
	return s
}

// hostNode places the i-th host. Whole racks are dealt to the regions, and to the teams, in turn.
func hostNode(i int) *api.Node {
	rack := i / hostsPerRack
	n := &api.Node{
		Role: api.Role_ROLE_HOST, Region: regionName(rack % regions), Rack: fmt.Sprint("r", rack/regions),
		Labels: map[string]string{"team": teamName(rack % teams)},
	}
	n.Name = fmt.Sprintf("%s-%s-h%d", n.Region, n.Rack, i%hostsPerRack)
	n.Address = n.Name + ".invalid:7000" // nothing dials a host here
	return n
}

func regionName(i int) string { return fmt.Sprint("region", i) }
func teamName(i int) string   { return fmt.Sprint("team", i) }
