package builder

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// This file works out what a branch looks like without some of its commits. It does so in the mirror and not in a checkout,
// so nothing that a build has written can take part.

const fleetwaveEmail = "fleetwave@localhost"

var fleetwaveAsAuthor = []string{
	"GIT_AUTHOR_NAME=Fleetwave", "GIT_AUTHOR_EMAIL=" + fleetwaveEmail,
	"GIT_COMMITTER_NAME=Fleetwave", "GIT_COMMITTER_EMAIL=" + fleetwaveEmail,
}

const (
	// shortestName is the length to which git abbreviates a commit's id in a small repository.
	shortestName = 7
	// maxFilesFollowed is how many of a culprit's files are watched for a fix. They must fit into a command's arguments.
	maxFilesFollowed = 250
)

var errConflict = errors.New("the changes conflict")

// conflictsWith is the error for a tree that some commits cannot be taken out of. It lists them.
type conflictsWith []string

func (c conflictsWith) Error() string {
	return fmt.Sprintf("it cannot be built without commit %s, since the changes conflict", fleet.Short(c[0]))
}

// commitsAfter returns the branch from a job's culprit to the tip, oldest first and described. It follows the commits that
// the controllers know as far as they go, so that a revert speaks of the same commits as they do.
func (m *mirror) commitsAfter(ctx context.Context, job *api.RevertJob, tip string) (later []commit, err error) {
	last := job.Culprit.Commit
	descendants, err := m.descendants(ctx, last, tip)
	if err != nil {
		return nil, err
	}
	for _, id := range job.Later {
		if c, found := descendants[id]; found {
			later, last = append(later, c), id
		}
	}
	unreported, err := m.line(ctx, last, tip)
	if err != nil {
		return nil, err
	}
	later = append(later, unreported...)
	before := job.Culprit.Commit
	for _, c := range later {
		if err := m.describe(ctx, c, before); err != nil {
			return nil, err
		}
		if slices.Contains(c.Reverts, job.Culprit.Commit) {
			if err := m.checkReverts(ctx, job.Service.GetSource().GetPaths(), c, before); err != nil {
				return nil, err
			}
		}
		before = c.Id
	}
	return later, nil
}

// possibleFixes returns commits after a job's FixesAfter that touch a file of its culprit or name it, oldest first. They are the newest
// few of each kind, since a round that reaches those has all earlier ones too.
func (m *mirror) possibleFixes(ctx context.Context, job *api.RevertJob, later []commit) ([]string, error) {
	later = later[slices.IndexFunc(later, func(c commit) bool { return c.Id == job.FixesAfter })+1:]
	if job.FixesAfter == "" || len(later) == 0 {
		return nil, nil
	}
	files, err := m.changedFiles(ctx, job.Service.Source.Paths, job.Culprit.Before, job.Culprit.Commit)
	if err != nil {
		return nil, err
	}
	since := []string{"rev-list", later[len(later)-1].Id, "^" + job.Culprit.Commit}
	naming, err := m.git(ctx, append(since, "--fixed-strings", "--grep="+job.Culprit.Commit[:shortestName], "--")...)
	var touching string
	if err == nil && len(files) > 0 {
		args := append(since, "--")
		for _, file := range files[:min(len(files), maxFilesFollowed)] {
			args = append(args, ":(literal)"+file)
		}
		touching, err = m.git(ctx, args...)
	}
	newest := func(list string) []string {
		ids := listedIn(list, later)
		return ids[max(0, len(ids)-fleet.MaxPossibleFixes):]
	}
	return listedIn(strings.Join(slices.Concat(newest(naming), newest(touching)), " "), later), err
}

// listedIn returns the ids of those commits that are in a list which git has printed, or have merged one that is.
func listedIn(list string, commits []commit) (ids []string) {
	found := setOf(strings.Fields(list))
	for _, c := range commits {
		if found[c.Id] || slices.ContainsFunc(c.Merged, func(id string) bool { return found[id] }) {
			ids = append(ids, c.Id)
		}
	}
	return ids
}

