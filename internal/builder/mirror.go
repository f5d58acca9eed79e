package builder

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/tail"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	// pollTimeout bounds asking a remote for its tip.
	pollTimeout = 20 * time.Second
	// tagsTimeout bounds asking it for its tags before a build.
	tagsTimeout = 3 * time.Second
	// A fetch is given up after stallTimeout without progress. Git is silent during some of its work, so each fetch that is given up
	// doubles the next one's patience, up to maxPatience.
	stallTimeout, maxPatience = 30 * time.Second, gitTimeout
	// lookEvery is how often a fetch, or a wait for one, checks for a stall.
	lookEvery = 20 * time.Millisecond
	// maxMirrorFailures is how many consecutive failures make the builder look for damage in the mirror.
	maxMirrorFailures = 3

	maxTextBytes = 200 // the limit for a commit's subject or author
	// Of the commits that one merge brings in, the ids of the newest maxMerged are reported, and the subjects and authors of
	// the newest maxMergedInFull.
	maxMerged, maxMergedInFull = fleet.MaxMerged, 50

	headsPrefix = "refs/heads/"
	// These are modes in git's trees and diffs.
	submoduleMode, symlinkMode, absentMode = "160000", "120000", "000000"
)

// A mirror is a bare copy of the branches of one repository that services follow. Checkouts borrow its objects. The remote's address is
// never written into it, because an address can hold a password and builds can read the mirror.
type mirror struct {
	dir string

	// stallAfter replaces stallTimeout in tests.
	stallAfter time.Duration

	// failures counts the failures since the last checkout that may be due to damage.
	failures atomic.Int32
	// deletions grows whenever it is deleted. A checkout that was made before then has lost its objects.
	deletions atomic.Int32
	fetching  progress
	answers   answers
	// submodules has the *mirror of each submodule, by its folder.
	submodules sync.Map
	// meetings has the answers of mayMeet, and meetingCount counts those ever stored.
	meetings       sync.Map
	meetingCount   atomic.Int64
	lastAttributes atomic.Pointer[knownAttributes]

	mu       sync.Mutex    // held while fetching, and taken with lock
	opened   bool          // the repository exists, and has no stale lock files
	patience time.Duration // what the next fetch gets, if the last one stalled
	last     map[fetchKey]fetchResult
	noRoom   lackOfRoom

	checking  sync.Mutex // held while it is searched for damage
	nextCheck time.Time
}

// A fetchKey says what a fetch brings.
type fetchKey struct {
	branch   string
	withTags bool
}

func fetchFor(src *api.Source) fetchKey {
	return fetchKey{src.Branch, !src.WithoutTags && src.BuildCommand != ""}
}

// ref is where the mirror has the branch's tip. Under its own name, a branch could be what HEAD points to, or clash with a renamed one.
func (k fetchKey) ref() string {
	return fmt.Sprintf("%stip-%.8x", headsPrefix, sha256.Sum256(fmt.Append(nil, k)))
}

type fetchResult struct {
	began, ended time.Time
	tip          string
	err          error
}

var (
	errStalled = errors.New("a fetch from the repository has stopped making progress")
	errShallow = errors.New("the repository is a shallow clone, and lacks the branch's history: " +
		"run `git fetch --unshallow` in it, or set source.repository to the full one")
)

// progress is when the running fetch last wrote anything.
type progress struct{ last atomic.Pointer[time.Time] }

func (p *progress) Write(text []byte) (int, error) {
	p.last.Store(new(time.Now()))
	return len(text), nil
}

// silence is zero unless a fetch is running.
func (p *progress) silence() time.Duration {
	if last := p.last.Load(); last != nil {
		return time.Since(*last)
	}
	return 0
}

