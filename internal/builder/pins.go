package builder

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file builds the ref of a pin. Nobody need have reviewed that code, so nothing that it writes may reach a build of the branch. It
// gets a workspace, a user and a home folder that last for that one build, and a checkout of its own. It can only read the shared cache.

// buildRef is build for such a job.
func (b *builder) buildRef(ctx context.Context, job *api.ClaimCommitResponse, result *api.FinishCommitRequest, log io.Writer) (err error) {
	src := job.Service.Source
	mirrors, releaseMirrors := b.mirrorsOf(src)
	defer releaseMirrors()
	m := mirrors[src.Repository]
	if result.RefCommit, result.Base, err = m.fetchRef(ctx, b.dir, src, job.Tree.Ref); err != nil {
		return err
	}
	fmt.Fprintf(log, "fleetwave: building %s, which is commit %s, on top of commit %s of the branch\n", job.Tree.Ref, result.RefCommit, fleet.Short(result.Base))

	space, release := b.workspace(job.Service.Name + "+" + rand.Text()[:8]) // No service has such a name, so it is removed once it is released.
	account, err := b.accountForRef(space, mirrors)
	if err == nil {
		account, err = b.cache.admit(job, space, account)
	}
	if err != nil {
		release()
		return err
	}
	tree := &checkout{mirror: m, account: account}
	a := attempt{builder: b, space: space, mirrors: mirrors, tree: tree, service: job.Service, commit: result.RefCommit, log: log, slots: b.slots, unmerged: true}
	a.processor = job.Processor
	awaitReady := func(context.Context) error { return nil }
	defer b.background.Go(func() { // Until a second region has the build, these files are its only spare copy.
		defer release()
		defer tree.close()
		ctx, cancel := context.WithTimeout(b.lifetime, publishTimeout)
		defer cancel()
		if err := awaitReady(ctx); err != nil && ctx.Err() == nil {
			b.log.Warn("a build did not reach two regions", "ref", job.Tree.Ref, "err", err)
		}
	})
	output, err := a.makeOutput(ctx)
	if err != nil {
		return err
	}

	// Only the builder itself writes the service's bases.
	ofBranch, releaseBranch := b.workspace(job.Service.Name)
	defer releaseBranch()
	publishing, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	if _, err := b.account(ofBranch.dir, nil); err != nil {
		return err
	}
	b.fetchBases(publishing, job.Service.Name, job.Processor, ofBranch, 1)
	untilReady, err := b.stores.publish(publishing, job, output, ofBranch.earlierFor(job.Processor).bases.Held())
	if err == nil {
		awaitReady, result.Build = untilReady, output.Manifest.ID()
	}
	return err
}

// movesCache matches the variables by which a builder's own environment may send a tool to a cache outside its home folder.
var movesCache = regexp.MustCompile(`(?i)^(\w*CACHE\w*|XDG_\w+_HOME|GOPATH|CARGO_HOME|CARGO_TARGET_DIR|GRADLE_USER_HOME)=`)

// accountForRef gives a ref a home folder of its own even without --build-user. That keeps tools from the branch's caches, though no
// code that seeks them out.
func (b *builder) accountForRef(space *workspace, mirrors map[string]*mirror) (account, error) {
	a, err := b.account(space.dir, mirrors)
	if err != nil || b.users != nil {
		return a, err
	}
	toolchains := "RUSTUP_HOME=" + cmp.Or(os.Getenv("RUSTUP_HOME"), filepath.Join(os.Getenv("HOME"), ".rustup"))
	a.env = slices.DeleteFunc(a.env, movesCache.MatchString)
	return a.with("HOME="+homeIn(space.dir), toolchains), a.mkdir(homeIn(space.dir))
}

var wholeCommitID = regexp.MustCompile(`^([0-9a-f]{40}|[0-9a-f]{64})$`)

