package builder

import (
	"errors"
	"slices"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

func TestAMergeNeedsACommitWithWhichItSharesAnEdit(t *testing.T) {
	const middle = "\n1\n2\n3\n4\n5\n6\n7\n8\n9\n"
	for _, name := range []string{"plain", "updated from main", "renamed", "another edit"} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			file, shares := "b.txt", name != "another edit"
			w.change(file, "old"+middle+"old")
			w.git("checkout", "-b", "topic")
			if shares {
				w.write(file, "new"+middle+"new\n")
			} else {
				w.write(file, "old"+middle+"new\n")
			}
			w.commitAs("Ann", "feature", "c.txt")
			w.git("checkout", "main")
			if name == "renamed" {
				file = "e.txt"
				w.git("mv", "b.txt", file)
				w.commitAs("Bob", "rename")
			}
			held := w.job(w.change(file, "new"+middle+"old")).Culprit
			if name == "updated from main" {
				w.git("checkout", "topic")
				w.git("merge", "--no-edit", "main")
				w.git("checkout", "main")
			}
			merge := &api.Change{Before: held.Commit, Commit: w.mergeAs("Bot", "topic")}
			tip := w.change("d.txt", "later")

			m := w.mirror(w.builder(Config{}))
			for _, id := range []string{merge.Commit, tip} {
				_, err := m.without(t.Context(), w.service.Source, id, []*api.Change{held})
				if needs, _ := errors.AsType[conflictsWith](err); shares && !slices.Contains(needs, held.Commit) || !shares && err != nil {
					t.Errorf("without the held commit: %v", err)
				}
			}
			if _, err := m.without(t.Context(), w.service.Source, tip, []*api.Change{held, merge}); err != nil {
				t.Errorf("without both: %v", err)
			}

			w.revert(held.Commit)
			if kept := w.git("-C", w.origin, "ls-tree", "main", "c.txt") != ""; kept == shares {
				t.Errorf("the revert keeps the merge: %v", kept)
			} else if shares {
				w.expectMessage(merge.Commit)
			}
		})
	}
}
