package builder

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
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
	// maxStrikes is how many failures in a row, with the remote answering, it takes to suspect the mirror itself.
	maxStrikes = 3

	maxTextBytes = 200 // of a subject or an author
	maxMerged    = 250

	tipRef = "refs/heads/tip"
)

// A mirror is a bare copy of one service's branch. Checkouts borrow its objects. The remote's address is never written
// into it, because an address can hold a password and the service's builds can read the mirror.
type mirror struct {
	dir string

	mu      sync.Mutex // held while fetching
	opened  bool
	strikes int
}

func (m *mirror) account() account { return self().with("GIT_DIR=" + m.dir) }

func (m *mirror) git(ctx context.Context, args ...string) (string, error) {
	return m.account().git(ctx, m.dir, args...)
}

// remoteTip asks the remote where the branch is, which costs it far less than a fetch.
func remoteTip(ctx context.Context, dir string, src *api.Source) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	ref := "refs/heads/" + src.Branch
	address, login := hideLogin(src.Repository)
	out, err := self().with(login...).git(ctx, dir, "ls-remote", "--heads", "--", address, ref)
	if err != nil {
		return "", err
	}
	for line := range strings.Lines(out) {
		if id, name, _ := strings.Cut(strings.TrimSpace(line), "\t"); name == ref {
			return id, nil
		}
	}
	return "", fmt.Errorf("the repository has no branch %q: push it, or correct source.branch", src.Branch)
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
		m.opened = false // it may have been cut short
	}
	return err
}

// obtain makes sure that a commit is here. One that a force push took off the branch can often still be had by its id.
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
	// The workspace admits nobody until it has been given to its service's builds.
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

// judge takes the outcome of work that the remote cannot be blamed for. A mirror that keeps failing is thrown away,
// since git does not repair damaged objects.
func (m *mirror) judge(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.strikes++; err == nil {
		m.strikes = 0
	} else if m.strikes >= maxStrikes {
		m.strikes, m.opened = 0, false
		_ = os.RemoveAll(m.dir) // the next fetch says so if it is still in the way
	}
}

// news is how a branch differs from what the controllers know of it.
type news struct {
	commits   []commit // oldest first, each containing the one before
	rewritten bool
	fork      string
}

type commit struct {
	*api.Commit
	parents []string
}

func (c commit) firstParent() string {
	if len(c.parents) == 0 {
		return ""
	}
	return c.parents[0]
}

// since returns what has happened between the controllers' head and the tip. History from before a service's first
// commit is not news, so where the two share none, the tip stands for it all.
func (m *mirror) since(ctx context.Context, src *api.Source, head, tip string) (news, error) {
	if head == "" || m.obtain(ctx, src, head) != nil {
		commits, err := m.log(ctx, "-1", tip)
		return news{commits: commits, rewritten: head != ""}, err
	}
	line, err := m.log(ctx, tip, "^"+head)
	switch {
	case err != nil:
		return news{}, err
	case len(line) == 0:
		// The branch was wound back. Its tip is queued anew, because the fleet may be running what came after.
		if line, err = m.log(ctx, "-1", tip); err != nil {
			return news{}, err
		}
		return news{commits: line, rewritten: true, fork: line[0].firstParent()}, nil
	case line[0].firstParent() == head:
		return news{commits: line}, nil
	}
	// The head may have come back in as the second parent of a merge, as after a careless `git pull`. Then nothing was
	// dropped, but the line before that merge does not contain the head, and so cannot be shipped after it.
	for i, c := range line {
		if len(c.parents) < 2 {
			continue
		}
		if contains, err := m.contains(ctx, c.Id, head); err != nil || contains {
			return news{commits: line[i:]}, err
		}
	}
	if fork := line[0].firstParent(); fork != "" {
		return news{commits: line, rewritten: true, fork: fork}, nil
	}
	return news{commits: line[len(line)-1:], rewritten: true}, nil
}

func (m *mirror) contains(ctx context.Context, descendant, ancestor string) (bool, error) {
	_, err := m.git(ctx, "merge-base", "--is-ancestor", ancestor, descendant)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		return false, nil
	}
	return err == nil, err
}

// log lists a first-parent line, oldest first.
func (m *mirror) log(ctx context.Context, revisions ...string) ([]commit, error) {
	out, err := m.git(ctx, slices.Concat(
		[]string{"log", "--first-parent", "--reverse", "--no-show-signature", "--format=%H %P%x00%an%x00%s"},
		revisions, []string{"--"})...)
	if err != nil {
		return nil, err
	}
	var commits []commit
	for line := range strings.Lines(out) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), "\x00", 3)
		ids := strings.Fields(fields[0])
		if len(fields) != 3 || len(ids) == 0 {
			return nil, fmt.Errorf("git log printed %.200q, which is not a commit", line)
		}
		// Git does not promise valid UTF-8, and protobuf demands it.
		author, subject := fleet.Clip(fields[1], maxTextBytes), fleet.Clip(fields[2], maxTextBytes)
		commits = append(commits, commit{&api.Commit{Id: ids[0], Author: author, Subject: subject}, ids[1:]})
	}
	return commits, nil
}

// merged lists the other commits that arrive with c when it follows the commit before.
func (m *mirror) merged(ctx context.Context, c commit, before string) ([]string, error) {
	if len(c.parents) < 2 {
		return nil, nil
	}
	if before == "" {
		before = c.firstParent()
	}
	out, err := m.git(ctx, slices.Concat(
		[]string{"rev-list", fmt.Sprint("--max-count=", maxMerged), "^" + before}, c.parents, []string{"--"})...)
	return strings.Fields(out), err
}