// undoCulprit returns the tree of the tip without a culprit, and the changes that this takes out: the culprit's, and then
// those of the later commits that have to go with it.
func (m *mirror) undoCulprit(ctx context.Context, job *api.RevertJob, later []commit, tip string) (string, []*api.Change, error) {
	culprit := job.Culprit
	undone := []*api.Change{culprit}
	if tree, undone, err := m.undoFromTip(ctx, job, later, tip); !errors.Is(err, errConflict) {
		return tree, undone, err
	}

	// Start again from before the culprit, and repeat each later commit. Those that no longer apply depend on the culprit, or
	// on another that does.
	tree, before := culprit.Before+"^{tree}", culprit.Commit
	for _, c := range later {
		next, err := m.repeat(ctx, tree, before, c, undone)
		conflicts, gone := errors.Is(err, errConflict) || err == nil && slices.Contains(job.Dependants, c.Id), false
		if conflicts {
			gone, err = m.whollyReverted(ctx, later, before, c.Id)
		}
		switch {
		case err != nil:
			return "", nil, err
		case !conflicts:
			tree = next
		case gone:
		case c.revertedFor() != "":
			return "", nil, refuse("it conflicts with %s, which reverts another culprit: revert it by hand", fleet.Short(c.Id))
		case slices.Contains(job.Live, c.Id):
			return "", nil, refuse("the revert would also take out %s, which is live: merge a fix, or revert it by hand", fleet.Short(c.Id))
		default:
			undone = append(undone, &api.Change{Commit: c.Id, Before: before})
		}
		before = c.Id
	}
	return tree, undone, nil
}

// undoFromTip is undoCulprit if only the known dependants have to go. It takes them out newest first, as the builds that lack them have.
func (m *mirror) undoFromTip(ctx context.Context, job *api.RevertJob, later []commit, tip string) (tree string, undone []*api.Change, err error) {
	undone = []*api.Change{job.Culprit}
	before := job.Culprit.Commit
	// A dependant is gone already only if its revert stays.
	staying := slices.DeleteFunc(slices.Clone(later), func(c commit) bool { return slices.Contains(job.Dependants, c.Id) })
	for _, c := range later {
		if slices.Contains(job.Dependants, c.Id) {
			switch gone, err := m.whollyReverted(ctx, staying, before, c.Id); {
			case err != nil:
				return "", nil, err
			case gone:
			case c.revertedFor() != "" || slices.Contains(job.Live, c.Id):
				return "", nil, errConflict
			default:
				undone = append(undone, &api.Change{Commit: c.Id, Before: before})
			}
		}
		before = c.Id
	}
	tree = tip
	for i, change := range slices.Backward(undone) {
		if tree, err = m.undo(ctx, nil, tree, tip, change, undone[i+1:]...); err != nil {
			return "", nil, err
		}
	}
	return tree, undone, nil
}

// whollyReverted reports whether one of some commits says that it reverts a change, and has indeed nothing of it left to undo.
func (m *mirror) whollyReverted(ctx context.Context, later []commit, before, id string) (bool, error) {
	for _, revert := range later {
		if !slices.Contains(revert.Reverts, id) {
			continue
		}
		tree, err := m.applyChange(ctx, revert.Id, id, before)
		if errors.Is(err, errConflict) {
			continue
		} else if err != nil {
			return false, err
		}
		if same, err := m.sameFiles(ctx, revert.Id, tree); same || err != nil {
			return same, err
		}
	}
	return false, nil
}

// sameFiles reports whether two commits or trees have the same files.
func (m *mirror) sameFiles(ctx context.Context, a, b string) (bool, error) {
	changed, err := m.changedFiles(ctx, nil, a, b)
	return err == nil && len(changed) == 0, err
}

func records(commits []commit) (all []*api.Commit) {
	for _, c := range commits {
		all = append(all, c.Commit)
	}
	return all
}

