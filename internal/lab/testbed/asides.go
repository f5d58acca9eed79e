package testbed

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// This file notices the commits that Fleetwave pushes beside the branch, to build later commits without a suspect.

// ownRefs is the only place beside the branch to which Fleetwave may push.
const ownRefs = "refs/fleetwave/"

// followPushes has the repository log every push, since a ref may be gone again before the lab has looked.
func (s *Service) followPushes() error {
	hooks, log := filepath.Join(s.repository(), "hooks"), filepath.Join(s.repository(), "pushes")
	err := errors.Join(os.MkdirAll(hooks, 0o755),
		os.WriteFile(filepath.Join(hooks, "post-receive"), []byte("#!/bin/sh\nexec cat >>"+quote(log)+"\n"), 0o755))
	if err != nil {
		return err
	}
	pushes, err := os.Create(log)
	if err != nil {
		return err
	}
	s.bed.workers.Go(func() {
		defer pushes.Close()
		var unread bytes.Buffer
		for wait.Sleep(s.bed.life, branchPoll) {
			unread.ReadFrom(pushes)
			for line := range bytes.Lines(unread.Next(bytes.LastIndexByte(unread.Bytes(), '\n') + 1)) {
				var before, after, ref string
				fmt.Sscan(string(line), &before, &after, &ref)
				if err := s.notePush(ref, after); err != nil {
					s.merging.Lock()
					s.branchErr = errors.Join(s.branchErr, err)
					s.merging.Unlock()
				}
			}
		}
	})
	return nil
}

// notePush records the commit to which Fleetwave has set a ref. The ID of a deletion is all zeros.
func (s *Service) notePush(ref, id string) error {
	switch {
	case ref == "refs/heads/"+branchName || strings.Trim(id, "0") == "" && strings.HasPrefix(ref, ownRefs):
		return nil
	case !strings.HasPrefix(ref, ownRefs):
		return fmt.Errorf("P9: Fleetwave pushed to %s of %s, which is not its own", ref, s.Name)
	}
	tree, err := s.readTree(id)
	if err != nil {
		return fmt.Errorf("P9: the tree that Fleetwave pushed to %s as %s cannot be read: %w", ref, id, err)
	}
	s.merging.Lock()
	defer s.merging.Unlock()
	if s.branch.Commit(id) == nil {
		c, aside := s.branch.PushedAside(id, tree)
		s.recordProgram(c.Recipe, c.Step, "")
		s.remember(c.Program, c.Recipe)
		s.bed.Recorder.Record(history.Event{Aside: aside})
	}
	return nil
}
