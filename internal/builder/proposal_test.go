package builder

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

const proposalBranch = "fleetwave/revert-1"

// propose has a new builder look after a culprit's proposal, and returns what it told the controllers.
func (w revertWorld) propose(culprit string, known *api.Proposal) *api.Proposal {
	w.t.Helper()
	job := w.job(culprit)
	job.Proposal = known
	if err := w.builder(Config{}).runRevert(w.t.Context(), job); err != nil {
		w.t.Fatal(err)
	}
	return w.reverts[len(w.reverts)-1].Proposal
}

func (w revertWorld) remote(branch string) string {
	tip, _, _ := strings.Cut(w.git("ls-remote", "origin", "refs/heads/"+branch), "\t")
	return tip
}

func TestAProposalIsPushedAgainOnlyIfItConflicts(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad")
	job := w.job(culprit)
	job.Proposal = &api.Proposal{Branch: proposalBranch}
	var builders sync.WaitGroup
	for range 4 {
		b := w.builder(Config{})
		builders.Go(func() { b.runRevert(t.Context(), job) })
	}
	builders.Wait()
	revert := w.remote(proposalBranch)
	if w.remote("main") != culprit || len(w.reverts) != 4 ||
		slices.ContainsFunc(w.reverts, func(r *api.FinishRevertRequest) bool { return r.Proposal.GetCommit() != revert }) {
		t.Fatalf("the proposal's branch is at %s, and the builders reported %v", revert, w.reverts)
	}

	later := w.change("c.txt", "later")
	p := w.propose(culprit, job.Proposal) // as if no report had arrived
	if p.Commit != revert || p.CheckedAgainst != later || !strings.Contains(p.Message, "bad (Ada)") {
		t.Fatalf("after a harmless commit, the proposal is %v", p)
	}

	conflicts := w.change("b.txt", "worse")
	if p = w.propose(culprit, p); p.Commit != w.remote(proposalBranch) || !slices.Equal(p.Reverts, []string{culprit, conflicts}) {
		t.Fatalf("after a conflict, the proposal is %v", p)
	}
	w.git("push", "origin", "--delete", proposalBranch)
	if w.propose(culprit, p); w.remote(proposalBranch) != "" {
		t.Error("a branch that somebody had deleted was pushed again")
	}
}

func TestAProposalKeepsWhatPeopleAddButIsNeverSomebodyElses(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad")
	addToBranch := func(start, message string) string {
		w.git("checkout", "--detach", start)
		w.write("extra.txt", "extra\n")
		id := w.commit(message)
		w.git("push", "origin", "HEAD:refs/heads/"+proposalBranch)
		w.git("checkout", "main")
		return id
	}
	impostor := addToBranch("main", "Revert\n\nThis reverts commit "+culprit+".")
	p := w.propose(culprit, &api.Proposal{Branch: proposalBranch})
	if p.Commit == impostor || p.Commit != w.remote(proposalBranch) {
		t.Fatalf("the proposal is %v", p)
	}

	w.git("fetch", "origin")
	added := addToBranch(p.Commit, "Mend a test")
	if again := w.propose(culprit, p); again.Commit != p.Commit || w.remote(proposalBranch) != added {
		t.Errorf("the proposal is %v", again)
	}
}
