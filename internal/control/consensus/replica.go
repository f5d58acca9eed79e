package consensus

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// A follower campaigns after one to three heartbeatTimeouts of silence. Heartbeats do not wait for their replies,
	// so a long round trip does not count as silence. journal/failover.md has the measurements.
	heartbeatTimeout = fleet.ElectionTimeout
	electionTimeout  = fleet.ElectionTimeout
	// A leader steps down once a majority has been silent for this long, plus heartbeatTimeout.
	leaderPatience = time.Second

	// A floor can be an entry that only a dead leader had. A node that is still below its floor after this long
	// without a leader asks to be vouched for afresh.
	strandedAfter = 4 * time.Second
	watchEvery    = 100 * time.Millisecond

	maxBatchEntries = 256
)

// A replica is one run of Raft. It is also that Raft's transport.
type replica struct {
	*equipment
	ctx  context.Context
	end  context.CancelCauseFunc
	raft *raft.Raft
	// ready is closed once raft is set.
	ready chan struct{}

	// The node may have voted in any term up to bootTerm, and acknowledged any entry up to floor.
	bootTerm uint64
	floor    position
	caughtUp atomic.Bool

	abstainsUntil atomic.Pointer[time.Time]

	inbox     chan raft.RPC
	appending turn
	heard     sync.Map // by name: when that peer last backed this node
	term      atomic.Pointer[Term]
	tasks     sync.WaitGroup
}

func (n *Node) startReplica(v verdict) (*replica, error) {
	if err := n.disk.raiseTerm(n.ctx, max(v.term, genesis.term)); err != nil {
		return nil, err
	}
	r := &replica{equipment: n.equipment, bootTerm: n.disk.term.Load(), floor: v.floor, ready: make(chan struct{}),
		inbox: make(chan raft.RPC, 1), appending: newTurn()}
	r.ctx, r.end = context.WithCancelCause(n.ctx)
	store := raftDisk{n.disk, r}
	var err error
	if v.by == byFounders && n.disk.last().below(genesis) {
		founders := configurationOf(names(n.id.MemberList(), api.Role_ROLE_CONTROLLER))
		err = n.disk.append(r.ctx, &raft.Log{Index: genesis.index, Term: genesis.term, Type: raft.LogConfiguration,
			Data: raft.EncodeConfiguration(founders)})
	}
	if err == nil {
		err = n.machine.reset(r)
	}
	if err == nil {
		r.raft, err = raft.NewRaft(r.config(), n.machine, store, store, store, r)
	}
	if err != nil {
		r.end(err)
		return nil, err
	}
	close(r.ready)
	return r, nil
}

func (r *replica) config() *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID, c.Logger = raft.ServerID(r.name), raftLogger(r.log)
	c.HeartbeatTimeout, c.LeaderLeaseTimeout, c.ElectionTimeout = heartbeatTimeout, heartbeatTimeout, electionTimeout
	c.MaxAppendEntries = maxBatchEntries
	c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = 5*time.Second, r.snapshotEvery, r.keptBehind
	c.ShutdownOnRemove, c.NoLegacyTelemetry = false, true
	return c
}

// watch begins and ends Terms as leadership comes and goes, until the replica cannot go on.
func (r *replica) watch() error {
	tick := time.NewTicker(watchEvery)
	defer tick.Stop()
	var lastLed uint64
	lastHope := time.Now()
	for {
		select {
		case <-r.raft.LeaderCh():
		case <-tick.C:
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
		number := r.raft.CurrentTerm()
		if t := r.term.Load(); t != nil && (!r.leads(t.Number) || r.disk.trouble() != nil) {
			r.log.Info("no longer leading", "term", t.Number)
			r.term.Store(nil)
			t.end(ErrDeposed)
			// Raft's loop may be stuck on the disk, and must not go on in a term that has been declared over.
			r.tasks.Go(func() {
				if r.leads(t.Number) {
					_ = r.raiseTerm(r.ctx, t.Number+1)
				}
			})
		}
		if number > lastLed && r.leads(number) {
			lastLed = number
			r.lead(number)
		}
		if !r.behind() || r.leader() != "" {
			lastHope = time.Now()
		} else if time.Since(lastHope) > strandedAfter {
			return fmt.Errorf("no leader has brought this controller up to %v", r.floor)
		}
	}
}

func (r *replica) shutDown() {
	r.end(errClosed)
	_ = r.raft.Shutdown().Error() // it only waits
	r.tasks.Wait()
}

// leads reports whether Raft leads in this very term.
func (r *replica) leads(term uint64) bool {
	<-r.ready
	return r.ctx.Err() == nil && r.raft.State() == raft.Leader && r.raft.CurrentTerm() == term
}

func (r *replica) leader() string {
	_, id := r.raft.LeaderWithID()
	return string(id)
}

func (r *replica) behind() bool {
	if !r.caughtUp.Load() && !r.disk.last().below(r.floor) {
		r.caughtUp.Store(true)
	}
	return !r.caughtUp.Load()
}

func (r *replica) members() (voters, learners []string) {
	return split(r.raft.GetConfiguration().Configuration())
}

func split(c raft.Configuration) (voters, learners []string) {
	for _, server := range c.Servers {
		if server.Suffrage == raft.Voter {
			voters = append(voters, string(server.ID))
		} else {
			learners = append(learners, string(server.ID))
		}
	}
	return voters, learners
}

// configurationOf gives Raft names for addresses. The member list has the real ones, so a controller can move.
func configurationOf(voters []string) (c raft.Configuration) {
	for _, name := range voters {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return c
}

// raiseTerm uses a vote request that cannot win, because Raft has no other way to be told a term.
func (r *replica) raiseTerm(ctx context.Context, term uint64) error {
	if r.raft.CurrentTerm() >= term {
		return nil
	}
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, Addr: []byte("(fence)")}
	_, err := r.deliver(ctx, &raft.RequestVoteRequest{RPCHeader: header, Term: term, LeadershipTransfer: true}, nil)
	return err
}

var errBehind = errors.New("the candidate lacks entries that this controller may once have had")
