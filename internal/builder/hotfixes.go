package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file builds a service's hotfix, and afterwards looks for its change on the branch. Only an admin can order one, so its code is
// trusted as the branch's is, and it is built as warm.

const (
	// afterHotfixSetback is longer than a claim lives, so that another builder gets the next try.
	afterHotfixSetback = 6 * time.Second
	// maxHotfixSetbacks is how often one builder tries, before it tells the operator who is waiting.
	maxHotfixSetbacks = 3
)

// tendHotfixes acts on each listing of a service that has work for builders in its hotfix.
func (b *builder) tendHotfixes(ctx context.Context, w *watcher) {
	failures, setbacks := retryLog{log: b.log.With("service", w.service), what: "working on the hotfix"}, map[string]int{}
	var searched [3]string
	for {
		var listed *api.GetServiceResponse
		select {
		case <-ctx.Done():
			return
		case listed = <-w.hotfixes:
		}
		var err error
		switch h := listed.HotfixForBuilders; {
		case h.Build == "":
			if err = b.buildHotfix(ctx, listed.Service, h); err == nil || errors.Is(err, errClaimLost) {
				continue
			}
			setbacks[h.Id]++
			if failure := finalFailure(err, setbacks[h.Id]); failure != "" || setbacks[h.Id] >= maxHotfixSetbacks {
				_, err = call(ctx, b.controllers.ReportHotfix, &api.HotfixReport{Service: w.service, Hotfix: h.Id, Failure: cmp.Or(failure, summarize(err))})
			}
		case listed.Head != "" && searched != [3]string{h.Id, h.SearchAfter, listed.Head}:
			if err = b.reportCarriers(ctx, listed, h); err == nil {
				searched = [3]string{h.Id, h.SearchAfter, listed.Head}
			}
		}
		if failures.note(ctx, err); err != nil {
			wait.Sleep(ctx, afterHotfixSetback)
		}
	}
}

// buildHotfix returns errClaimLost unless this builder gets the job, and keeps it.
func (b *builder) buildHotfix(ctx context.Context, service *api.Service, h *api.Hotfix) error {
	claim := &api.ExtendClaimRequest{Service: service.Name, Job: fleet.HotfixJobPrefix + h.Id}
	if answer, err := call(ctx, b.controllers.ExtendClaim, claim); err != nil || answer.Lost {
		return errClaimLost
	}
	ctx, release := b.keepClaim(ctx, claim)
	defer release()
	report := &api.HotfixReport{Service: service.Name, Hotfix: h.Id, Commit: h.Commit}
	err := b.fetchHotfix(ctx, service.Source, h, report)
	if err == nil && h.Commit == "" {
		_, err = call(ctx, b.controllers.ReportHotfix, report)
	}
	if err == nil && b.hasLost(ctx, claim) { // The controllers may have refused that commit.
		return errClaimLost
	}
	if err == nil {
		b.log.Info("building a hotfix", "service", service.Name, "ref", h.Ref, "commit", fleet.Short(report.Commit))
		var result api.FinishCommitRequest
		err = b.buildWithLog(ctx, &api.ClaimCommitResponse{Service: service, Commit: &api.Commit{Id: report.Commit}, Job: claim.Job}, &result)
		report.Build = result.Build
	}
	if err == nil {
		_, err = call(ctx, b.controllers.ReportHotfix, report)
	}
	if err != nil && (ctx.Err() != nil || connect.CodeOf(err) == connect.CodeFailedPrecondition) {
		return errClaimLost
	}
	return err
}

// fetchHotfix brings a hotfix's commit into the mirror. If the controllers have yet to learn which that is, it says so in the report.
func (b *builder) fetchHotfix(ctx context.Context, src *api.Source, h *api.Hotfix, report *api.HotfixReport) (err error) {
	m, release := b.mirror(src.Repository)
	defer release()
	if h.Commit != "" {
		return m.obtain(ctx, src, h.Commit)
	}
	object, err := findRef(ctx, b.pollDir, src, h.Ref)
	if err != nil {
		return err
	}
	tip, err := m.fetch(ctx, src)
	if err == nil {
		err = m.obtain(ctx, src, object)
	}
	if err != nil {
		return err
	}
	if report.Commit, err = m.git(ctx, "rev-parse", "--verify", object+"^{commit}"); err != nil {
		return badCommit("%s is no commit", h.Ref)
	}
	if report.Base, err = m.newestOfBranchIn(ctx, tip, report.Commit); err != nil {
		return err
	} else if report.Base == report.Commit {
		return badCommit("%s is on the branch: send it ahead with `fleetwave ship --commit %s`", h.Ref, fleet.Short(report.Commit))
	}
	report.From = report.Base
	if h.Live != "" && m.has(ctx, h.Live) {
		if report.BaseIsLive, err = m.contains(ctx, h.Live, report.Base); err != nil {
			return err
		}
	}
	if h.OnTopOf == "" {
		return nil
	}
	if report.OnTop, err = m.includes(ctx, report.Commit, h.OnTopOf); err != nil || !report.OnTop {
		return err
	}
	// Hosts may run a commit that Fleetwave has made. What that leaves out is no part of the fix.
	onTheBranch, err := m.includes(ctx, report.Base, h.From)
	if !onTheBranch {
		report.From = h.From
	}
	return err
}

