package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// pollTimeout bounds asking a remote for its tip.
	pollTimeout = 20 * time.Second
	// maxMirrorFailures is how many consecutive failures make the builder assume that the mirror is damaged.
	maxMirrorFailures = 3

	maxTextBytes = 200 // the limit for a commit's subject or author
	// Of the commits that one merge brings in, the ids of the newest maxMerged are reported, and the subjects and authors of
	// the newest maxMergedInFull.
	maxMerged, maxMergedInFull = 250, 50

	tipRef = "refs/heads/tip"
)

// A mirror is a bare copy of one service's branch. Checkouts borrow its objects. The remote's address is never written
// into it, because an address can hold a password and the service's builds can read the mirror.
type mirror struct {
	dir string

	mu       sync.Mutex // held while fetching
	opened   bool       // the repository exists, and has no stale lock files
	failures int        // consecutive failures that were not the remote's
}

func (m *mirror) account() account { return self().with("GIT_DIR=" + m.dir) }

func (m *mirror) git(ctx context.Context, args ...string) (string, error) {
	return m.account().git(ctx, m.dir, args...)
}

// remoteTip asks the remote where the branch is, which costs it far less than a fetch.
func remoteTip(ctx context.Context, dir string, src *api.Source) (string, error) {
	tip, err := remoteBranch(ctx, dir, src, src.Branch)
	if err == nil && tip == "" {
		err = fmt.Errorf("the repository has no branch %q: push it, or correct source.branch", src.Branch)
	}
	return tip, err
}

// remoteBranch returns the tip of any branch of the remote, or "" if it has no such branch.
func remoteBranch(ctx context.Context, dir string, src *api.Source, branch string) (string, error) {
	ref := "refs/heads/" + branch
	refs, err := remoteRefs(ctx, dir, src, "--heads", ref)
	return refs[ref], err
}

// remoteRefs returns the ids of the remote's refs whose names end with a pattern. Kind is an option of ls-remote.
func remoteRefs(ctx context.Context, dir string, src *api.Source, kind, pattern string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	address, login := hideLogin(src.Repository)
	out, err := self().with(login...).git(ctx, dir, "ls-remote", kind, "--", address, pattern)
	refs := map[string]string{}
	for line := range strings.Lines(out) {
		id, name, _ := strings.Cut(strings.TrimSpace(line), "\t")
		refs[name] = id
	}
	return refs, err
}

// fetch brings the branch up to date, and returns its tip as of some moment after the call began.
func (m *mirror) fetch(ctx context.Context, src *api.Source) (tip string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.open(ctx); err != nil {
		return "", err
	}
	if err := m.fetchLocked(ctx, src, "+refs/heads/"+src.Branch+":"+tipRef); err != nil {
		return "", err
	}
	return m.git(ctx, "rev-parse", "--verify", tipRef)
}

func (m *mirror) fetchLocked(ctx context.Context, src *api.Source, refspec string) error {
	address, login := hideLogin(src.Repository)
	_, err := m.account().with(login...).git(ctx, m.dir, "fetch", "--quiet", "--no-tags", "--no-write-fetch-head", "--", address, refspec)
	if err != nil {
		m.opened = false // An interrupted fetch can leave lock files.
	}
	return err
}

// obtain fetches a commit unless it is here. A commit that a force push removed can often still be fetched by its id.
func (m *mirror) obtain(ctx context.Context, src *api.Source, commit string) error {
	if m.has(ctx, commit) {
		return nil
	}
	if _, err := m.fetch(ctx, src); err != nil || m.has(ctx, commit) {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.fetchLocked(ctx, src, commit)
}

func (m *mirror) has(ctx context.Context, commit string) bool {
	_, err := m.git(ctx, "cat-file", "-e", "--end-of-options", commit+"^{commit}")
	return err == nil
}

// open makes the repository if need be, and clears the locks that a killed git leaves.
func (m *mirror) open(ctx context.Context) error {
	if m.opened {
		return nil
	}
	// The workspace stays private until buildUsers.admit opens it to the service's user.
	if err := errors.Join(os.MkdirAll(filepath.Dir(m.dir), 0o700), os.MkdirAll(m.dir, 0o755)); err != nil {
		return err
	}
	err := filepath.WalkDir(m.dir, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".lock") {
			return os.Remove(path)
		}
		return err
	})
	if err == nil {
		_, err = m.git(ctx, "init", "--quiet", "--bare", "--template=")
	}
	m.opened = err == nil
	return err
}

// recordOutcome counts a failure of the mirror, or resets the count if err is nil. A mirror that keeps failing is
// deleted, since git does not repair damaged objects.
func (m *mirror) recordOutcome(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err == nil {
		m.failures = 0
		return
	}
	m.failures++
	if m.failures >= maxMirrorFailures {
		m.failures, m.opened = 0, false
		_ = os.RemoveAll(m.dir) // If this fails, the next fetch reports it.
	}
}

// A branchChange is how a branch differs from what the controllers know of it.
type branchChange struct {
	commits   []commit // oldest first, each containing the one before
	rewritten bool     // a force push has removed the commits after fork
	fork      string   // the last commit that is still on the branch, or "" if none is
}

type commit struct {
	*api.Commit
	parents []string
	body    string // the message after the subject
}

func (c commit) firstParent() string {
	if len(c.parents) == 0 {
		return ""
	}
	return c.parents[0]
}

