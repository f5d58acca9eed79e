package controller

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// claimWait is how long a builder's call waits for a commit.
const claimWait = 5 * time.Second

// building implements the Building service, through which builders report commits and claim them.
type building struct{}

func (building) ObserveCommits(ctx context.Context, req *api.ObserveCommitsRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Service: req.Service, Kind: &api.Command_ObserveCommits{ObserveCommits: req}})
}

func (building) FinishCommit(ctx context.Context, req *api.FinishCommitRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Service: req.Service, Kind: &api.Command_FinishCommit{FinishCommit: req}})
}

func (building) ClaimCommit(ctx context.Context, req *api.ClaimCommitRequest) (*api.ClaimCommitResponse, error) {
	t := termOf(ctx)
	var claim *api.ClaimCommitResponse
	var readList uint64
	waiting, cancel := context.WithTimeout(ctx, claimWait)
	defer cancel()
	noteBranches := sync.OnceFunc(func() {
		t.leader.NoteBranches(t.machine.now(), caller(ctx).Name, req)
		t.buildersLack[caller(ctx).Name] = fleet.Line(req.Lacks, fleet.MaxTroubleBytes)
		readList = t.leader.ReadList(caller(ctx).Name)
	})
	err := t.await(waiting, func() bool {
		noteBranches()
		claim = t.leader.Claim(t.machine.now(), caller(ctx).Name)
		return claim != nil || readList != req.ReadList // A new leader needs the whole report at once.
	})
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, refusal(err)
	}
	claim = cmp.Or(claim, &api.ClaimCommitResponse{})
	claim.ReadList = readList
	return claim, nil
}

func (building) ExtendClaim(ctx context.Context, req *api.ExtendClaimRequest) (*api.ExtendClaimResponse, error) {
	if req.Revert {
		// A push cannot be taken back, so it needs a leader with a majority, and a decision that is durable.
		return read(ctx, func(t *term) (*api.ExtendClaimResponse, uint64, error) {
			return t.leader.ConfirmRevert(t.machine.now(), caller(ctx).Name, req), t.state.DecidedIndex(), nil
		})
	}
	return readUnconfirmed(ctx, func(t *term) (*api.ExtendClaimResponse, uint64, error) {
		extend := t.leader.ExtendClaim
		if strings.HasPrefix(req.Job, fleet.HotfixJobPrefix) {
			extend = t.leader.ExtendHotfixClaim
		} else if strings.HasPrefix(req.Job, fleet.TryoutPrefix) {
			extend = t.leader.ExtendTryoutClaim
		}
		return &api.ExtendClaimResponse{
			Lost: !extend(t.machine.now(), caller(ctx).Name, req.Service, req.Job),
			Wait: req.Upload && t.leader.MustWaitToUpload(t.machine.now(), req.Service, req.Job),
		}, 0, nil
	})
}

func (building) ClaimRevert(ctx context.Context, req *api.ClaimRevertRequest) (*api.RevertJob, error) {
	t := termOf(ctx)
	waiting, cancel := context.WithTimeout(ctx, claimWait)
	defer cancel()
	var job *api.RevertJob
	var readList uint64
	noteBranches := sync.OnceFunc(func() {
		t.leader.NoteBranches(t.machine.now(), caller(ctx).Name, cmp.Or(req.Branches, &api.ClaimCommitRequest{}))
		readList = t.leader.ReadList(caller(ctx).Name)
	})
	err := t.await(waiting, func() bool {
		noteBranches()
		job = t.leader.ClaimRevert(t.machine.now(), caller(ctx).Name)
		if job != nil {
			job.Later = commitsAfter(t, job)
		}
		return job != nil || readList != req.Branches.GetReadList()
	})
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return nil, refusal(err)
	}
	job = cmp.Or(job, &api.RevertJob{})
	job.ReadList = readList
	return job, nil
}

// commitsAfter returns the ids of the commits that have followed a job's culprit on the branch.
func commitsAfter(t *term, job *api.RevertJob) (ids []string) {
	svc, err := t.state.Service(job.Service.Name)
	if err != nil {
		return nil
	}
	culprit := svc.CommitByID(job.Culprit.Commit)
	for _, c := range svc.Commits {
		if c.Seq > culprit.GetSeq() && !c.Dropped {
			ids = append(ids, c.Id)
		}
	}
	return ids
}

func (building) FinishRevert(ctx context.Context, req *api.FinishRevertRequest) (*api.Done, error) {
	return done(ctx, &api.Command{Service: req.Service, Kind: &api.Command_FinishRevert{FinishRevert: req}})
}