// fetchRef returns the commit that a ref points to, and the newest commit of the branch that this contains. It moves no ref of the mirror
// but the branch's.
func (m *mirror) fetchRef(ctx context.Context, dir string, src *api.Source, ref string) (commit, base string, err error) {
	name, commit := "", ref
	if !wholeCommitID.MatchString(ref) {
		if name, commit, err = findRef(ctx, dir, src, ref); err != nil {
			return "", "", err
		}
	}
	tip, err := m.fetch(ctx, src)
	if err != nil {
		return "", "", err
	}
	if err := m.fetchObjectsOf(ctx, src, cmp.Or(name, commit), commit); name == "" && isUnknownObject(err) {
		return "", "", badCommit("the repository does not give out a commit %s: push it, and name its branch", commit)
	} else if err != nil {
		return "", "", err
	}
	if kind, err := m.git(ctx, "cat-file", "-t", commit); err != nil {
		return "", "", fmt.Errorf("%s has moved while it was being fetched: %w", ref, err)
	} else if kind != "commit" {
		return "", "", badCommit("%s is a %s, and no commit", ref, kind)
	}

	lacking, err := m.git(ctx, "rev-list", "--first-parent", "--parents", tip, "^"+commit, "--")
	if err != nil || lacking == "" {
		return commit, tip, err
	}
	oldest := strings.Fields(lacking[strings.LastIndex(lacking, "\n")+1:])
	if len(oldest) < 2 {
		return "", "", badCommit("%s has no commit in common with the branch %s", ref, src.Branch)
	}
	return commit, oldest[1], nil
}

func isUnknownObject(err error) bool {
	return err != nil && slices.ContainsFunc([]string{"not our ref", "unadvertised object", "couldn't find remote ref"}, func(words string) bool {
		return strings.Contains(err.Error(), words)
	})
}

// findRef returns the full name of a ref, and what it points to. A short name may be a branch's or a tag's, but not both.
func findRef(ctx context.Context, dir string, src *api.Source, ref string) (name, commit string, err error) {
	names := []string{"refs/heads/" + ref, "refs/tags/" + ref, "refs/" + ref}
	if strings.HasPrefix(ref, "refs/") {
		names = []string{ref}
	}
	const peeled = "^{}"
	patterns := slices.Clone(names)
	for _, name := range names {
		patterns = append(patterns, name+peeled)
	}
	found, err := remoteRefs(ctx, dir, src.Repository, "--quiet", patterns...)
	switch names = slices.DeleteFunc(names, func(name string) bool { return found[name] == "" }); {
	case err != nil:
		return "", "", err
	case len(names) == 0:
		return "", "", badCommit("the repository has no branch, tag or ref %s: push it first, or give a commit's whole id", ref)
	case len(names) > 1:
		return "", "", badCommit("%s could be %s: give the full name", ref, strings.Join(names, " or "))
	}
	return names[0], cmp.Or(found[names[0]+peeled], found[names[0]]), nil
}

// fetchObjectsOf fetches a ref or an id, unless the mirror has its commit.
func (m *mirror) fetchObjectsOf(ctx context.Context, src *api.Source, what, commit string) error {
	if m.has(ctx, commit) {
		return nil
	}
	if err := m.lock(ctx); err != nil {
		return err
	}
	defer m.mu.Unlock()
	return m.fetchLocked(ctx, src, what)
}

// A mergeSearch is one pin's change, and the commit after which it is looked for.
type mergeSearch struct{ pin, after string }

// unsearched reports whether the branch may have the change of some pin, which this builder has yet to look for up to a tip.
func (w *watcher) unsearched(tip string) bool {
	pins, _ := w.unmergedPins.Load().([]*api.Pin)
	return slices.ContainsFunc(pins, func(pin *api.Pin) bool { return w.searchedTo[mergeSearch{pin.Id, pin.MergedAfter}] != tip })
}

// reportMerges tells the controllers which commits up to their head have brought the changes of pins.
func (b *builder) reportMerges(ctx context.Context, w *watcher, m *mirror, head string) (failures error) {
	pins, _ := w.unmergedPins.Load().([]*api.Pin)
	searchedTo := map[mergeSearch]string{}
	report := &api.ObserveCommitsRequest{Service: w.service, After: head, MergedPins: map[string]string{}}
	for _, pin := range pins {
		search := mergeSearch{pin.Id, pin.MergedAfter}
		found, err := m.findMerge(ctx, w.source, pin, cmp.Or(w.searchedTo[search], pin.MergedAfter), head)
		var parts []string
		if err == nil && found != "" {
			parts, err = m.findParts(ctx, pin, found)
		}
		switch {
		case err != nil:
			failures = errors.Join(failures, fmt.Errorf("looking for the change of pin %s: %w", pin.Id, err))
		case found != "":
			report.MergedPins[pin.Id] = found
			report.MergedInParts = append(report.MergedInParts, &api.Pin{Id: pin.Id, MergedParts: parts})
		default:
			searchedTo[search] = head
		}
	}
	if w.searchedTo = searchedTo; len(report.MergedPins) == 0 {
		return failures
	}
	_, err := call(ctx, b.controllers.ObserveCommits, report)
	if err != nil && b.headHasMoved(ctx, w.service, head) {
		return failures
	}
	return errors.Join(failures, err)
}