// without returns a commit, on no branch, that is like the given one but lacks some changes. Every builder makes the same
// commit, whenever it does so. The given commit may be one of those changes, or come before some of them.
//
// Its parent is from before the oldest of the changes. People make hotfixes on top of it, and git would otherwise take the merge of one
// for a decision to remove those changes from the branch.
func (m *mirror) without(ctx context.Context, src *api.Source, commit string, changes []*api.Change) (string, error) {
	if err := m.obtain(ctx, src, commit); err != nil || len(changes) == 0 {
		return commit, err
	}
	src, err := m.sourceAt(ctx, src, commit)
	if err != nil {
		return "", err
	}
	tree, parent, list := commit, commit, ""
	var conflicts conflictsWith
	var gone []*api.Change
	for _, change := range slices.Backward(changes) {
		if change.Before == "" { // The controllers know no earlier commit.
			change = &api.Change{Commit: change.Commit, Before: change.Commit + "^"}
			if m.has(ctx, change.Commit) && !m.has(ctx, change.Before) { // Nothing can do without the repository's first commit.
				conflicts = append(conflicts, change.Commit)
				continue
			}
		}
		list = "  " + change.Commit + "\n" + list
		contained, err := m.contains(ctx, commit, change.Commit)
		undone := tree
		if contained {
			undone, err = m.undo(ctx, src.Paths, tree, commit, change, gone...)
			if errors.Is(err, errConflict) && len(src.Paths) > 0 {
				undone, err = m.undoWithin(ctx, src.Paths, tree, commit, change, gone)
			}
			gone, parent = append(gone, change), change.Before
		}
		switch {
		case errors.Is(err, errConflict):
			conflicts = append(conflicts, change.Commit)
		case err != nil:
			return "", err
		default:
			tree = undone
		}
	}
	if conflicts != nil {
		return "", conflicts
	}
	seconds, err := m.git(ctx, "log", "-1", "--no-show-signature", "--format=%ct", commit, "--")
	if err != nil {
		return "", err
	}
	date := "@" + seconds + " +0000"
	message := fmt.Sprintf("Build %s without commits that are or may be bad\n\nThese are left out:\n%s\n%s%s\n", fleet.Short(commit), list, standsForTrailer, commit)
	account := m.account().with(fleetwaveAsAuthor...).with("GIT_AUTHOR_DATE="+date, "GIT_COMMITTER_DATE="+date)
	return account.git(ctx, m.dir, "commit-tree", "-p", parent, "-m", message, tree+"^{tree}")
}

const standsForTrailer = "Fleetwave-Stands-For: "

var standsForLine = regexp.MustCompile(`(?m)^` + standsForTrailer + `([0-9a-f]{40,64})$`)

// standsFor returns the commits of the branch from which the method without has made any of some commits, if they are here.
func (m *mirror) standsFor(ctx context.Context, revisions ...string) (originals []string, err error) {
	commits, err := m.log(ctx, revisions...)
	for _, c := range commits {
		found := standsForLine.FindStringSubmatch(c.body)
		if found == nil || !m.has(ctx, found[1]) {
			continue
		}
		// A squash quotes such a commit's message, and a rebase copies it. Both have another committer.
		if committer, err := m.gitOnce(ctx, "log", "-1", "--no-show-signature", "--format=%ce", c.Id, "--"); err != nil {
			return nil, err
		} else if committer == fleetwaveEmail {
			originals = append(originals, found[1])
		}
	}
	return originals, err
}

