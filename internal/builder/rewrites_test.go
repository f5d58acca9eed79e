package builder

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// replica copies the repository as it is now.
func (w revertWorld) replica() string {
	dir := filepath.Join(w.t.TempDir(), "replica.git")
	w.git("clone", "--bare", "--no-local", w.origin, dir)
	return dir
}

// pollAt has a builder poll once, with another repository answering for the service's.
func (w revertWorld) pollAt(repository string, b *builder, watching *watcher) error {
	w.service.Source.Repository = repository
	m, release := b.mirror(w.service.Source.Repository)
	defer release()
	watching.service, watching.source = "web", w.service.Source
	return b.poll(w.t.Context(), watching, m)
}

// expectWait has a builder poll twice, and fails unless the repository's tip is then waiting, with the head as it was.
func (w revertWorld) expectWait(repository string, b *builder) {
	w.t.Helper()
	head, watching := w.head(), &watcher{}
	for range 2 {
		err := w.pollAt(repository, b, watching)
		if _, waits := errors.AsType[waitingTip](err); !waits || w.head() != head {
			w.t.Fatalf("the tip was followed unasked (%v)", err)
		}
	}
	if tip := w.git("-C", repository, "rev-parse", "main"); !slices.Contains(w.waiting, tip) {
		w.t.Fatalf("the controllers were told of %v, and not of %s", w.waiting, tip)
	}
}

// follow accepts a repository's tip, and fails unless one poll then takes the controllers there.
func (w revertWorld) follow(repository string, b *builder) {
	w.t.Helper()
	w.accepted = w.git("-C", repository, "rev-parse", "main")
	tip := w.accepted
	if err := w.pollAt(repository, b, &watcher{}); err != nil || w.head() != tip {
		w.t.Fatalf("the accepted tip was not followed (%v)", err)
	}
}

func (w revertWorld) amend(subject string) string {
	w.git("commit", "--all", "--amend", "-m", subject)
	w.git("push", "--force", "origin", "main")
	return w.git("rev-parse", "HEAD")
}

func TestNoReplicaThatIsBehindIsFollowed(t *testing.T) {
	w := newRevertWorld(t)
	warm := w.builder(Config{})
	replicas := []string{w.replica()}
	for _, text := range []string{"known", "mistake"} {
		if w.change("b.txt", text); w.pollAt(w.origin, warm, &watcher{}) != nil || w.head() != w.git("rev-parse", "HEAD") {
			t.Fatal("a fast-forward was not followed at once")
		}
		replicas = append(replicas, w.replica())
	}
	w.amend("amended")
	w.expectWait(w.origin, warm)
	w.follow(w.origin, warm)

	for _, replica := range replicas {
		w.expectWait(replica, warm)
		w.expectWait(replica, w.builder(Config{}))
	}
	if next := w.change("b.txt", "next"); w.pollAt(w.origin, warm, &watcher{}) != nil || w.head() != next || w.waiting != nil {
		t.Error("the wait did not end when the branch returned")
	}
}

func TestAnOrderTakesTheBranchBackEvenBehindLiveCommits(t *testing.T) {
	w := newRevertWorld(t)
	b := w.builder(Config{})
	w.report()
	rewound := w.replica()
	w.live = w.change("b.txt", "live")
	w.report()
	w.expectWait(rewound, b)
	w.follow(rewound, b)
}

func TestADroppedCommitReturnsOnlyByAnOrder(t *testing.T) {
	for name, onTop := range map[string]func(revertWorld){
		"as the tip":             func(revertWorld) {},
		"under an unseen commit": func(w revertWorld) { w.change("c.txt", "unseen") },
		"inside a merge": func(w revertWorld) {
			w.git("checkout", "-B", "topic")
			w.git("checkout", "-B", "main", "HEAD~")
			w.git("merge", "--no-ff", "-m", "merge", "topic")
			w.git("push", "origin", "main")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newRevertWorld(t)
			b := w.builder(Config{})
			w.report()
			rewound := w.replica()
			w.change("b.txt", "mistake")
			w.report()
			onTop(w)
			w.follow(rewound, b)
			w.expectWait(w.origin, b)
			w.follow(w.origin, b)
		})
	}
}

