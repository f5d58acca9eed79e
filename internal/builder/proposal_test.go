package builder

import (
	"fmt"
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
	if err := w.handOut(job); err != nil {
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

func TestAProposalThatPeopleHaveWorkedOnIsNeverPushedOver(t *testing.T) {
	for name, edit := range map[string]func(w revertWorld){
		"added to": func(w revertWorld) { w.commit("Mend a test") },
		"rebased":  func(w revertWorld) { w.commit("Mend a test"); w.git("rebase", "main") },
		"amended":  func(w revertWorld) { w.git("add", "-A"); w.git("commit", "--amend", "--no-edit") },
		"squashed": func(w revertWorld) { w.git("reset", "--soft", "HEAD~"); w.commit("Take it out, and mend a test") },
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			culprit := w.change("b.txt", "bad")
			p := w.propose(culprit, &api.Proposal{Branch: proposalBranch})
			w.change("c.txt", "later")
			theirs := w.editProposal(p, func() { w.write("extra.txt", "extra\n"); edit(w) })

			harmless := w.change("d.txt", "harmless")
			if p = w.propose(culprit, p); w.remote(proposalBranch) != theirs || p.Commit == theirs || p.CheckedAgainst != harmless {
				t.Fatalf("the branch was at %s, is at %s, and the proposal is %v", theirs, w.remote(proposalBranch), p)
			}
			w.change("b.txt", "worse")
			w.propose(culprit, p)
			if result := w.reverts[len(w.reverts)-1]; w.remote(proposalBranch) != theirs || !strings.Contains(result.Refusal, "conflict") {
				t.Errorf("after a conflict the branch is at %s, not %s, and the result is %v", w.remote(proposalBranch), theirs, result)
			}
		})
	}
}

// editProposal changes a proposal's branch as a person would, and returns its new head.
func (w revertWorld) editProposal(p *api.Proposal, edit func()) string {
	w.git("fetch", "origin")
	w.git("checkout", "--detach", p.Commit)
	edit()
	w.git("push", "--force", "origin", "HEAD:refs/heads/"+proposalBranch)
	w.git("checkout", "main")
	return w.remote(proposalBranch)
}

func TestAProposalThatWasOnlyBroughtUpToDateIsReplacedIfItConflicts(t *testing.T) {
	for _, update := range []string{"merge", "rebase"} {
		t.Run(update, func(t *testing.T) {
			w := newRevertWorld(t)
			culprit := w.change("b.txt", "bad")
			p := w.propose(culprit, &api.Proposal{Branch: proposalBranch})
			w.change("c.txt", "later")
			w.editProposal(p, func() { w.git(update, "main") })
			conflicts := w.change("b.txt", "worse")
			if p = w.propose(culprit, p); p.GetCommit() != w.remote(proposalBranch) || !slices.Equal(p.Reverts, []string{culprit, conflicts}) {
				t.Errorf("the proposal is %v", p)
			}
		})
	}
}

// The leader has a proposal merged as soon as its branch is at its commit, which a force push can arrange.
func TestTheCommitOfAProposalHasNothingButTheRevert(t *testing.T) {
	for _, known := range []bool{false, true} {
		t.Run(fmt.Sprint("known=", known), func(t *testing.T) {
			w := newRevertWorld(t)
			culprit := w.change("b.txt", "bad")
			p := &api.Proposal{Branch: proposalBranch}
			if known {
				p = w.propose(culprit, p)
			}
			w.editProposal(&api.Proposal{Commit: culprit}, func() {
				w.git("revert", "--no-commit", culprit)
				w.write("backdoor.txt", "unreviewed\n")
				w.commit("Revert\n\nThis reverts commit " + culprit + ".")
				w.git("rm", "backdoor.txt")
				w.commit("Tidy up")
			})
			p = w.propose(culprit, p)
			w.git("fetch", "origin")
			if got := w.git("diff", "--name-status", culprit, p.Commit); got != "D\tb.txt" {
				t.Errorf("the proposal changes %q", got)
			}
		})
	}
}

func TestSomebodysRevertIsTheProposalOnlyIfFleetwaveWouldHaveMadeIt(t *testing.T) {
	revert := func(w revertWorld, culprit, more string) {
		w.git("revert", "--no-commit", culprit)
		w.commit("Revert\n\nThis reverts commit " + culprit + "." + more)
	}
	for name, forge := range map[string]func(w revertWorld, culprit string){
		"it names a commit that it leaves": func(w revertWorld, culprit string) {
			other := w.change("c.txt", "sound too")
			w.editProposal(&api.Proposal{Commit: other}, func() { revert(w, culprit, "\nThis reverts commit "+other+".") })
		},
		"it changes another team's files": func(w revertWorld, culprit string) {
			w.service.Source.Paths = []string{"a.txt"}
			w.editProposal(&api.Proposal{Commit: culprit}, func() { revert(w, culprit, "") })
		},
		"it stands on a merge that adds a file, which a fast-forward would have built": func(w revertWorld, culprit string) {
			w.editProposal(&api.Proposal{Commit: culprit}, func() {
				w.write("hidden.txt", "hidden\n")
				w.git("add", "-A")
				merge := w.git("commit-tree", strings.TrimSpace(w.git("write-tree")), "-p", culprit, "-p", culprit+"^", "-m", "Merge")
				w.git("reset", "--hard", strings.TrimSpace(merge))
				w.git("rm", "hidden.txt")
				revert(w, culprit, "")
			})
		},
		"it meets the branch in two places, and undoes one": func(w revertWorld, culprit string) {
			w.git("checkout", "-b", "topic", culprit+"^")
			w.write("c.txt", "sound too\n")
			w.git("add", "-A")
			if _, err := self().with(fleetwaveAsAuthor...).with("GIT_COMMITTER_DATE=@1000000000 +0000").git(w.t.Context(), w.repo, "commit", "-m", "topic"); err != nil {
				w.t.Fatal(err)
			}
			w.git("checkout", "main")
			w.git("merge", "--no-ff", "topic")
			w.git("push", "origin", "main")
			w.editProposal(&api.Proposal{Commit: culprit}, func() {
				w.git("revert", "--no-commit", culprit)
				w.commit("Take it out")
				w.git("merge", "--strategy=ours", "topic", "-m", "Revert\n\nThis reverts commit "+culprit+".")
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			culprit := w.change("b.txt", "bad")
			forge(w, culprit)
			theirs := w.remote(proposalBranch)
			if p := w.propose(culprit, &api.Proposal{Branch: proposalBranch}); p.GetCommit() == theirs {
				t.Errorf("the proposal is %v", p)
			}
		})
	}
}

func TestARevertDoesNotTellTheForgeToSkipItsChecks(t *testing.T) {
	w := newRevertWorld(t)
	culprit := w.change("b.txt", "bad [skip ci]")
	dependent := w.change("b.txt", "worse [ci skip]")
	w.revert(culprit)
	w.expectBranch("sound", culprit, dependent)
	if message := w.git("log", "-1", "--format=%B"); strings.Contains(message, "[") || !strings.Contains(message, "worse (ci skip)") {
		t.Errorf("the message is:\n%s", message)
	}
}