// lock waits for the running fetch, but not for one that has stalled: another builder can do the job meanwhile.
func (m *mirror) lock(ctx context.Context) error {
	for !m.mu.TryLock() {
		if m.fetching.silence() > cmp.Or(m.stallAfter, stallTimeout) {
			return errStalled
		} else if !wait.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
	return nil
}

func (m *mirror) account() account { return self().with("GIT_DIR=" + m.dir) }

func (m *mirror) git(ctx context.Context, args ...string) (string, error) {
	return m.account().git(ctx, m.dir, args...)
}

// remoteTip asks the remote where the branch is, which costs it far less than a fetch.
func remoteTip(ctx context.Context, dir string, src *api.Source) (string, error) {
	tip, err := remoteBranch(ctx, dir, src, src.Branch)
	if err == nil && tip == "" {
		err = noSuchBranch(src.Branch)
	}
	return tip, err
}

func noSuchBranch(branch string) error {
	return fmt.Errorf("the repository has no branch %q: push it, or correct source.branch", branch)
}

// remoteBranch returns the tip of any branch of the remote, or "" if it has no such branch.
func remoteBranch(ctx context.Context, dir string, src *api.Source, branch string) (string, error) {
	ref := headsPrefix + branch
	refs, err := remoteRefs(ctx, dir, src.Repository, "--heads", ref)
	return refs[ref], err
}

// remoteRefs returns the ids of the remote's refs whose names end with a pattern. Kind is an option of ls-remote.
func remoteRefs(ctx context.Context, dir, repository, kind, pattern string) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	from, out := remoteOf(repository), ""
	err := refusedLogins.try(from, func() (err error) {
		out, err = self().with(from.env...).with("LC_ALL=C").git(ctx, dir, "ls-remote", kind, "--", from.address, pattern)
		return err
	})
	return parseRefs(out), err
}

// parseRefs reads lines that each have an id, a tab and a name.
func parseRefs(listed string) map[string]string {
	refs := map[string]string{}
	for line := range strings.Lines(listed) {
		id, name, _ := strings.Cut(strings.TrimSpace(line), "\t")
		refs[name] = id
	}
	return refs
}

// fetch brings the branch up to date, and returns its tip as of some moment after the call began.
func (m *mirror) fetch(ctx context.Context, src *api.Source) (tip string, err error) {
	fetched := m.fetchUnlessAt(ctx, src, "")
	return fetched.tip, fetched.err
}

// fetchUnlessAt is like fetch, but if the last fetch has brought a wanted tip, it returns that one. Callers share each other's fetches.
func (m *mirror) fetchUnlessAt(ctx context.Context, src *api.Source, wanted string) fetchResult {
	called := time.Now()
	if err := m.lock(ctx); err != nil {
		return fetchResult{err: err}
	}
	defer m.mu.Unlock()
	key := fetchFor(src)
	switch last := m.last[key]; {
	case last.err != nil && last.ended.After(called):
		return fetchResult{err: errors.New(last.err.Error())} // Without its type, it is not counted against the mirror again.
	case last.err == nil && last.began.After(called), wanted != "" && last.tip == wanted:
		return last
	}
	fetched := fetchResult{began: time.Now()}
	fetched.tip, fetched.err = m.fetchBranch(ctx, src, key)
	if fetched.ended = time.Now(); ctx.Err() == nil {
		if m.last == nil {
			m.last = map[fetchKey]fetchResult{}
		}
		m.last[key] = fetched
	}
	return fetched
}

// tipAfter returns the branch's tip for a caller that has just read the controllers' head, and had seen some tip before. That is one
// which contains the head, or else one that was fetched after the call began. With an earlier one, a commit that another builder has
// reported in between would seem to have been removed by a force push.
func (m *mirror) tipAfter(ctx context.Context, src *api.Source, head, seen string) (string, error) {
	called := time.Now()
	fetched := m.fetchUnlessAt(ctx, src, seen)
	if fetched.err != nil || fetched.began.After(called) || head == "" {
		return fetched.tip, fetched.err
	}
	if forward, err := m.includes(ctx, fetched.tip, head); err != nil || forward {
		return fetched.tip, err
	}
	return m.fetch(ctx, src)
}

func (m *mirror) fetchBranch(ctx context.Context, src *api.Source, key fetchKey) (tip string, err error) {
	if err := m.open(ctx, func() (string, error) { return remoteTip(ctx, m.folder(), src) }); err != nil {
		return "", err
	}
	var refspecs []string
	if key.withTags { // Git writes refs in this order, so the tip's shows that its tags are here.
		refspecs = append(refspecs, "+refs/tags/*:refs/tags/*")
	}
	refspecs = append(refspecs, "+"+headsPrefix+src.Branch+":"+key.ref())
	if err := m.fetchLocked(ctx, remoteOf(src.Repository), refspecs...); err != nil {
		return "", err
	}
	// This can be silent for long, so it is no part of the fetch. If it fails, the mirror only takes more room.
	if _, err := m.git(ctx, "gc", "--auto", "--quiet"); err != nil {
		m.opened = false
	}
	return m.git(ctx, "rev-parse", "--verify", key.ref())
}