// undoWithin is undo, but leaves alone the files outside some paths that have been edited since.
func (m *mirror) undoWithin(ctx context.Context, paths []string, tree, id string, change *api.Change, gone []*api.Change) (string, error) {
	all, err1 := m.changedFiles(ctx, nil, change.Before, change.Commit)
	own, err2 := m.changedFiles(ctx, paths, change.Before, change.Commit)
	later, err3 := m.changedFiles(ctx, nil, change.Commit, tree)
	isOwn, edited := setOf(own), setOf(later)
	foreign := slices.DeleteFunc(all, func(file string) bool { return isOwn[file] || !edited[file] })
	if err := errors.Join(err1, err2, err3); err != nil {
		return "", err
	} else if len(foreign) == 0 || len(foreign) > maxForeignFiles {
		return "", errConflict
	}
	// The change is given a parent that has its edits to those files already.
	const script = `export GIT_INDEX_FILE="$GIT_DIR/index.$$"; trap 'rm -f "$GIT_INDEX_FILE"' EXIT; to=$1; shift; git read-tree "$0" &&
		git --literal-pathspecs diff-tree -p --binary "$0" "$to" -- "$@" | git apply --cached --whitespace=nowarn && git write-tree`
	var out, stderr strings.Builder
	if err := m.account().run(ctx, m.dir, &out, &stderr, append([]string{"sh", "-c", script, change.Before, change.Commit}, foreign...)...); err != nil {
		return "", gitError{"apply", err, stderr.String()}
	}
	before, err := m.commitTree(ctx, strings.TrimSpace(out.String()), change.Before, "-m", "before")
	if err != nil {
		return "", err
	}
	return m.undo(ctx, paths, tree, id, &api.Change{Commit: change.Commit, Before: before}, gone...)
}

// maxForeignFiles keeps a command line short.
const maxForeignFiles = 1000

// lessRevertedParts returns a commit like a merge, but without those of its commits that have been reverted by the time of a later one.
// To undo those a second time would take them from whoever has landed them again. Reverts among the changes that are gone do not count.
func (m *mirror) lessRevertedParts(ctx context.Context, id string, merge *api.Change, gone []*api.Change) (string, error) {
	parts, err := m.log(ctx, merge.Commit, "^"+merge.Before)
	if err != nil || len(parts) < 2 {
		return merge.Commit, err
	}
	claimed, err := m.log(ctx, "--no-merges", "--grep=This reverts commit", id, "^"+merge.Commit)
	if err != nil {
		return "", err
	}
	left := merge.Commit
	for _, c := range claimed {
		isPart := func(named string) bool {
			return slices.ContainsFunc(parts, func(part commit) bool { return strings.HasPrefix(part.Id, named) })
		}
		if named := revertedIn(c.message); len(named) != 1 || !isPart(named[0]) {
			continue
		} else if stays, err := m.outside(ctx, c.Id, gone); err != nil {
			return "", err
		} else if !stays {
			continue
		}
		tree, err := m.applyChange(ctx, left, c.firstParent(), c.Id)
		if err != nil {
			return "", err
		}
		if left, err = m.commitTree(ctx, tree, left, "-m", "left"); err != nil {
			return "", err
		}
	}
	return left, nil
}

// applyChange makes in a tree the change that leads from one commit to another, and returns the new tree.
func (m *mirror) applyChange(ctx context.Context, tree, from, to string) (string, error) {
	// Git can be told a merge's base only from version 2.40, so both sides are made children of it.
	ours, err := m.commitTree(ctx, tree, from, "-m", "ours")
	if err != nil {
		return "", err
	}
	theirs, err := m.commitTree(ctx, to, from, "-m", "theirs")
	if err != nil {
		return "", err
	}
	return m.merge(ctx, ours, theirs)
}

// merge returns the tree that merging two commits gives, under the attributes of the first.
func (m *mirror) merge(ctx context.Context, ours, theirs string, options ...string) (string, error) {
	account, dir := m.account(), m.dir
	if attributes, err := m.attributesOf(ctx, ours); err != nil {
		return "", err
	} else if attributes != "" {
		if account, err = withOwnUnion(account.with("GIT_WORK_TREE=" + attributes)); err != nil {
			return "", err
		}
		dir = attributes
	}
	merged, err := account.git(ctx, dir, slices.Concat([]string{"merge-tree", "--write-tree"}, options, []string{ours, theirs})...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		return "", errConflict
	} else if err != nil && strings.Contains(err.Error(), "unknown rev --write-tree") { // Older versions take the option for a commit.
		return "", refuse("builders need git 2.38 or later")
	}
	return merged, err
}

