package testbed

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/program"
)

// A draft is a commit that an author is about to push.
type draft struct {
	// parent is the head of the branch, unless this is a force push.
	parent  *branch.Commit
	tree    program.Tree
	message string
	// asMerge puts the commit on a branch of its own, and pushes a merge commit that brings it in.
	asMerge bool
	// note tells the model of the branch that the draft has been pushed.
	note func(id string, began time.Duration) *branch.Commit
}

// write pushes a draft, and fails if Fleetwave has moved the branch meanwhile. It returns the ID of the new head and then, for a
// merge, that of its second parent. All but a force push takes one process, so that a merge keeps to its schedule.
func (s *Service) write(d *draft) (ids []string, err error) {
	const ref, draftRef = "refs/heads/" + branchName, "refs/lab/draft"
	head := s.branch.Head().Commit
	if d.parent.Commit == head {
		out, err := s.git(d.importScript(ref), "fast-import", "--quiet")
		return strings.Fields(out), err
	}
	out, err := s.git(d.importScript(draftRef), "fast-import", "--quiet", "--force")
	if err == nil {
		_, err = s.git("", "update-ref", ref, draftRef, head)
	}
	return strings.Fields(out), err
}

// importScript is the draft as input for git fast-import.
func (d *draft) importScript(ref string) string {
	if !d.asMerge {
		return d.commit(ref, 1, d.message, "") + "get-mark :1\n"
	}
	subject, _, _ := strings.Cut(d.message, "\n")
	return d.commit(ref, 1, d.message, "") + d.commit(ref, 2, "Merge: "+subject, "merge :1\n") + "get-mark :2\nget-mark :1\n"
}

func (d *draft) commit(ref string, mark int, message, otherParent string) string {
	var script strings.Builder
	fmt.Fprintf(&script, "commit %s\nmark :%d\ncommitter Lab <lab@example.com> %d +0000\ndata %d\n%s\n",
		ref, mark, time.Now().Unix(), len(message), message)
	if d.parent.Commit != "" {
		fmt.Fprintf(&script, "from %s\n%s", d.parent.Commit, otherParent)
	}
	for _, change := range d.parent.Tree {
		if d.tree.Find(change.Number) < 0 {
			fmt.Fprintf(&script, "D %s\n", change.Path())
		}
	}
	for _, change := range d.tree {
		if i := d.parent.Tree.Find(change.Number); i < 0 || d.parent.Tree[i] != change {
			text, _ := json.Marshal(change)
			fmt.Fprintf(&script, "M 644 inline %s\ndata %d\n%s\n\n", change.Path(), len(text)+1, text)
		}
	}
	return script.String() + "\n"
}

// draftOf takes its plan as Branch.Compose does, and is nil if that has nothing to push.
func (s *Service) draftOf(plan *branch.Plan) *draft {
	d := &draft{parent: s.branch.ParentOf(plan), tree: s.branch.Compose(plan), message: "Land the reverted commits again"}
	if d.tree == nil {
		return nil
	}
	if plan != nil {
		d.message, d.asMerge = fmt.Sprintf("Commit %d of step %d", plan.Position, plan.Step), plan.AsMerge
	}
	d.note = func(id string, began time.Duration) *branch.Commit { return s.branch.Merged(id, began, d.tree, plan) }
	return d
}

// draftRevert is nil if Branch.ComposeRevert has nothing to push. Its message names the commits in the words of git revert.
func (s *Service) draftRevert(commit string, asMerge bool) *draft {
	tree, reverted := s.branch.ComposeRevert(commit)
	if tree == nil {
		return nil
	}
	d := &draft{parent: s.branch.Head(), tree: tree, message: "Revert by hand\n", asMerge: asMerge}
	for _, id := range reverted {
		d.message += fmt.Sprintf("\nThis reverts commit %s.", id)
	}
	d.note = func(id string, began time.Duration) *branch.Commit { return s.branch.RevertedByHand(id, began, tree) }
	return d
}