func (m *mirror) fetchLocked(ctx context.Context, from remote, refspecs ...string) error {
	if time.Since(m.noRoom.at) < m.noRoom.pause {
		return errors.New(m.noRoom.err.Error()) // Without its type, it is not counted against the mirror again.
	}
	m.answers.forget()
	whole := ctx
	patience := cmp.Or(m.patience, m.stallAfter, stallTimeout)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	m.fetching.last.Store(new(time.Now()))
	defer m.fetching.last.Store(nil)
	go func() {
		for wait.Sleep(ctx, lookEvery) {
			if m.fetching.silence() > patience {
				stop(errStalled)
			}
		}
	}()

	said := tail.Buffer{MaxBytes: tailBytes}
	args := append([]string{"fetch", "--progress", "--no-auto-gc", "--no-tags", "--prune", "--no-write-fetch-head", "--", from.address}, refspecs...)
	err := refusedLogins.try(from, func() error {
		_, err := m.account().with(from.env...).with("LC_ALL=C").watchGit(ctx, m.dir, io.MultiWriter(&m.fetching, &said), args...) // It is read in English.
		return err
	})
	stalled := errors.Is(context.Cause(ctx), errStalled)
	if m.opened, m.patience = err == nil, 0; err == nil {
		m.noRoom = lackOfRoom{}
	} else {
		m.cleanUpAfter(whole, err)
	}
	if err != nil && stalled {
		m.patience = min(2*patience, maxPatience)
		return errStalled
	} else if strings.Contains(said.String(), "shallow roots are not allowed") { // Git only warns, and leaves the branch where it was.
		return errShallow
	}
	return err
}

// obtain fetches a commit unless it is here. A commit that a force push removed can often still be fetched by its id.
func (m *mirror) obtain(ctx context.Context, src *api.Source, commit string) error {
	if m.hasWhole(ctx, commit) {
		return nil
	}
	if _, err := m.fetch(ctx, src); err != nil || m.hasWhole(ctx, commit) {
		return err
	}
	if err := m.lock(ctx); err != nil {
		return err
	}
	defer m.mu.Unlock()
	return m.fetchLocked(ctx, remoteOf(src.Repository), commit)
}

// obtainTags sees to it that the tags which were pushed with some commits are here, if a service's builds see tags. A fetch for another
// service may have brought those commits alone. It also brings tags that have been pushed since, if the repository answers.
func (m *mirror) obtainTags(ctx context.Context, src *api.Source, commits ...string) error {
	key := fetchFor(src)
	for _, commit := range commits {
		if commit == "" || !key.withTags {
			continue
		}
		if fetched, _ := m.ask(ctx, "merge-base", "--is-ancestor", "--end-of-options", commit, key.ref()); !fetched {
			_, err := m.fetch(ctx, src)
			return err
		}
	}
	if key.withTags && m.lacksTags(ctx, src) {
		_, err := m.fetch(ctx, src)
		return err
	}
	return nil
}

// lacksTags reports whether the repository says that it has other tags than the mirror. A build does not wait long for that answer.
func (m *mirror) lacksTags(ctx context.Context, src *api.Source) bool {
	asking, cancel := context.WithTimeout(ctx, tagsTimeout)
	defer cancel()
	theirs, err := remoteRefs(asking, m.folder(), src.Repository, "--tags", "refs/tags/*")
	if err != nil {
		return false
	}
	maps.DeleteFunc(theirs, func(name, _ string) bool { return strings.HasSuffix(name, "^{}") })
	listed, err := m.git(ctx, "for-each-ref", "--format=%(objectname)%09%(refname)", "refs/tags")
	return err == nil && !maps.Equal(theirs, parseRefs(listed))
}

func (m *mirror) has(ctx context.Context, commit string) bool {
	_, err := m.gitOnce(ctx, "cat-file", "-e", "--end-of-options", commit+"^{commit}")
	return err == nil
}

// hasWhole is has, and also demands the commit's files and ancestors. A fetch that has broken off may have stored only the commit itself.
// Git writes a ref only once it has everything, so only what no branch has need be searched.
func (m *mirror) hasWhole(ctx context.Context, commit string) bool {
	_, err := m.gitOnce(ctx, "rev-list", "--objects", "--quiet", "--not", "--branches", "--not", "--end-of-options", commit+"^{commit}", "--")
	return err == nil
}