// commitTree makes a commit of a tree, or of another commit's tree. The options give the message. The builder's environment
// may name another author.
func (m *mirror) commitTree(ctx context.Context, tree, parent string, options ...string) (string, error) {
	account := m.account()
	account.env = slices.Concat(fleetwaveAsAuthor, account.env)
	return account.git(ctx, m.dir, append([]string{"commit-tree", "-p", parent, tree + "^{tree}"}, options...)...)
}

// checkReverts removes from what a commit says that it reverts every change of which something is still there in a service's paths.
func (m *mirror) checkReverts(ctx context.Context, paths []string, c commit, before string) error {
	if before == "" {
		return nil
	}
	// Fleetwave's own reverts are whole. Anybody can copy their message, so it is believed only of one who may change the service.
	if c.revertedFor() != "" {
		if changed, err := m.changedFiles(ctx, paths, before, c.Id); err != nil || len(changed) > 0 {
			return err
		}
	}
	left := map[string]bool{}
	for ids := range slices.Chunk(c.Reverts, maxReverts) {
		// Nothing remains of a commit that the repository does not have.
		found, err := m.log(ctx, append([]string{"--no-walk", "--ignore-missing"}, ids...)...)
		if err != nil {
			return err
		}
		for _, reverted := range found {
			if left[reverted.Id], err = m.remainsAfter(ctx, paths, &api.Change{Commit: c.Id, Before: before}, reverted); err != nil {
				return err
			}
		}
	}
	c.Reverts = slices.DeleteFunc(c.Reverts, func(id string) bool { return left[id] })
	return nil
}

// remainsAfter reports whether a revert has left something of a commit's change in some paths. A merge may have been reverted
// to any of its parents.
func (m *mirror) remainsAfter(ctx context.Context, paths []string, revert *api.Change, reverted commit) (remains bool, err error) {
	id := reverted.Id
	for _, parent := range reverted.parents {
		changed, err := m.changedFiles(ctx, paths, parent, id)
		if err != nil {
			return false, err
		} else if len(changed) == 0 {
			continue
		}
		tree, err := m.applyChange(ctx, revert.Commit, id, parent)
		if _, oldGit := errors.AsType[refusal](err); oldGit || errors.Is(err, errConflict) {
			// Git cannot tell, as when later commits have changed the same lines or those beside them.
			remains, err = m.remainsInLines(ctx, paths, changed, &api.Change{Commit: id, Before: parent}, revert)
		} else if err == nil {
			changed, err = m.changedFiles(ctx, paths, revert.Commit, tree)
			remains = len(changed) > 0
		}
		if err != nil || !remains {
			return false, err
		}
	}
	return remains, nil
}

// remainsInLines reports whether a revert has left alone one of the files of a change, or some of its lines in one.
func (m *mirror) remainsInLines(ctx context.Context, paths, files []string, change, revert *api.Change) (bool, error) {
	touched, err := m.changedFiles(ctx, paths, revert.Before, revert.Commit)
	if err != nil {
		return false, err
	}
	different, err := m.changedFiles(ctx, paths, change.Before, revert.Commit)
	if err != nil {
		return false, err
	}
	wasTouched, differs := setOf(touched), setOf(different)
	versions := []string{change.Before, change.Commit, revert.Before, revert.Commit}
	for _, file := range files {
		if !differs[file] {
			continue // It is as it was before the change.
		} else if !wasTouched[file] {
			return true, nil
		}
		var steps [3]diff
		for i := range steps {
			if steps[i], err = m.diff(ctx, file, versions[i], versions[i+1]); err != nil {
				return false, err
			}
		}
		if leavesPart(steps[0], steps[1], steps[2]) {
			return true, nil
		}
	}
	return false, nil
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}
