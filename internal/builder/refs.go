package builder

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// A build that leaves commits out is of a commit that Fleetwave has made. This file puts such commits in the repository, so
// that whatever ships can be fetched. Their refs are named refs/fleetwave/DAY/ID. A remote lists only the names and ids of
// its refs, so the day in the name is what tells their age.

const (
	ownRefs         = "refs/fleetwave/"
	ownRefLife      = 30 * 24 * time.Hour
	treeBranches    = "refs/heads/" + fleet.TreeBranches
	treeBranchLife  = 2 * 24 * time.Hour
	removeRefsEvery = time.Hour
	// maxRefsPerPush keeps a command line short. The others are removed the next time.
	maxRefsPerPush = 500
)

// pushOwnCommits gives each commit a ref in the repository, under ownRefs or treeBranches.
func (b *builder) pushOwnCommits(ctx context.Context, m *mirror, src *api.Source, under string, commits ...string) error {
	if !fleet.MayPush(src) {
		return errors.New("source.on_culprit is wait, and source.hold is not set")
	}
	var refspecs []string
	for _, id := range commits {
		refspecs = append(refspecs, id+":"+under+clock.Wall().UTC().Format(time.DateOnly)+"/"+id)
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	if b.pushOwnRefs(ctx, m, src, refspecs) == nil {
		return nil
	}
	// Of two builders that create the same ref at once, one fails. The second time it finds nothing left to do.
	return b.pushOwnRefs(ctx, m, src, refspecs)
}

func (b *builder) keepRemovingOldRefs(ctx context.Context, service string, src *api.Source) {
	m, release := b.mirror(src.Repository)
	defer release()
	for fleet.MayPush(src) && wait.Sleep(ctx, removeRefsEvery) {
		if err := b.removeOldRefs(ctx, m, src); err != nil && ctx.Err() == nil {
			b.log.Warn("cannot remove the old refs under "+ownRefs, "service", service, "err", err)
		}
	}
}

func (b *builder) removeOldRefs(ctx context.Context, m *mirror, src *api.Source) error {
	var deletions []string
	for under, life := range map[string]time.Duration{ownRefs: ownRefLife, treeBranches: treeBranchLife} {
		refs, err := remoteRefs(ctx, b.dir, src.Repository, "--refs", under+"*")
		if err != nil {
			return err
		}
		for ref := range refs {
			if isOlder(ref, under, life) {
				deletions = append(deletions, ":"+ref)
			}
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	if _, err := m.fetch(ctx, src); err != nil { // Git pushes only from a repository, and the mirror may not exist yet.
		return err
	}
	return b.pushOwnRefs(ctx, m, src, deletions[:min(len(deletions), maxRefsPerPush)])
}

func (b *builder) pushOwnRefs(ctx context.Context, m *mirror, src *api.Source, refspecs []string) error {
	address, login, err := b.pushLogin(src)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	args := append([]string{"push", "--quiet", "--no-follow-tags", "--no-verify", "--", address}, refspecs...)
	_, err = m.account().with(login...).git(ctx, m.dir, args...)
	return err
}

func isOlder(ref, under string, life time.Duration) bool {
	name, own := strings.CutPrefix(ref, under)
	day, _, _ := strings.Cut(name, "/")
	pushed, err := time.Parse(time.DateOnly, day)
	return own && err == nil && clock.Wall().Sub(pushed) > life
}

// pushForCI pushes a job's trees as branches, in place of building them. Each gets a new commit, so that CI builds it afresh.
func (b *builder) pushForCI(ctx context.Context, m *mirror, job *api.ClaimCommitResponse, result *api.FinishCommitRequest) error {
	revisions, err := revisionsToBuild(ctx, m, job)
	if err != nil {
		return err
	}
	for _, revision := range revisions {
		message := fmt.Sprintf("Build a tree of %s, to judge or ship %s\n\nRequest: %s", job.Service.Name, fleet.Short(job.Commit.Id), rand.Text())
		made, err := m.commitTree(ctx, revision, revision, "-m", message)
		if err != nil {
			return err
		}
		result.Pushed = append(result.Pushed, made)
	}
	if len(job.LeaveOut) > 0 {
		if err := b.pushOwnCommits(ctx, m, job.Service.Source, ownRefs, result.Pushed[0]); err != nil {
			return err
		}
		result.BuiltFrom = result.Pushed[0]
	}
	return b.pushOwnCommits(ctx, m, job.Service.Source, treeBranches, result.Pushed...)
}