// open makes the repository if need be, and clears what a killed git leaves. The id of any commit tells its format.
func (m *mirror) open(ctx context.Context, anyCommit func() (string, error)) error {
	if m.opened {
		return nil
	}
	// The repository's folder stays private until buildUsers.admit opens it to its services.
	if err := errors.Join(os.MkdirAll(filepath.Dir(m.dir), 0o700), os.MkdirAll(m.dir, 0o755)); err != nil {
		return err
	}
	err := m.removeLeftovers()
	if err != nil {
		return err
	}
	initialize := []string{"init", "--quiet", "--bare", "--template="}
	if _, err := os.Stat(filepath.Join(m.dir, "HEAD")); err != nil {
		tip, err := anyCommit()
		if err != nil {
			return err
		}
		initialize = append(initialize, "--object-format="+objectFormat(tip))
	}
	if _, err = m.git(ctx, initialize...); err == nil {
		_, err = m.git(ctx, "config", "core.fsync", "all") // Otherwise a power cut leaves the newest objects empty.
	}
	m.opened = err == nil
	return err
}

// objectFormat names the hash of the repository that has an id.
func objectFormat(id string) string {
	if len(id) == 64 {
		return "sha256"
	}
	return "sha1"
}

// noteFailure is told of every failure of work that uses the mirror. If git keeps failing in it and finds damage, it is deleted, since git
// repairs nothing. It is kept while the remote does not answer, which may be the cause, and could not replace it.
func (m *mirror) noteFailure(ctx context.Context, src *api.Source, err error) {
	if failed, ofGit := errors.AsType[gitError](err); !ofGit || failed.command == "push" || failed.command == "ls-remote" {
		return
	}
	m.answers.forget() // It may have lost a commit that it had.
	if !m.checking.TryLock() {
		return
	}
	defer m.checking.Unlock()
	if _, err := remoteTip(ctx, m.folder(), src); err == nil && m.failures.Add(1) >= maxMirrorFailures && m.isDamaged(ctx) {
		m.discard(ctx)
	}
}

// isDamaged reads the whole mirror, so that one service's trouble does not stop the builds of the others. It spends at most a tenth of
// the time on that, and otherwise says no.
func (m *mirror) isDamaged(ctx context.Context) bool {
	began := time.Now()
	if began.Before(m.nextCheck) {
		return false
	}
	if _, err := m.git(ctx, "fsck", "--no-dangling", "--no-progress"); err != nil {
		return ctx.Err() == nil
	}
	m.failures.Store(0)
	m.nextCheck = began.Add(10 * time.Since(began))
	return false
}

// discard deletes the mirror.
func (m *mirror) discard(ctx context.Context) {
	if m.lock(ctx) != nil {
		return
	}
	defer m.mu.Unlock()
	m.failures.Store(0)
	m.opened, m.last = false, nil
	m.deleting(func() { _ = os.RemoveAll(m.dir) }) // If this fails, the next fetch reports it.
}

// readFiles fails unless every file of a commit can be read.
func (m *mirror) readFiles(ctx context.Context, commit string) error {
	const script = `ids=$(git rev-list --objects --no-object-names --no-walk "$0" --) && echo "$ids" | git cat-file --batch`
	stderr := tail.Buffer{MaxBytes: tailBytes}
	if err := m.account().run(ctx, filepath.Dir(m.dir), nil, &stderr, "sh", "-c", script, commit); err != nil {
		return gitError{"cat-file", err, stderr.String()}
	}
	return nil
}

// A branchChange is how a branch differs from what the controllers know of it.
type branchChange struct {
	commits   []commit      // oldest first, each containing the one before
	rewritten bool          // a force push has removed the commits after fork
	fork      string        // the last commit that is still on the branch, or "" if none is
	held      []*api.Change // the held changes that the commits may bring back
	runsOnce  bool          // the service has run.once
}

type commit struct {
	*api.Commit
	parents []string
	body    string // the message after its first paragraph
	message string
}

func (c commit) firstParent() string {
	if len(c.parents) == 0 {
		return ""
	}
	return c.parents[0]
}

// since returns the commits from the controllers' head to the tip, or none if the tip does not contain that head. If there is no head
// yet, it returns only the tip: older commits are not to be built.
func (m *mirror) since(ctx context.Context, head, tip string) ([]commit, error) {
	switch {
	case head == "":
		return m.log(ctx, "-1", tip)
	case m.has(ctx, head):
		return m.line(ctx, head, tip)
	}
	return nil, nil
}

