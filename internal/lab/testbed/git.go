package testbed

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	branchName = "main"
	// branchPoll is how often the authors look for commits that they did not make.
	branchPoll = 50 * time.Millisecond
	// pushAttempts bounds how often an author tries again after losing a race for the branch.
	pushAttempts = 10
)

// repository is where the authors push. Fleetwave reaches it through a link at repositoryAddress, which an outage removes.
func (s *Service) repository() string        { return s.bed.Scratch(s.Name + "-origin.git") }
func (s *Service) repositoryAddress() string { return s.bed.Scratch(s.Name + ".git") }

func (s *Service) git(input string, args ...string) (string, error) {
	cmd := exec.Command("git", append([]string{"--git-dir", s.repository()}, args...)...)
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	var complaints strings.Builder
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("git %s: %w: %s", args[0], err, &complaints)
	}
	return string(out), nil
}

// createRepository merges the first build, which takes no time. The repository accepts any push, even one with force, so
// that it hides no mistake of Fleetwave's.
func (s *Service) createRepository(first program.Recipe) error {
	_, err1 := s.git("", "init", "--quiet", "--bare", "--initial-branch", branchName)
	_, err2 := s.git("", "config", "receive.autoGC", "false")
	if err := errors.Join(err1, err2, s.followPushes()); err != nil {
		return err
	}
	s.branch.Holds = s.Holds()
	plan := &branch.Plan{Change: program.Change{Position: 1, Start: &first.Payload, Conduct: program.Conduct{Behaviour: first.Behaviour}}}
	_, err := s.Merge(plan)
	s.bed.workers.Go(s.followBranch)
	if s.Canary.Groups > 0 || s.OnCulprit == scenario.OnCulpritRevert {
		s.bed.workers.Go(s.watchCommits)
	}
	return err
}

// followBranch notices Fleetwave's pushes, and lands again what they took away if no later commit of the scenario will.
func (s *Service) followBranch() {
	for wait.Sleep(s.bed.life, branchPoll) {
		s.merging.Lock()
		moved, err := s.pull()
		if moved && err == nil {
			_, err = s.push(func() *draft { return s.draftOf(nil) })
		}
		s.branchErr = errors.Join(s.branchErr, err)
		s.merging.Unlock()
		if err != nil {
			return
		}
	}
}

// Merge has an author push a planned commit to the service's branch.
func (s *Service) Merge(plan *branch.Plan) (*branch.Commit, error) {
	s.merging.Lock()
	defer s.merging.Unlock()
	return s.push(func() *draft { return s.draftOf(plan) })
}

// RevertByHand has an author revert a commit, unless that cannot be done now.
func (s *Service) RevertByHand(commit string, asMerge bool) error {
	s.merging.Lock()
	defer s.merging.Unlock()
	_, err := s.push(func() *draft { return s.draftRevert(commit, asMerge) })
	return err
}

// push pushes what compose returns, unless that is nil. If Fleetwave pushes first, it composes the commit again.
func (s *Service) push(compose func() *draft) (_ *branch.Commit, err error) {
	began := clock.Boot()
	for range pushAttempts {
		d := compose()
		if d == nil {
			return nil, nil
		}
		var ids []string
		if ids, err = s.write(d); err == nil {
			c := d.note(ids[0], began)
			c.Side = ids[1:]
			s.recordCommit(c)
			return c, nil
		}
		time.Sleep(branchPoll) // The other push may still hold the branch's lock.
		if _, err := s.pull(); err != nil {
			return nil, err
		}
	}
	return nil, err
}

// pull adds the commits that others have pushed, and reports whether there were any.
func (s *Service) pull() (moved bool, err error) {
	since, head := s.pulledAt, s.branch.Head().Commit
	s.pulledAt = clock.Boot()
	tip, _ := os.ReadFile(filepath.Join(s.repository(), "refs", "heads", branchName))
	if strings.TrimSpace(string(tip)) == head {
		return false, nil
	}
	if _, err := s.git("", "merge-base", "--is-ancestor", head, branchName); err != nil {
		return false, fmt.Errorf("P9: a push has taken commit %s off the branch of %s: %w", head, s.Name, err)
	}
	ids, err := s.git("", "rev-list", "--first-parent", "--reverse", head+".."+branchName)
	if err != nil {
		return false, err
	}
	for _, id := range strings.Fields(ids) {
		tree, err := s.readTree(id)
		if err != nil {
			return false, fmt.Errorf("P9: the tree that Fleetwave pushed as %s cannot be read: %w", id, err)
		}
		s.recordCommit(s.branch.Pushed(id, since, tree))
	}
	return ids != "", nil
}

// archive returns the files of a commit.
func (s *Service) archive(commit string) (*zip.Reader, error) {
	archive, err := s.git("", "archive", "--format=zip", "-0", commit)
	if err != nil {
		return nil, err
	}
	return zip.NewReader(strings.NewReader(archive), int64(len(archive)))
}

func (s *Service) readTree(commit string) (program.Tree, error) {
	files, err := s.archive(commit)
	if err != nil {
		return nil, err
	}
	return program.ReadTree(files)
}

func (s *Service) recordCommit(c *branch.Commit) {
	s.recordProgram(c.Recipe, c.Step, "")
	s.remember(c.Commit, c.Recipe)
	s.bed.Recorder.Record(history.Event{Merge: &c.Merge})
	s.queueJob(c.Commit)
}

// ReadBranch calls read with the service's branch, which stands still meanwhile. It returns what is wrong with the branch.
func (s *Service) ReadBranch(read func(*branch.Branch)) error {
	s.merging.Lock()
	defer s.merging.Unlock()
	read(&s.branch)
	return s.branchErr
}

// Plans returns the commits of a step. Their payloads derive from that of the previous recipe, as in Next.
func (s *Service) Plans(step int) []*branch.Plan {
	next := func(content scenario.Content) program.Payload { return s.Next(content, scenario.Behaviour{}).Payload }
	return branch.Plans(s.bed.Scenario, step, next(scenario.Content{Kind: scenario.Same}), next)
}

// Commits lists all the commits of the service that the fleet knows, by ID.
func (s *Service) Commits(ctx context.Context) (map[string]*api.Commit, error) {
	const pageSize = 500
	known := map[string]*api.Commit{}
	for after := uint64(0); ; {
		page, err := s.bed.API.ListCommits(ctx, &api.ListCommitsRequest{Service: s.Name, AfterSeq: after, Limit: pageSize})
		if err != nil || len(page.Commits) == 0 {
			return known, err
		}
		for _, commit := range page.Commits {
			known[commit.Id], after = commit, commit.Seq
		}
	}
}
