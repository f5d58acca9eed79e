package builder

import (
	"context"
	"errors"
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
	removeRefsEvery = time.Hour
	// maxRefsPerPush keeps a command line short. The others are removed the next time.
	maxRefsPerPush = 500
)

// mayPush reports whether a service has let Fleetwave write to its repository.
func mayPush(src *api.Source) bool { return fleet.RevertsCulprits(src) || fleet.HoldsCommits(src) }

// pushOwnCommits gives each commit a ref in the repository.
func (b *builder) pushOwnCommits(ctx context.Context, m *mirror, src *api.Source, commits ...string) error {
	if !mayPush(src) {
		return errors.New("source.on_culprit is wait, and source.hold is not set")
	}
	var refspecs []string
	for _, id := range commits {
		refspecs = append(refspecs, id+":"+ownRefs+clock.Wall().UTC().Format(time.DateOnly)+"/"+id)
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
	for mayPush(src) && wait.Sleep(ctx, removeRefsEvery) {
		if err := b.removeOldRefs(ctx, m, src); err != nil && ctx.Err() == nil {
			b.log.Warn("cannot remove the old refs under "+ownRefs, "service", service, "err", err)
		}
	}
}

func (b *builder) removeOldRefs(ctx context.Context, m *mirror, src *api.Source) error {
	refs, err := remoteRefs(ctx, b.dir, src.Repository, "--refs", ownRefs+"*")
	if err != nil {
		return err
	}
	var deletions []string
	for ref := range refs {
		name, own := strings.CutPrefix(ref, ownRefs)
		day, _, _ := strings.Cut(name, "/")
		if pushed, err := time.Parse(time.DateOnly, day); own && err == nil && clock.Wall().Sub(pushed) > ownRefLife {
			deletions = append(deletions, ":"+ref)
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