// rewrite returns how a force push has changed a branch, of which the controllers have some commits up to a head.
func (m *mirror) rewrite(ctx context.Context, src *api.Source, branch []string, head, tip string) (_ branchChange, err error) {
	// Each known commit contains the one before, so those that the tip contains come first. The tip itself does not count: if the
	// branch was reset to it, it is queued again, because the fleet may be running a later one.
	kept := sort.Search(len(branch), func(i int) bool {
		var contained bool
		if err == nil && branch[i] != tip {
			contained, err = m.includes(ctx, tip, branch[i])
		}
		return !contained
	})
	if err != nil {
		return branchChange{}, err
	} else if kept > 0 {
		line, err := m.line(ctx, branch[kept-1], tip)
		return branchChange{commits: line, rewritten: true, fork: branch[kept-1]}, err
	}

	// No known commit is left. Those that have replaced them are reported, or only the tip if nothing tells which they are.
	var line []commit
	if m.obtain(ctx, src, head) == nil {
		line, err = m.log(ctx, "--first-parent", tip, "^"+head)
	}
	if err == nil && (len(line) == 0 || line[0].firstParent() == "") {
		line, err = m.log(ctx, "-1", tip)
	}
	return branchChange{commits: line, rewritten: true}, err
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
	return yesOrNo(m.gitOnce(ctx, "merge-base", "--is-ancestor", ancestor, descendant))
}

// includes is contains for a commit that may not be here.
func (m *mirror) includes(ctx context.Context, tip, commit string) (bool, error) {
	if here, err := yesOrNo(m.gitOnce(ctx, "rev-parse", "--quiet", "--verify", "--end-of-options", commit+"^{commit}")); err != nil || !here {
		return false, err
	}
	return m.contains(ctx, tip, commit)
}

// ask runs a command that says no by exiting with 1. Any other failure is no answer.
func (m *mirror) ask(ctx context.Context, args ...string) (bool, error) {
	return yesOrNo(m.git(ctx, args...))
}

func yesOrNo(_ string, err error) (bool, error) {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		return false, nil
	}
	return err == nil, err
}

// log lists commits, parents before their children.
func (m *mirror) log(ctx context.Context, revisions ...string) ([]commit, error) {
	out, err := m.gitOnce(ctx, slices.Concat(
		[]string{"log", "-z", "--topo-order", "--reverse", "--no-show-signature", "--format=%H %P%n%an%n%s%n%B"},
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
		_, body, _ := strings.Cut(fields[3], "\n\n")
		commits = append(commits, commit{&api.Commit{Id: ids[0], Author: author, Subject: subject}, ids[1:], body, fields[3]})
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
	if err != nil {
		return err
	}
	// A merge also reverts whatever the commits that it brings in do, unless a later one of them takes that back.
	if c.Reverts, err = m.reverts(ctx, c); err != nil {
		return err
	}
	for _, one := range slices.Backward(merged) {
		if !slices.Contains(c.Reverts, one.Id) {
			reverted, err := m.reverts(ctx, one)
			if err != nil {
				return err
			}
			c.Reverts = append(c.Reverts, reverted...)
		}
		if len(c.Merged) < maxMerged {
			c.Merged = append(c.Merged, one.Id)
		}
		if len(c.MergedCommits) < maxMergedInFull {
			c.MergedCommits = append(c.MergedCommits, one.Commit)
		}
	}
	return nil
}

// changedFiles lists the files in which two commits or trees differ. If there are paths, it lists only those that they cover.
func (m *mirror) changedFiles(ctx context.Context, paths []string, from, to string) (files []string, err error) {
	changes, err := m.changes(ctx, from, to)
	covered := fleet.ParsePaths(paths)
	for _, c := range changes {
		if covers(covered, c.before) || covers(covered, c.after) {
			files = append(files, c.after.path)
		}
	}
	return files, err
}

func covers(paths fleet.Paths, e indexEntry) bool {
	return paths.Covers(e.path) || e.mode == submoduleMode && paths.CoversSubmodule(e.path)
}

// A fileChange is what two commits have at a path where they differ.
type fileChange struct{ before, after indexEntry }

func (m *mirror) changes(ctx context.Context, from, to string) (changes []fileChange, err error) {
	out, err := m.gitOnce(ctx, "diff-tree", "-r", "-z", "--raw", "--ignore-submodules=none", from, to, "--")
	fields := strings.Split(out, "\x00")
	for i := 1; i < len(fields); i += 2 {
		words, path := strings.Fields(strings.TrimPrefix(fields[i-1], ":")), fields[i] // Two modes come first, and then two objects.
		if len(words) < 4 {
			return nil, fmt.Errorf("git diff-tree printed %.200q, which is not a change", fields[i-1])
		}
		changes = append(changes, fileChange{indexEntry{path, words[0], words[2]}, indexEntry{path, words[1], words[3]}})
	}
	return changes, err
}