func TestAnOrderHoldsOnABusyBranchButNotForAnotherRewrite(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	w.change("b.txt", "mistake")
	w.report()
	accepted := w.amend("amended")
	next := w.change("b.txt", "next")
	busy := w.replica() // It lacks the old head, as a server does that has pruned it.
	w.git("reset", "--hard", "HEAD~")
	w.amend("amended again")

	b := w.builder(Config{})
	w.accepted = accepted
	w.expectWait(w.origin, b)
	for _, want := range []string{accepted, next} {
		if err := w.pollAt(busy, b, &watcher{}); err != nil || w.head() != want {
			t.Fatalf("the head is %s, and should be %s (%v)", w.head(), want, err)
		}
	}
}

func TestATipIsReportedAgainOnlyIfNobodySeesTheHead(t *testing.T) {
	w := newRevertWorld(t)
	b, watching := w.builder(Config{}), &watcher{}
	w.report()
	behind := w.replica()
	w.change("b.txt", "next")
	w.report()
	w.pollAt(behind, b, watching)

	w.waiting, w.readMsAgo = nil, new(int64(100)) // Another builder has seen the head since.
	if w.pollAt(behind, b, watching); w.waiting != nil {
		t.Error("one mirror that is behind keeps stopping the train")
	}
	w.readMsAgo = new(time.Minute.Milliseconds())
	if w.pollAt(behind, b, watching); w.waiting == nil {
		t.Error("nobody is told of the tip")
	}
}

func TestAnotherBranchNeedsNoFurtherOrder(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	w.otherBranch = true
	if tip := w.amend("other"); w.pollAt(w.origin, w.builder(Config{}), &watcher{}) != nil || w.head() != tip {
		t.Error("it was not followed")
	}
}

// A refusal stands until a person has dealt with it.
func TestATipThatWaitsGetsNoRevertAndNoRefusal(t *testing.T) {
	w := newRevertWorld(t)
	behind := w.replica()
	job := w.job(w.change("b.txt", "bad"))
	job.Later = []string{w.change("c.txt", "later")}
	tip := w.amend("rewritten")
	for _, w.service.Source.Repository = range []string{behind, w.origin} {
		if err := w.builder(Config{}).runRevert(t.Context(), job); err != nil || w.reverts != nil || w.git("-C", w.origin, "rev-parse", "main") != tip {
			t.Errorf("the error is %v, and the controllers were told %v", err, w.reverts)
		}
	}
}

func TestARewordedCommitRepeatsTheDroppedOne(t *testing.T) {
	w := newRevertWorld(t)
	b := w.builder(Config{})
	w.report()
	w.change("b.txt", "harm")
	w.pollAt(w.origin, b, &watcher{})
	for _, text := range []string{"harm", "mended"} {
		w.write("b.txt", text)
		w.amend("in other words")
		if w.follow(w.origin, b); w.line[len(w.line)-1].Repeats != (text == "harm") {
			t.Errorf("with %q it is reported as %v", text, w.line[len(w.line)-1])
		}
	}
}

func TestAChangeOfBranchEndsIfTheTipIsTheSame(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	w.otherBranch = true
	watching := &watcher{}
	watching.update(&api.GetServiceResponse{Head: w.head(), HeadOfOtherBranch: true})
	if err := w.pollAt(w.origin, w.builder(Config{}), watching); err != nil || w.otherBranch {
		t.Errorf("an earlier tip may still drop live commits (%v)", err)
	}
}

func TestARevertWaitsForACommitThatItsRoundsHaveNotTried(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Paths = []string{"*.txt"}
	job := w.job(w.change("b.txt", "bad"))
	job.OntoTriedTip = true
	w.onExtend = func() { w.change("c.txt", "fix") } // It comes just before the push.
	if err := w.handOut(job); err != nil || w.reverts != nil {
		t.Fatalf("the error is %v, and the controllers were told %v", err, w.reverts)
	}
	w.expectBranch("sound bad fix")

	job.Later = []string{w.git("rev-parse", "HEAD")}
	w.change("notes", "another team's")
	if err := w.handOut(job); err != nil {
		t.Fatal(err)
	}
	w.expectBranch("sound fix", job.Culprit.Commit)
}