// findRef returns what a branch or a tag points to. No other ref will do, since on a public forge anybody can make those of pull requests.
func findRef(ctx context.Context, dir string, src *api.Source, ref string) (string, error) {
	found, err := remoteRefs(ctx, dir, src.Repository, "--refs", ref)
	branch, tag := found["refs/heads/"+strings.TrimPrefix(ref, "refs/heads/")], found["refs/tags/"+strings.TrimPrefix(ref, "refs/tags/")]
	switch {
	case err != nil:
		return "", err
	case branch == "" && tag == "":
		return "", badCommit("the repository has no branch or tag called %s: push it first", ref)
	case branch != "" && tag != "":
		return "", badCommit("%[1]s is both a branch and a tag: give refs/heads/%[1]s or refs/tags/%[1]s", ref)
	}
	return branch + tag, nil
}

// newestOfBranchIn returns the newest commit up to a tip that another commit contains. It follows first parents.
// A commit that Fleetwave has made counts as the one that it stands for.
func (m *mirror) newestOfBranchIn(ctx context.Context, tip, commit string) (string, error) {
	originals, err := m.standsFor(ctx, commit, "^"+tip)
	if err != nil {
		return "", err
	}
	lacking, err := m.log(ctx, append([]string{"--first-parent", tip, "--not", commit}, originals...)...)
	switch {
	case err != nil:
		return "", err
	case len(lacking) == 0:
		return tip, nil
	case lacking[0].firstParent() == "":
		return "", badCommit("commit %s has nothing in common with the branch", fleet.Short(commit))
	}
	return lacking[0].firstParent(), nil
}

// reportCarriers tells the controllers which commits up to their head have brought a hotfix's change, if any have.
func (b *builder) reportCarriers(ctx context.Context, listed *api.GetServiceResponse, h *api.Hotfix) error {
	src := listed.Service.Source
	m, release := b.mirror(src.Repository)
	defer release()
	if err := errors.Join(m.obtain(ctx, src, listed.Head), m.obtain(ctx, src, h.Commit)); err != nil {
		return err
	}
	carriers, err := m.findCarriers(ctx, h, listed.Head)
	if err != nil {
		return fmt.Errorf("looking for the change of %s on the branch: %w", h.Ref, err)
	} else if len(carriers) > 0 {
		_, err = call(ctx, b.controllers.ReportHotfix, &api.HotfixReport{Service: listed.Service.Name, Hotfix: h.Id, Carriers: carriers})
	}
	return err
}

// findCarriers returns the first commit that completes a hotfix's change: a merge of it, a squash, or the last of its cherry-picks. Before that
// come those that may have brought a part of it. Only the files count: a merge or a pick can name the hotfix, and leave its change out.
func (m *mirror) findCarriers(ctx context.Context, h *api.Hotfix, head string) (carriers []string, err error) {
	originals, err := m.standsFor(ctx, "-1", h.From)
	if err != nil {
		return nil, err
	}
	line, err := m.log(ctx, append([]string{"--first-parent", head, "--not", h.From, cmp.Or(h.SearchAfter, h.From)}, originals...)...)
	if err != nil {
		return nil, err
	}
	own, err := m.log(ctx, "--no-merges", h.Commit, "^"+h.From)
	if err != nil {
		return nil, err
	}
	touching, err := m.touchingFilesOf(ctx, h, head)
	if err != nil {
		return nil, err
	}
	for _, c := range line {
		if !touching[c.Id] {
			continue
		}
		isPart := slices.ContainsFunc(own, func(part commit) bool { return part.Id == c.Id || isPickOf(c, part) || isPickOf(part, c) })
		for _, part := range own {
			if brings, err := m.brings(ctx, c, part.firstParent(), part.Id); err != nil {
				return nil, err
			} else if brings {
				isPart = true
			}
		}
		completes, err := m.brings(ctx, c, h.From, h.Commit)
		if err != nil || completes {
			return append(carriers, c.Id), err
		} else if isPart {
			carriers = append(carriers, c.Id)
		}
	}
	return nil, nil
}

// touchingFilesOf returns the commits of the branch that change any file of a hotfix. No other need be looked into.
func (m *mirror) touchingFilesOf(ctx context.Context, h *api.Hotfix, head string) (map[string]bool, error) {
	const maxFiles = 500 // With more, the command line could be too long.
	files, err := m.changedFiles(ctx, nil, h.From, h.Commit)
	if err != nil {
		return nil, err
	} else if len(files) > maxFiles {
		files = nil
	}
	ids, err := m.git(ctx, append([]string{"--literal-pathspecs", "rev-list", "--first-parent", head, "^" + h.From, "--"}, files...)...)
	return setOf(strings.Fields(ids)), err
}

// isPickOf goes by the line that `git cherry-pick -x` adds.
func isPickOf(c, original commit) bool {
	return strings.Contains(c.body, "(cherry picked from commit "+original.Id+")")
}

// brings reports whether to make the change between two commits would do nothing after c, and something before it.
func (m *mirror) brings(ctx context.Context, c commit, from, to string) (bool, error) {
	if c.firstParent() == "" {
		return false, nil
	}
	has := func(id string) (bool, error) {
		changed, err := m.applyChange(ctx, id, from, to)
		if errors.Is(err, errConflict) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		return m.sameFiles(ctx, id, changed)
	}
	if hasIt, err := has(c.Id); err != nil || !hasIt {
		return false, err
	}
	hadIt, err := has(c.firstParent())
	return !hadIt, err
}
