package testbed

import (
	"context"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/branch"
	"github.com/fleetwave/fleetwave/internal/lab/history"
	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
)

// An authorsRig is a service's repository and its authors, with no fleet.
type authorsRig struct {
	*Service
	t        *testing.T
	position int
}

func newAuthorsRig(t *testing.T) *authorsRig {
	b := new(Bed)
	b.Sandbox.Scratch = t.TempDir()
	b.life, b.end = context.WithCancel(context.Background())
	var err error
	if b.Recorder, err = history.Create(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.Close() })
	s := &Service{Service: &scenario.Service{Name: "search"}, bed: b, programs: map[string]program.Recipe{}}
	if err := s.createRepository(program.Recipe{Payload: program.NewPayload(100, 1)}); err != nil {
		t.Fatal(err)
	}
	return &authorsRig{Service: s, t: t}
}

func (r *authorsRig) merge(plan branch.Plan) *branch.Commit {
	r.t.Helper()
	r.position++
	plan.Step, plan.Position = 1, r.position
	if _, err := r.Merge(&plan); err != nil {
		r.t.Fatal(err)
	}
	return r.checkedHead()
}

// checkedHead returns the head of the lab's model of the branch, once it has found git to agree.
func (r *authorsRig) checkedHead() (head *branch.Commit) {
	r.t.Helper()
	if err := r.ReadBranch(func(b *branch.Branch) { head = b.Head() }); err != nil {
		r.t.Fatal(err)
	}
	tree, err := r.readTree(branchName)
	if tip := r.mustGit("rev-parse", branchName); err != nil || tip[0] != head.Commit || !reflect.DeepEqual(tree, head.Tree) {
		r.t.Fatalf("git has %s with %d changes, and the model %s with %d (%v)", tip, len(tree), head.Commit, len(head.Tree), err)
	}
	return head
}

func (r *authorsRig) mustGit(args ...string) []string {
	r.t.Helper()
	out, err := r.git("", args...)
	if err != nil {
		r.t.Fatal(err)
	}
	return strings.Fields(out)
}

func TestGitHasWhatTheHistorySaysOfUntidyAuthors(t *testing.T) {
	r := newAuthorsRig(t)
	first := r.merge(branch.Plan{})
	merge := r.merge(branch.Plan{AsMerge: true})
	if parents := r.mustGit("rev-parse", branchName+"^@"); len(merge.Side) != 1 || !slices.Equal(parents, []string{first.Commit, merge.Side[0]}) {
		t.Errorf("the merge commit has the parents %v, and is recorded as %+v", parents, merge.Merge)
	}

	if err := r.RevertByHand(merge.Commit, false); err != nil {
		t.Fatal(err)
	}
	revert := r.checkedHead()
	if words := r.mustGit("log", "-1", "--format=%b"); !slices.Equal(revert.Removes, []string{merge.Commit}) || !slices.Contains(words, merge.Commit+".") {
		t.Errorf("the revert says %v, and is recorded as %+v", words, revert.Merge)
	}

	forced := r.merge(branch.Plan{Replaces: 2})
	if parents := r.mustGit("rev-parse", branchName+"^@"); !slices.Equal(parents, []string{first.Commit}) ||
		!slices.Equal(forced.Drops, []string{merge.Commit, revert.Commit}) {
		t.Errorf("the force push has the parents %v, and is recorded as %+v", parents, forced.Merge)
	}
}

func TestPushesBesideTheBranchAreNoticed(t *testing.T) {
	r := newAuthorsRig(t)
	suspect, later := r.merge(branch.Plan{}), r.merge(branch.Plan{})
	without := &draft{parent: later, tree: slices.Delete(slices.Clone(later.Tree), 1, 2), message: "Without " + suspect.Commit}
	out, err := r.git(without.importScript("refs/scratch"), "fast-import", "--quiet")
	if err != nil {
		t.Fatal(err)
	}
	id := strings.TrimSpace(out)
	r.mustGit("push", r.repository(), id+":"+ownRefs+"without")
	r.mustGit("push", r.repository(), ":"+ownRefs+"without")
	r.mustGit("push", r.repository(), id+":refs/heads/stray")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var aside *branch.Commit
	Await(ctx, func() bool {
		err = r.ReadBranch(func(b *branch.Branch) { aside = b.Commit(id) })
		return err != nil
	})
	if aside == nil || len(aside.Tree) != 2 {
		t.Errorf("the commit under a ref that has since been deleted is known as %+v", aside)
	}
	if err == nil || !strings.Contains(err.Error(), "refs/heads/stray") || strings.Contains(err.Error(), ownRefs) {
		t.Errorf("want a complaint about the stray branch alone, got %v", err)
	}
}
