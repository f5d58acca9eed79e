package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

// A logConflict means that the leader's log lacks an entry that this node has applied. Raft would overwrite the entry
// but keep the FSM's state. So the replica restarts from its snapshot instead, or from nothing (startOver) if the
// snapshot includes the entry.
type logConflict struct {
	index     uint64
	startOver bool
}

func (c *logConflict) Error() string {
	return fmt.Sprintf("the leader's log conflicts with applied entry %d", c.index)
}

// receive checks a peer's request and passes it to Raft. Every incoming Raft request passes through it.
func (r *replica) receive(ctx context.Context, body []byte) ([]byte, error) {
	req, err := decodeRequest(body)
	if err != nil {
		return nil, err
	}
	if err := r.disk.writeError(); err != nil {
		return nil, err
	}
	var resp any
	switch {
	case req.Heartbeat != nil:
		resp, err = r.receiveHeartbeat(ctx, req.Heartbeat)
	case req.PreVote != nil:
		resp, err = r.receivePreVote(ctx, req.PreVote)
	case req.Vote != nil:
		resp, err = r.receiveVote(ctx, req.Vote)
	case req.Append != nil, req.Snapshot != nil:
		resp, err = r.receiveEntries(ctx, req)
	default:
		err = errors.New("unknown request")
	}
	if err == nil {
		err = context.Cause(r.ctx) // A stopping replica has abandoned its writes, so it must not acknowledge anything.
	}
	if err != nil {
		return nil, err
	}
	return encode(resp), nil
}

func (r *replica) deliver(ctx context.Context, req any, data io.Reader) (any, error) {
	answer := make(chan raft.RPCResponse, 1)
	inbox := r.inbox
	for {
		select {
		case inbox <- raft.RPC{Command: req, Reader: data, RespChan: answer}:
			inbox = nil
		case a := <-answer:
			return a.Response, errors.Join(a.Error, context.Cause(r.ctx))
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-r.ctx.Done():
			return nil, context.Cause(r.ctx)
		}
	}
}

// receiveHeartbeat answers without waiting for Raft's loop, which may be writing, unless the term must change.
func (r *replica) receiveHeartbeat(ctx context.Context, req *raft.AppendEntriesRequest) (any, error) {
	term := r.raft.CurrentTerm()
	if req.Term > term {
		return r.deliver(ctx, req, nil)
	}
	select {
	case r.inbox <- raft.RPC{Command: req, RespChan: make(chan raft.RPCResponse, 1)}:
	default:
	}
	return &raft.AppendEntriesResponse{Term: term, Success: req.Term == term}, nil
}

// receivePreVote adopts the candidate's current term before it grants a pre-vote. So a vote is cast in a term only
// after a majority has reached the term before it. That is why raising a majority's term by one makes every forgotten
// vote obsolete.
func (r *replica) receivePreVote(ctx context.Context, req *raft.RequestPreVoteRequest) (any, error) {
	theirs := position{req.LastLogTerm, req.LastLogIndex}
	if theirs.below(r.floor()) {
		return &raft.RequestPreVoteResponse{Term: r.raft.CurrentTerm()}, nil
	}
	answer, err := r.deliver(ctx, req, nil)
	if err != nil {
		return nil, err
	}
	resp := answer.(*raft.RequestPreVoteResponse)
	// Raft would refuse until its own election timer fired, and then stand for election in vain against the longer log.
	// It would also refuse a candidate that has got its vote in entries which this log lacks. Grant the pre-vote instead.
	if (r.leaderIsSilent() || r.raft.State() == raft.Candidate) && req.Term > r.raft.CurrentTerm() && r.disk.last().below(theirs) {
		resp.Granted = true
	}
	if resp.Granted {
		err = r.raiseTerm(ctx, req.Term-1)
	}
	return resp, err
}

func (r *replica) leaderIsSilent() bool {
	return r.raft.State() == raft.Follower && time.Since(r.raft.LastContact()) > heartbeatTimeout
}

func (r *replica) receiveVote(ctx context.Context, req *raft.RequestVoteRequest) (any, error) {
	if req.Term <= r.bootTerm || (position{req.LastLogTerm, req.LastLogIndex}).below(r.floor()) {
		return &raft.RequestVoteResponse{Term: r.raft.CurrentTerm()}, nil
	}
	// On a slow disk a vote takes longer than other calls may.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), maxVoteTime)
	defer cancel()
	r.voting.Store(true)
	defer r.voting.Store(true)
	req.LeadershipTransfer = r.leaderIsSilent() // This only stops Raft from refusing because it still has a leader.
	if r.disk.last().below(position{req.LastLogTerm, req.LastLogIndex}) {
		req.ID = nil // The longer log knows better who the voters are. Without an id, Raft judges by the log alone.
	}
	return r.deliver(ctx, req, nil)
}