// findMerge returns the first commit of the branch that brings a pin's change, or "". It looks only after a commit, if one is given.
func (m *mirror) findMerge(ctx context.Context, src *api.Source, pin *api.Pin, after, head string) (string, error) {
	base := pin.Base.GetCommit()
	if base == pin.RefCommit { // It was on the branch when it was built.
		if still, err := m.includes(ctx, head, base); err != nil || !still || pin.MergedAfter != "" {
			return "", err
		}
		return base, nil
	}
	if err := m.obtain(ctx, src, pin.RefCommit); err != nil {
		return "", err
	}
	own, err := m.log(ctx, "--no-merges", pin.RefCommit, "^"+base)
	if err != nil {
		return "", err
	}
	line, err := m.log(ctx, "--ignore-missing", "--first-parent", head, "^"+base, "^"+cmp.Or(after, base))
	if err != nil {
		return "", err
	}
	files, err := m.changedFiles(ctx, nil, base, pin.RefCommit)
	if err != nil {
		return "", err
	}
	descendants, err := m.descendants(ctx, pin.RefCommit, head)
	if err != nil {
		return "", err
	}
	contains := func(id string) bool { return id == pin.RefCommit || descendants[id].Commit != nil }
	for _, c := range line {
		if contains(c.Id) && !contains(c.firstParent()) {
			return c.Id, nil
		}
		if len(own) == 1 && (isPickOf(c, own[0]) || isPickOf(own[0], c)) {
			return c.Id, nil
		}
		if completes, err := m.completesChange(ctx, c, files, base, pin.RefCommit); err != nil || completes {
			return c.Id, err
		}
	}
	return "", nil
}

// findParts returns the commits before a merge without which that would not have all of a pin's change. Where git cannot tell, because
// of conflicts, it takes every commit that touches the change's files.
func (m *mirror) findParts(ctx context.Context, pin *api.Pin, merge string) (parts []string, err error) {
	base := pin.Base.GetCommit()
	line, err := m.log(ctx, "--first-parent", merge, "^"+base)
	if err != nil {
		return nil, err
	}
	files, err := m.changedFiles(ctx, nil, base, pin.RefCommit)
	if err != nil {
		return nil, err
	}
	isPart := func(c commit) (bool, error) {
		if touches, err := m.touchesAny(ctx, c, files); err != nil || !touches {
			return false, err
		}
		without, err := m.applyChange(ctx, merge, c.Id, c.firstParent())
		if errors.Is(err, errConflict) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		whole, err := m.hasChange(ctx, without, base, pin.RefCommit)
		return !whole, err
	}
	for _, c := range slices.DeleteFunc(line, func(c commit) bool { return c.Id == merge }) {
		if part, err := isPart(c); err != nil {
			return nil, err
		} else if part {
			parts = append(parts, c.Id)
		}
	}
	return parts, nil
}

// isPickOf goes by the line that `git cherry-pick -x` adds. Nothing else shows a pick whose conflicts somebody has resolved.
func isPickOf(c, original commit) bool {
	return strings.Contains(c.body, "(cherry picked from commit "+original.Id+")")
}

// completesChange reports whether making a change, which is to some files, would do nothing after a commit and something before it.
// That is so for a squash, and for the last of its cherry-picks.
func (m *mirror) completesChange(ctx context.Context, c commit, files []string, from, to string) (bool, error) {
	if touches, err := m.touchesAny(ctx, c, files); err != nil || !touches {
		return false, err
	}
	if hasIt, err := m.hasChange(ctx, c.Id, from, to); err != nil || !hasIt {
		return false, err
	}
	hadIt, err := m.hasChange(ctx, c.firstParent(), from, to)
	return !hadIt, err
}

func (m *mirror) touchesAny(ctx context.Context, c commit, files []string) (bool, error) {
	if c.firstParent() == "" {
		return false, nil
	}
	touched, err := m.changedFiles(ctx, nil, c.firstParent(), c.Id)
	wanted := setOf(files)
	return slices.ContainsFunc(touched, func(file string) bool { return wanted[file] }), err
}

// hasChange reports whether making a change in a tree would do nothing.
func (m *mirror) hasChange(ctx context.Context, tree, from, to string) (bool, error) {
	changed, err := m.applyChange(ctx, tree, from, to)
	if errors.Is(err, errConflict) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return m.sameFiles(ctx, tree, changed)
}
