package builder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestMergesObeyAttributes(t *testing.T) {
	for _, place := range []string{".gitattributes", "docs/.gitattributes"} {
		t.Run(place, func(t *testing.T) {
			w := newRevertWorld(t)
			os.Mkdir(filepath.Join(w.repo, "docs"), 0o755)
			w.write(place, "changes.md merge=union\n")
			w.change("docs/changes.md", "first")
			w.write("docs/changes.md", "first\nbad\n")
			job := w.job(w.change("b.txt", "bad"))
			w.write("docs/changes.md", "first\nbad\nlater\n")
			later := w.change("c.txt", "later")

			if _, err := w.mirror(w.builder(Config{})).without(t.Context(), w.service.Source, later, []*api.Change{job.Culprit}); err != nil {
				t.Errorf("the later commit cannot ship without the culprit: %v", err)
			}
			w.revert(job.Culprit.Commit)
			w.expectBranch("sound later", job.Culprit.Commit)
		})
	}
}

func TestAFileThatMustNotBeMergedConflicts(t *testing.T) {
	w := newRevertWorld(t)
	w.write(".gitattributes", "lock -merge\n")
	w.change("lock", "a\n\n\n\nb")
	culprit := w.job(w.change("lock", "A\n\n\n\nb")).Culprit
	_, err := w.mirror(w.builder(Config{})).without(t.Context(), w.service.Source, w.change("lock", "A\n\n\n\nB"), []*api.Change{culprit})
	if _, conflicts := errors.AsType[conflictsWith](err); !conflicts {
		t.Errorf("it was merged (%v)", err)
	}
}

func TestAFolderWithAttributesIsNoStaleLock(t *testing.T) {
	w := newRevertWorld(t)
	os.Mkdir(filepath.Join(w.repo, "deps.lock"), 0o755)
	commit, m := w.change("deps.lock/.gitattributes", "* -merge"), w.mirror(w.builder(Config{}))
	for range 2 {
		m.opened = false // as after a restart
		_, err := m.fetch(t.Context(), w.service.Source)
		if _, unread := m.attributesOf(t.Context(), commit); err != nil || unread != nil {
			t.Fatal(err, unread)
		}
	}
}