// since returns how the branch has changed from the controllers' head to the tip. If there is no head yet, or the two
// have no history in common, it reports only the tip: older commits are not to be built.
func (m *mirror) since(ctx context.Context, src *api.Source, head, tip string) (branchChange, error) {
	if head == "" || m.obtain(ctx, src, head) != nil {
		commits, err := m.log(ctx, "-1", tip)
		return branchChange{commits: commits, rewritten: head != ""}, err
	}
	line, err := m.line(ctx, head, tip)
	if err != nil || len(line) > 0 {
		return branchChange{commits: line}, err
	}
	line, err = m.log(ctx, "--first-parent", tip, "^"+head)
	switch {
	case err != nil:
		return branchChange{}, err
	case len(line) == 0:
		// The branch was reset to an earlier commit. Queue that commit again, because the fleet may be running a later
		// one.
		if line, err = m.log(ctx, "-1", tip); err != nil {
			return branchChange{}, err
		}
		return branchChange{commits: line, rewritten: true, fork: line[0].firstParent()}, nil
	}
	if fork := line[0].firstParent(); fork != "" {
		return branchChange{commits: line, rewritten: true, fork: fork}, nil
	}
	return branchChange{commits: line[len(line)-1:], rewritten: true}, nil
}

// line returns the commits through which a branch has gone from one commit to a later one, oldest first, or none if the
// later does not contain the earlier. It follows first parents, except one that lacks the earlier commit: after a careless
// `git pull`, the branch is the merge's second parent, and its commits must not be taken for part of that merge.
func (m *mirror) line(ctx context.Context, from, to string) (line []commit, err error) {
	descendants, err := m.descendants(ctx, from, to)
	for next := []string{to}; ; {
		i := slices.IndexFunc(next, func(id string) bool { return id == from || descendants[id].Commit != nil })
		if i < 0 || next[i] == from {
			break
		}
		c := descendants[next[i]]
		line, next = append(line, c), c.parents
	}
	slices.Reverse(line)
	return line, err
}

// descendants returns, by id, the commits that come after one commit and lead to another.
func (m *mirror) descendants(ctx context.Context, from, to string) (map[string]commit, error) {
	commits, err := m.log(ctx, "--ancestry-path", to, "^"+from)
	byID := map[string]commit{}
	for _, c := range commits {
		byID[c.Id] = c
	}
	return byID, err
}

func (m *mirror) contains(ctx context.Context, descendant, ancestor string) (bool, error) {
	_, err := m.git(ctx, "merge-base", "--is-ancestor", ancestor, descendant)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		return false, nil
	}
	return err == nil, err
}

// log lists commits, parents before their children.
func (m *mirror) log(ctx context.Context, revisions ...string) ([]commit, error) {
	out, err := m.git(ctx, slices.Concat(
		[]string{"log", "-z", "--topo-order", "--reverse", "--no-show-signature", "--format=%H %P%n%an%n%s%n%b"},
		revisions, []string{"--"})...)
	if err != nil {
		return nil, err
	}
	var commits []commit
	for line := range strings.FieldsFuncSeq(out, func(r rune) bool { return r == 0 }) {
		fields := strings.SplitN(line, "\n", 4)
		ids := strings.Fields(fields[0])
		if len(fields) != 4 || len(ids) == 0 {
			return nil, fmt.Errorf("git log printed %.200q, which is not a commit", line)
		}
		// Git does not promise valid UTF-8, and protobuf demands it.
		author, subject := fleet.Clip(fields[1], maxTextBytes), fleet.Clip(fields[2], maxTextBytes)
		commits = append(commits, commit{&api.Commit{Id: ids[0], Author: author, Subject: subject}, ids[1:], fields[3]})
	}
	return commits, nil
}

// merged lists the commits that the merge c brings in, beyond those that the commit before already contains, oldest first.
func (m *mirror) merged(ctx context.Context, c commit, before string) ([]commit, error) {
	if len(c.parents) < 2 {
		return nil, nil
	}
	return m.log(ctx, append([]string{"^" + cmp.Or(before, c.firstParent())}, c.parents...)...)
}

// describe fills in what the controllers need to know about a commit that follows another on the branch.
func (m *mirror) describe(ctx context.Context, c commit, before string) error {
	merged, err := m.merged(ctx, c, before)
	// A merge also reverts whatever the commits that it brings in do, unless a later one of them takes that back.
	c.Reverts = revertedIn(c.body)
	for _, one := range slices.Backward(merged) {
		if !slices.Contains(c.Reverts, one.Id) {
			c.Reverts = append(c.Reverts, revertedIn(one.body)...)
		}
		if len(c.Merged) < maxMerged {
			c.Merged = append(c.Merged, one.Id)
		}
		if len(c.MergedCommits) < maxMergedInFull {
			c.MergedCommits = append(c.MergedCommits, one.Commit)
		}
	}
	return err
}

// changedFiles lists the files in which two commits or trees differ. If there are paths, it lists only those that they cover.
func (m *mirror) changedFiles(ctx context.Context, paths []string, from, to string) (files []string, err error) {
	args := []string{"diff-tree", "-r", "-z", "--name-status", from, to, "--"}
	for _, pattern := range paths {
		magic := ":(glob)"
		if excluded, found := strings.CutPrefix(pattern, "!"); found {
			magic, pattern = ":(glob,exclude)", excluded
		}
		// To git, a pattern with a wildcard matches only files, and not what is in a folder.
		args = append(args, magic+pattern, magic+path.Join(pattern, "**"))
	}
	out, err := m.git(ctx, args...)
	fields := strings.Split(out, "\x00") // A letter for the kind of change comes before each name.
	for i := 1; i < len(fields); i += 2 {
		files = append(files, fields[i])
	}
	return files, err
}
