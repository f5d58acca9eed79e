package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file builds tryouts. Their code is unmerged, so it shares nothing with the builds that ship. It is fetched into a second mirror, and
// built without the shared cache, in a workspace with its own user and home, which is deleted afterwards. See journal/tryouts.md.

func isTryout(job *api.ClaimCommitResponse) bool {
	return strings.HasPrefix(job.Job, fleet.TryoutPrefix)
}

// tryoutMirrorOf returns what stands for a repository's address in the name of its mirror for tryouts. No address has such a character.
func tryoutMirrorOf(address string) string { return address + "\x00tryouts" }

// foldersOf returns the names by which a job finds its workspace and its mirror. No service's name has a plus sign.
func foldersOf(job *api.ClaimCommitResponse) (workspace, mirror string) {
	if isTryout(job) {
		return "+" + job.Job, tryoutMirrorOf(job.Service.Source.Repository)
	}
	return job.Service.Name, job.Service.Source.Repository
}

// accountFor is account for a job. Without --build-user a tryout still gets a home of its own, which keeps it from the builder's caches
// unless it goes looking for them.
func (b *builder) accountFor(job *api.ClaimCommitResponse, space *workspace, m *mirror) (account, error) {
	a, err := b.account(space.dir, m)
	if err != nil || b.users != nil || !isTryout(job) {
		return a, err
	}
	home := filepath.Join(space.dir, "tryout-home")
	return a.with("HOME="+home, "XDG_CACHE_HOME="+filepath.Join(home, ".cache")), errors.Join(a.mkdir(space.dir), a.mkdir(home))
}

// startTryouts begins to work on those of a service's tryouts that this builder is not working on yet.
func (b *builder) startTryouts(ctx context.Context, listed *api.GetServiceResponse, running *sync.WaitGroup) {
	for _, t := range listed.TryoutsToBuild {
		if _, started := b.tryouts.LoadOrStore(t.Id, true); !started {
			running.Go(func() {
				defer b.tryouts.Delete(t.Id)
				b.workOnTryout(ctx, listed.Service, t)
			})
		}
	}
}

// workOnTryout returns once a tryout has its build or its failure, or another builder has the job.
func (b *builder) workOnTryout(ctx context.Context, service *api.Service, t *api.Tryout) {
	for setbacks := 1; ; setbacks++ {
		report := &api.TryoutReport{Service: service.Name, Tryout: t.Id, Commit: t.Commit}
		err := b.buildTryout(ctx, service, t.Ref, report)
		if err == nil || errors.Is(err, errClaimLost) {
			return
		}
		b.log.Warn("a tryout has no build", "service", service.Name, "ref", t.Ref, "err", summarize(err))
		failure := finalFailure(err, setbacks)
		if refused := errors.Is(err, errNotKeptApart); failure != "" || refused || setbacks >= maxHotfixSetbacks {
			report.Failure, report.Setback = cmp.Or(failure, summarize(err)), failure == "" || report.Commit == ""
			if _, err = call(ctx, b.controllers.ReportTryout, report); err == nil {
				return
			}
		}
		if !wait.Sleep(ctx, afterHotfixSetback) {
			return
		}
	}
}

// buildTryout returns errClaimLost unless this builder gets the job, and keeps it.
func (b *builder) buildTryout(ctx context.Context, service *api.Service, ref string, report *api.TryoutReport) (err error) {
	job := &api.ClaimCommitResponse{Service: service, Job: fleet.TryoutPrefix + report.Tryout, WithoutSharedCache: true}
	claim := &api.ExtendClaimRequest{Service: service.Name, Job: job.Job}
	if answer, err := call(ctx, b.controllers.ExtendClaim, claim); err != nil || answer.Lost {
		return errClaimLost
	}
	ctx, release := b.keepClaim(ctx, claim)
	defer release()
	defer func() {
		if err != nil && (ctx.Err() != nil || connect.CodeOf(err) == connect.CodeFailedPrecondition) {
			err = errClaimLost
		}
	}()
	if err = b.fetchTryout(ctx, service.Source, ref, report); err != nil {
		return err
	}
	if _, err = call(ctx, b.controllers.ReportTryout, report); err != nil {
		return err
	} else if b.hasLost(ctx, claim) { // The order may have been for another commit.
		return errClaimLost
	}

	b.log.Info("building a tryout", "service", service.Name, "ref", ref, "commit", fleet.Short(report.Commit))
	job.Commit = &api.Commit{Id: report.Commit}
	folder, _ := foldersOf(job)
	space, releaseSpace := b.workspace(folder)
	defer releaseSpace()
	defer space.setBackgroundTask(nil)
	var result api.FinishCommitRequest
	if err = b.buildWithLog(ctx, job, &result); err != nil {
		return err
	}
	report.Build = result.Build
	_, err = call(ctx, b.controllers.ReportTryout, report)
	return err
}

var errNotKeptApart = errors.New("a builder with --trust-committers tries only branches and tags, since anybody may be able to open a pull request")

// fetchTryout brings a report's commit into the mirror for tryouts, and adds its base. If the report has none, it gets what a ref points to.
func (b *builder) fetchTryout(ctx context.Context, src *api.Source, ref string, report *api.TryoutReport) error {
	byCommitter := !strings.HasPrefix(ref, "refs/") || strings.HasPrefix(ref, headsPrefix) || strings.HasPrefix(ref, "refs/tags/")
	object, err := report.Commit, makeEmptyRepository(b.pollDir)
	switch {
	case !byCommitter && b.users.lack() != nil:
		return fmt.Errorf("%w: read the code, and push it to a branch", errNotKeptApart)
	case err != nil || object != "":
	case byCommitter:
		object, err = findRef(ctx, b.pollDir, src, ref)
	default:
		object, err = findOtherRef(ctx, b.pollDir, src, ref)
	}
	if err != nil {
		return err
	}
	m, release := b.mirror(tryoutMirrorOf(src.Repository))
	defer release()
	tip, err := m.fetch(ctx, src)
	if err == nil {
		err = m.obtain(ctx, src, object)
	}
	if err != nil {
		m.noteFailure(ctx, src, err)
		return err
	}
	if report.Commit, err = m.git(ctx, "rev-parse", "--verify", object+"^{commit}"); err != nil {
		return badCommit("%s is no commit", ref)
	}
	report.Base, err = m.newestOfBranchIn(ctx, tip, report.Commit)
	return err
}

// findOtherRef is findRef for the full name of a ref that a forge has made, such as a pull request's.
func findOtherRef(ctx context.Context, dir string, src *api.Source, ref string) (string, error) {
	found, err := remoteRefs(ctx, dir, src.Repository, "--refs", ref)
	if err == nil && found[ref] == "" {
		err = badCommit("the repository has no ref %s: a pull request is refs/pull/NUMBER/head, or on GitLab refs/merge-requests/NUMBER/head", ref)
	}
	return found[ref], err
}
