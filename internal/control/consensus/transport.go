package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hashicorp/go-msgpack/v2/codec"
	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const pipelineDepth = 16

// A request is one of Raft's. Exactly one pointer is set.
type request struct {
	Heartbeat, Append *raft.AppendEntriesRequest
	PreVote           *raft.RequestPreVoteRequest
	Vote              *raft.RequestVoteRequest
	Snapshot          *raft.InstallSnapshotRequest
	State             []byte
}

var msgpack = &codec.MsgpackHandle{WriteExt: true}

func encode(v any) (body []byte) {
	codec.NewEncoderBytes(&body, msgpack).MustEncode(v)
	return body
}

func decode(body []byte, into any) error { return codec.NewDecoderBytes(body, msgpack).Decode(into) }

func decodeRequest(body []byte) (req request, err error) {
	if err = decode(body, &req); err == nil && req.Append != nil && slices.Contains(req.Append.Entries, nil) {
		err = errors.New("an entry is missing")
	}
	return req, err
}

// send is the gate through which every request of Raft's leaves.
func (r *replica) send(ctx context.Context, to raft.ServerID, protocol string, req request) (*flight, error) {
	// Raft's loop is stuck in the write, and its other goroutines would keep the followers from electing another.
	if err := errors.Join(r.disk.trouble(), ctx.Err()); err != nil {
		return nil, err
	}
	return r.link(string(to), protocol).start(ctx, &api.GuardCall{Raft: encode(req)})
}

func (r *replica) ask(ctx context.Context, to raft.ServerID, protocol string, req request, resp any) error {
	f, err := r.send(ctx, to, protocol, req)
	if err != nil {
		return err
	}
	reply, err := f.wait(ctx)
	if err != nil {
		return err
	}
	return decode(reply.Raft, resp)
}

func (r *replica) RequestPreVote(to raft.ServerID, _ raft.ServerAddress, req *raft.RequestPreVoteRequest,
	resp *raft.RequestPreVoteResponse) error {
	if r.behind() {
		return errBehind
	}
	if until := r.abstainsUntil.Load(); until != nil && time.Now().Before(*until) {
		return errors.New("this controller is making way for another")
	}
	return r.ask(r.ctx, to, wire.Guard, request{PreVote: req}, resp)
}

func (r *replica) RequestVote(to raft.ServerID, _ raft.ServerAddress, req *raft.RequestVoteRequest,
	resp *raft.RequestVoteResponse) error {
	if r.behind() {
		return errBehind
	}
	err := r.ask(r.ctx, to, wire.Guard, request{Vote: req}, resp)
	if err == nil && resp.Granted {
		r.heard.Store(to, time.Now())
	}
	return err
}

// beat sends a heartbeat, and reports whether the peer backed the term when it arrived, and which member list it had.
func (r *replica) beat(ctx context.Context, to string, term uint64) (backed bool, memberList uint64) {
	me := []byte(r.name)
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: me, Addr: me}
	req := request{Heartbeat: &raft.AppendEntriesRequest{RPCHeader: header, Term: term}}
	f, err := r.send(ctx, raft.ServerID(to), wire.Guard, req)
	if err != nil {
		return false, 0
	}
	reply, err := f.wait(ctx)
	var resp raft.AppendEntriesResponse
	if err != nil || decode(reply.Raft, &resp) != nil || !resp.Success {
		return false, 0
	}
	r.heard.Store(raft.ServerID(to), time.Now())
	return true, reply.MemberListVersion
}

// heartbeat answers from earlier replies. Raft would wait for each, and leave a far follower in silence meanwhile.
func (r *replica) heartbeat(to raft.ServerID, term uint64, resp *raft.AppendEntriesResponse) error {
	go r.beat(r.ctx, string(to), term)
	if at, ok := r.heard.Load(to); !ok || time.Since(at.(time.Time)) > leaderPatience {
		return errors.New("no answer")
	}
	*resp = raft.AppendEntriesResponse{Term: term, Success: true}
	return nil
}

func (r *replica) AppendEntries(to raft.ServerID, _ raft.ServerAddress, req *raft.AppendEntriesRequest,
	resp *raft.AppendEntriesResponse) error {
	if req.PrevLogEntry == 0 && len(req.Entries) == 0 && req.LeaderCommitIndex == 0 {
		return r.heartbeat(to, req.Term, resp)
	}
	*resp = raft.AppendEntriesResponse{}
	if err := r.insist(to, req.Term, request{Append: req}, resp); err != nil {
		return err
	}
	r.noteAppend(to, req, resp)
	return nil
}

