package testbed

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

const (
	branch     = "main"
	sourceFile = "source.json"
)

func (s *Service) repository() string { return s.bed.Scratch(s.Name + ".git") }

func (s *Service) git(input string, args ...string) (string, error) {
	cmd := exec.Command("git", append([]string{"--git-dir", s.repository()}, args...)...)
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("git %s: %w: %s", args[0], err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

func (s *Service) createRepository(first program.Recipe) error {
	if _, err := s.git("", "init", "--quiet", "--bare", "--initial-branch", branch); err != nil {
		return err
	}
	_, err := s.Merge(first, 0, 1)
	return err
}

// Merge makes a commit of the recipe the head of the service's branch. Step 0 is the first build, which takes no time.
func (s *Service) Merge(recipe program.Recipe, step, position int) (*history.Merge, error) {
	source := program.Source{Recipe: recipe, Takes: s.Build}
	if step == 0 {
		source.Takes = 0
	}
	text, err := json.MarshalIndent(source, "", "  ")
	if err != nil {
		return nil, err
	}
	s.recordProgram(recipe, step, "")
	s.merging.Lock()
	defer s.merging.Unlock()

	// One process writes the file, the tree and the commit, and moves the branch, so a merge keeps to its schedule.
	var script strings.Builder
	subject := fmt.Sprintf("Commit %d of step %d", position, step)
	fmt.Fprintf(&script, "commit refs/heads/%s\nmark :1\ncommitter Lab <lab@example.com> %d +0000\ndata %d\n%s\n",
		branch, time.Now().Unix(), len(subject), subject)
	if s.head != "" {
		fmt.Fprintf(&script, "from %s\n", s.head)
	}
	fmt.Fprintf(&script, "M 644 inline %s\ndata %d\n%s\n\nget-mark :1\n", sourceFile, len(text), text)
	merge := &history.Merge{
		Began: clock.Boot(), Service: s.Name, Step: step, Position: position,
		Program: recipe.ID(), Sound: recipe.Behaviour.Sound(),
	}
	if merge.Commit, err = s.git(script.String(), "fast-import", "--quiet"); err != nil {
		return nil, err
	}
	s.head = merge.Commit
	s.mu.Lock()
	s.programs[merge.Commit], s.positions[merge.Commit] = recipe, len(s.positions)+1
	s.mu.Unlock()
	s.bed.Recorder.Record(history.Event{Merge: merge})
	return merge, nil
}

// Position returns a commit's position on the branch, from 1, or 0 if the lab did not merge it.
func (s *Service) Position(commit string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.positions[commit]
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