func (r *replica) receiveEntries(ctx context.Context, req request) (resp any, err error) {
	if err := r.appending.Lock(ctx); err != nil {
		return nil, err
	}
	defer r.appending.Unlock()
	// The comparison below must still hold when Raft acts on it. So this node first becomes the sender's follower, and
	// holds the lock until Raft has finished, even if the sender disconnects.
	ctx = r.ctx
	beat := &raft.AppendEntriesRequest{}
	if req.Append != nil {
		beat.RPCHeader, beat.Term = req.Append.RPCHeader, req.Append.Term
	} else {
		beat.RPCHeader, beat.Term = req.Snapshot.RPCHeader, req.Snapshot.Term
	}
	if _, err := r.receiveHeartbeat(ctx, beat); err != nil {
		return nil, err
	}
	if term := r.raft.CurrentTerm(); beat.Term < term {
		return &raft.AppendEntriesResponse{Term: term}, nil // the answer to a snapshot has the same fields
	}
	log := localLog{r.disk.snapshot(), r.raft.AppliedIndex(), r.disk.last().index, r.disk.termAt}
	var needed bool
	if req.Append != nil {
		needed, err = log.fitEntries(req.Append)
	} else {
		needed, err = log.fitSnapshot(position{req.Snapshot.LastLogTerm, req.Snapshot.LastLogIndex})
	}
	switch {
	case err != nil:
		r.end(err)
		return nil, err
	case req.Append != nil && needed:
		return r.deliver(ctx, req.Append, nil)
	case req.Append != nil: // Refuse with a hint, or the leader would step back one entry per round trip.
		return &raft.AppendEntriesResponse{Term: beat.Term, LastLog: log.applied, NoRetryBackoff: true}, nil
	case needed:
		return r.deliver(ctx, req.Snapshot, bytes.NewReader(req.State))
	default:
		return &raft.InstallSnapshotResponse{Term: beat.Term, Success: true}, nil
	}
}

// A localLog is what a follower compares a leader's entries with.
type localLog struct {
	snapshot      position
	applied, last uint64
	termAt        func(index uint64) (term uint64, known bool)
}

// differs reports whether the leader's entry at p is certainly not the one here.
func (l localLog) differs(p position) bool {
	if term, known := l.termAt(p.index); known {
		return term != p.term
	}
	return p.index < l.snapshot.index && p.term > l.snapshot.term
}

// fitEntries reports whether the entries may follow on from the log, and adjusts the request where Raft would mishandle it.
func (l localLog) fitEntries(req *raft.AppendEntriesRequest) (bool, error) {
	check := func(p position) error {
		if p.index <= l.applied && l.differs(p) {
			return &logConflict{p.index, p.index <= l.snapshot.index}
		}
		return nil
	}
	previous := position{req.PrevLogTerm, req.PrevLogEntry}
	if err := check(previous); err != nil || l.differs(previous) {
		return false, err
	}
	for _, e := range req.Entries {
		if err := check(position{e.Term, e.Index}); err != nil {
			return false, err
		}
	}
	// Raft would commit up to the end of its own log, though only this much is known to match the leader's.
	req.LeaderCommitIndex = min(req.LeaderCommitIndex, req.PrevLogEntry+uint64(len(req.Entries)))
	// Drop the entries that the snapshot covers. Raft would look for their predecessor in its log, and refuse them for
	// ever.
	if req.PrevLogEntry <= l.snapshot.index {
		req.PrevLogEntry, req.PrevLogTerm = 0, 0
		req.Entries = slices.DeleteFunc(req.Entries, func(e *raft.Log) bool { return e.Index <= l.snapshot.index })
	}
	return true, nil
}

// fitSnapshot reports whether a snapshot is needed. Installing one that came late would drop acknowledged entries, and
// Raft cannot install one that is shorter than its log.
func (l localLog) fitSnapshot(p position) (bool, error) {
	if p.index > l.last {
		return true, nil
	}
	if l.differs(p) {
		return false, &logConflict{p.index, true}
	}
	return false, nil
}