func (r *replica) InstallSnapshot(to raft.ServerID, _ raft.ServerAddress, req *raft.InstallSnapshotRequest,
	resp *raft.InstallSnapshotResponse, data io.Reader) error {
	state, err := io.ReadAll(data)
	if err != nil {
		return err
	}
	return r.insist(to, req.Term, request{Snapshot: req, State: state}, resp)
}

// insist repeats a request for as long as it makes sense. Told of each failure, Raft would back off for up to ten
// seconds, and a controller that had returned would wait that long to be caught up.
func (r *replica) insist(to raft.ServerID, term uint64, req request, resp any) error {
	for {
		err := r.ask(r.ctx, to, wire.Raft, req, resp)
		if err == nil {
			return nil
		}
		for ready := false; !ready; {
			if !wait.Sleep(r.ctx, retryEvery) || !r.leads(term) || !r.isMember(string(to)) {
				return err
			}
			// A snapshot is too large to be sent on the off chance.
			reply, _ := r.link(string(to), wire.Guard).call(r.ctx, &api.GuardCall{Probe: true})
			ready = reply.GetStanding().GetRunning() && !reply.GetStanding().GetStuck()
		}
	}
}

func (r *replica) isMember(name string) bool {
	return slices.Contains(slices.Concat(r.members()), name)
}

// noteAppend tells the Term what a follower holds, which Raft keeps to itself.
func (r *replica) noteAppend(from raft.ServerID, req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) {
	if t := r.term.Load(); t != nil && t.Number == req.Term {
		var index uint64 // after a refusal, nothing is certain
		if resp.Success {
			index = req.PrevLogEntry + uint64(len(req.Entries))
		}
		t.noteHeld(string(from), index)
	}
}

// A pipeline lets entries leave before the ones ahead of them are acknowledged, so that a commit takes one round trip.
// After any failure it refuses further entries, and Raft falls back to AppendEntries.
type pipeline struct {
	r        *replica
	to       raft.ServerID
	ctx      context.Context
	stop     context.CancelFunc
	sent     chan *appendFuture
	answered chan raft.AppendFuture
}

type appendFuture struct {
	flight *flight
	start  time.Time
	req    *raft.AppendEntriesRequest
	resp   *raft.AppendEntriesResponse
}

func (f *appendFuture) Error() error                          { return nil }
func (f *appendFuture) Start() time.Time                      { return f.start }
func (f *appendFuture) Request() *raft.AppendEntriesRequest   { return f.req }
func (f *appendFuture) Response() *raft.AppendEntriesResponse { return f.resp }

func (r *replica) AppendEntriesPipeline(to raft.ServerID, _ raft.ServerAddress) (raft.AppendPipeline, error) {
	p := &pipeline{r: r, to: to, sent: make(chan *appendFuture, pipelineDepth), answered: make(chan raft.AppendFuture)}
	p.ctx, p.stop = context.WithCancel(r.ctx)
	go p.collect()
	return p, nil
}

func (p *pipeline) AppendEntries(req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	flight, err := p.r.send(p.ctx, p.to, wire.Raft, request{Append: req})
	if err != nil {
		return nil, err
	}
	f := &appendFuture{flight, time.Now(), req, resp}
	select {
	case p.sent <- f:
		return f, nil
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
}

func (p *pipeline) collect() {
	defer p.stop()
	for {
		var f *appendFuture
		select {
		case f = <-p.sent:
		case <-p.ctx.Done():
			return
		}
		reply, err := f.flight.wait(p.ctx)
		if err != nil || decode(reply.Raft, f.resp) != nil {
			return
		}
		p.r.noteAppend(p.to, f.req, f.resp)
		select {
		case p.answered <- f:
		case <-p.ctx.Done():
		}
		if !f.resp.Success {
			return
		}
	}
}

func (p *pipeline) Consumer() <-chan raft.AppendFuture { return p.answered }
func (p *pipeline) Close() error                       { p.stop(); return nil }

// TimeoutNow is neither sent nor understood: it skips the pre-vote, on which the fence relies.
func (r *replica) TimeoutNow(to raft.ServerID, _ raft.ServerAddress, _ *raft.TimeoutNowRequest,
	_ *raft.TimeoutNowResponse) error {
	return fmt.Errorf("leadership cannot be handed to %s", to)
}

// SetHeartbeatHandler declines Raft's fast path, which changes the term outside its main loop. See receiveHeartbeat.
func (r *replica) SetHeartbeatHandler(func(raft.RPC)) {}

func (r *replica) Consumer() <-chan raft.RPC                               { return r.inbox }
func (r *replica) LocalAddr() raft.ServerAddress                           { return raft.ServerAddress(r.name) }
func (r *replica) EncodePeer(_ raft.ServerID, a raft.ServerAddress) []byte { return []byte(a) }
func (r *replica) DecodePeer(a []byte) raft.ServerAddress                  { return raft.ServerAddress(a) }
