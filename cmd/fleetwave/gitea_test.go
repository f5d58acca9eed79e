//go:build gitea

package main

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"code.gitea.io/sdk/gitea"
)

// These tests need a real Gitea, which `make test-gitea` builds. giteaworld_test.go has the world in which they run.

// Forty pull requests are merged into a protected branch, and CI's builds of them finish in any order. Two of them crash. The leader
// is killed as the first revert is pushed, and the forge goes down as the second is proposed.
func TestGiteaShipsFortyPullRequestsAndRevertsTwo(t *testing.T) {
	w := newGiteaWorld(t)
	w.startService("auto_merge: merge", "")
	if _, _, err := w.client("fleetwave").CreateFile(giteaOwner, giteaRepo, "direct", gitea.CreateFileOptions{}); err == nil {
		t.Fatal("the branch is not protected")
	}

	const firstBad, secondBad = 10, 28
	faults := make(chan struct{})
	go func() {
		defer close(faults)
		w.await("the first revert's branch", func() bool { return strings.Contains(w.tryGit("branch"), "fleetwave/revert-") })
		leader := w.leader()
		t.Log("killing", leader.Name)
		w.check(w.fleet.Signal(leader.Name, syscall.SIGKILL))
		w.await("the second revert's pull request", func() bool { return len(w.proposals()) >= 2 })
		t.Log("stopping the forge")
		w.stopGitea()
		time.Sleep(20 * time.Second)
		w.startGitea()
		w.fleet.Halt(leader)
		w.check(w.fleet.Restart(leader))
	}()

	var sound, bad, features []string
	for n := 1; n <= 40; n++ {
		style := []gitea.MergeStyle{gitea.MergeStyleMerge, gitea.MergeStyleSquash}[n/2%2]
		if n == secondBad {
			w.await("the first revert", func() bool { return w.where(bad[0]).Stage == "reverted" })
		}
		if n == firstBad || n == secondBad {
			bad = append(bad, w.land(fmt.Sprintf("crash-%d.sh", n), "exit 1", style))
		} else {
			features = append(features, fmt.Sprintf("feature-%02d", n))
			sound = append(sound, w.land(features[len(features)-1], "", style))
		}
	}
	<-faults

	for _, id := range bad {
		w.awaitCommit(id, "reverted", gitea.StatusFailure)
		sound = append(sound, w.where(id).Commit.RevertedBy)
	}
	for _, id := range sound {
		w.awaitCommit(id, "live", gitea.StatusSuccess)
	}
	w.awaitServed(strings.Join(features, " "), "crash")
	w.await("the reverts' branches to go", func() bool { return !strings.Contains(w.tryGit("branch"), "fleetwave/") })

	log, proposals := w.tryGit("log", "--format=%B", "main"), w.proposals()
	if len(proposals) != 2 || len(revertLine.FindAllString(log, -1)) != 2 {
		t.Fatalf("there are %d pull requests for reverts, and the branch's log is:\n%s", len(proposals), log)
	}
	for i, pr := range proposals {
		if !pr.HasMerged || *pr.MergedCommitID != w.where(bad[i]).Commit.RevertedBy || !strings.Contains(log, "This reverts commit "+bad[i]) ||
			!strings.Contains(pr.Body, "The failure was proved by") || !strings.Contains(pr.Body, "(ann)") {
			t.Errorf("the pull request for %s is %+v", bad[i], pr)
		}
	}
	// If Gitea is stopped in the middle of Ann's merge, she repeats it. Nothing else may have added a commit.
	for line := range strings.Lines(w.tryGit("log", "--first-parent", "--format=%H %s", "main")) {
		if id, subject, _ := strings.Cut(line, " "); !slices.Contains(sound, id) && !slices.Contains(bad, id) && subject != "First light\n" {
			t.Log("The branch also has", line)
			if !strings.Contains(subject, "Write feature-") {
				t.Error("Ann did not merge that")
			}
			w.awaitCommit(id, "live", gitea.StatusSuccess)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if slices.IsSorted(w.published) {
		t.Error("the builds finished in order")
	}
	t.Logf("The builds finished in the order %v. The last leader made these calls:\n%s", w.published, w.metrics(w.leader(), "forge_calls_total"))
}

// Here Fleetwave's own builders build, and people deal with the pull requests.
func TestGiteaPullRequestsEndInEveryWay(t *testing.T) {
	w := newGiteaWorld(t)
	w.startService("", "build: sh build, output: out,")
	ann := w.client("ann")
	proposal := func(n int, state gitea.StateType, text string) (pr *gitea.PullRequest) {
		w.await(fmt.Sprintf("proposal %d to be %s and say %q", n, state, text), func() bool {
			if all := w.proposals(); len(all) == n {
				pr = all[n-1]
			}
			return pr != nil && pr.State == state && strings.Contains(pr.Body, text)
		})
		return pr
	}

	t.Log("A later commit conflicts with the revert, which is then squashed under another title.")
	bad := w.land("crash.sh", "exit 1", gitea.MergeStyleMerge)
	innocent := w.land("feature", "", gitea.MergeStyleSquash)
	proposal(1, gitea.StateOpen, bad)
	worse := w.land("crash.sh", "exit 2", gitea.MergeStyleSquash)
	pr := proposal(1, gitea.StateOpen, worse)
	squash := w.merge(pr.Index, gitea.MergePullRequestOption{Style: gitea.MergeStyleSquash, Title: "Mend the branch"})
	w.awaitCommit(bad, "reverted", gitea.StatusFailure)
	w.awaitCommit(worse, "reverted", gitea.StatusFailure)
	w.awaitCommit(innocent, "live", gitea.StatusSuccess)
	w.awaitCommit(squash, "live", gitea.StatusSuccess)

	t.Log("Somebody closes the pull request.")
	bad = w.land("second.sh", "exit 1", gitea.MergeStyleMerge)
	pr = proposal(2, gitea.StateOpen, bad)
	_, answer, err := ann.EditPullRequest(giteaOwner, giteaRepo, pr.Index, gitea.EditPullRequestOption{State: new(gitea.StateClosed)})
	if err != nil || answer.StatusCode != http.StatusCreated {
		t.Fatal(answer, err)
	}
	w.await("where to say so", func() bool { return strings.Contains(w.where(bad).Explanation, pr.HTMLURL+" was closed") })

	t.Log("It is proposed again, and a fix arrives first.")
	w.must("rebuild", bad)
	proposal(3, gitea.StateOpen, bad)
	fix := w.land("second.sh", "true", gitea.MergeStyleMerge)
	if proposal(3, gitea.StateClosed, "a later commit has fixed").HasMerged {
		t.Error("the revert was merged")
	}
	w.awaitCommit(fix, "live", gitea.StatusSuccess)
	w.awaitCommit(bad, "live", gitea.StatusSuccess)
	w.awaitServed("feature run second.sh", "crash")
}
