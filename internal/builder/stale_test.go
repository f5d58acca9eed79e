package builder

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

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
	space, release := b.workspace("web")
	defer release()
	b.rewindAfter, watching.service, watching.source = rewindAfter, "web", w.service.Source
	return b.poll(w.t.Context(), watching, space.mirror)
}

func TestAnEarlierTipDropsNothing(t *testing.T) {
	w := newRevertWorld(t)
	warm := w.builder(Config{})
	replicas := map[string]string{"from before the first known commit": w.replica()}
	step := func(replica string) {
		t.Helper()
		if err := w.pollAt(w.origin, warm, &watcher{}); err != nil || w.head() != w.git("rev-parse", "HEAD") {
			t.Fatalf("a new commit was not reported at once: %v", err)
		}
		replicas[replica] = w.replica()
	}
	w.change("b.txt", "known")
	step("one commit behind")
	w.change("b.txt", "mistake")
	step("from before a force push")
	w.git("commit", "--amend", "-m", "amended")
	w.git("push", "--force", "origin", "main")
	step("")
	delete(replicas, "")

	head := w.head()
	for name, replica := range replicas {
		for _, b := range []*builder{warm, w.builder(Config{})} {
			if _, doubted := errors.AsType[staleTip](w.pollAt(replica, b, &watcher{})); !doubted || w.head() != head {
				t.Fatalf("a replica %s was believed", name)
			}
		}
	}
}

func TestAnEarlierTipIsAForcePushOnceItHasLasted(t *testing.T) {
	w := newRevertWorld(t)
	b, watching := w.builder(Config{}), &watcher{}
	first, replica := w.report().Id, w.replica()
	second := w.change("b.txt", "second")
	w.pollAt(w.origin, b, watching)

	w.pollAt(replica, b, watching)
	watching.doubt.lasted = rewindAfter
	w.pollAt(w.origin, b, watching)
	if w.pollAt(replica, b, watching); w.head() != second {
		t.Fatal("it was believed although the head had shown in between")
	}
	watching.doubt.lasted = rewindAfter
	if err := w.pollAt(replica, b, watching); err != nil || w.head() != first {
		t.Errorf("it was not believed: %v", err)
	}
}

func TestAnEarlierTipNeverDropsALiveCommit(t *testing.T) {
	w := newRevertWorld(t)
	warm := w.builder(Config{})
	believes := func(b *builder, repository string) bool {
		head, watching := w.head(), &watcher{}
		w.pollAt(repository, b, watching)
		watching.doubt.lasted = time.Hour
		w.pollAt(repository, b, watching)
		return w.head() != head
	}
	w.report()
	beforeBad := w.replica()
	bad := w.change("b.txt", "bad")
	withBad := w.replica()
	w.git("revert", "--no-edit", bad)
	w.git("push", "origin", "main")
	believes(warm, w.origin)
	w.live = w.head()

	if believes(warm, withBad) || believes(w.builder(Config{}), withBad) {
		t.Fatal("the branch went back to the reverted commit")
	}
	if believes(warm, beforeBad) {
		t.Fatal("the branch went back behind live commits")
	}
	if w.otherBranch = true; !believes(warm, withBad) {
		t.Fatal("another branch was taken for a replica that is behind")
	}
	w.otherBranch = false
	w.git("reset", "--hard", bad)
	w.git("commit", "--allow-empty", "-m", "it was meant")
	w.git("push", "--force", "origin", "main")
	if !believes(warm, w.origin) {
		t.Error("a new commit on top was not believed")
	}
}

func TestATipLastsOnlyWhileItIsWatchedAndNobodySeesTheHead(t *testing.T) {
	var d doubt
	now := time.Now()
	for i, step := range []struct {
		after     time.Duration
		readMsAgo *int64
		want      time.Duration
	}{
		{0, nil, 0},
		{time.Second, nil, time.Second},
		{time.Hour, nil, time.Second + maxAnswerWeight},
		{time.Second, new(int64(500)), 500 * time.Millisecond},
		{time.Second, nil, 1500 * time.Millisecond}, // A new leader has not been told yet.
	} {
		now = now.Add(step.after)
		if d.note(&api.GetServiceResponse{Head: "head", BranchReadMsAgo: step.readMsAgo}, now); d.lasted != step.want {
			t.Errorf("after step %d it has lasted %v, want %v", i, d.lasted, step.want)
		}
	}
}

// A refusal stands until a person has dealt with it.
func TestAReplicaThatIsBehindGetsNoRevertRefused(t *testing.T) {
	w := newRevertWorld(t)
	w.service.Source.Repository = w.replica()
	job := w.job(w.change("b.txt", "bad"))
	if err := w.builder(Config{}).runRevert(t.Context(), job); err != nil || w.reverts != nil {
		t.Errorf("the error is %v, and the controllers were told %v", err, w.reverts)
	}
}

func TestADroppedTipReturnsOnlyUnderANewCommit(t *testing.T) {
	w := newRevertWorld(t)
	b, watching := w.builder(Config{}), &watcher{}
	first, rewound := w.report().Id, w.replica()
	mistake := w.change("b.txt", "mistake")
	w.pollAt(w.origin, b, watching)
	if w.pollAt(rewound, b, watching); !w.doubted {
		t.Error("the controllers were not told of the doubt")
	}
	watching.doubt.lasted = rewindAfter
	w.pollAt(rewound, b, watching)

	if w.pollAt(w.origin, b, watching); w.head() != first {
		t.Fatal("one answer brought the dropped commit back")
	}
	watching.doubt.lasted = rewindAfter
	if err := w.pollAt(w.origin, b, watching); w.head() != first || err == nil || !strings.Contains(err.Error(), "Restore "+mistake[:12]) {
		t.Fatalf("a replica that is far behind brought the dropped commit back: %v", err)
	}
	onTop := w.change("c.txt", "meant")
	if w.pollAt(w.origin, b, watching); w.head() != onTop {
		t.Error("it could not be pushed again")
	}
}

func TestAReplicaThatIsFarBehindUndoesNoRewrite(t *testing.T) {
	w := newRevertWorld(t)
	b, watching := w.builder(Config{}), &watcher{}
	w.report()
	w.change("b.txt", "mistake")
	lagging := w.replica()
	w.pollAt(w.origin, b, watching)
	w.git("commit", "--amend", "-m", "amended")
	w.git("push", "--force", "origin", "main")
	w.pollAt(w.origin, b, watching)
	amended := w.head()

	w.pollAt(lagging, b, watching)
	watching.doubt.lasted = rewindAfter
	if err := w.pollAt(lagging, b, watching); err == nil || w.head() != amended {
		t.Errorf("the dropped commit is back: %v", err)
	}
}

func TestTheDoubtAboutAPrunedHeadEndsOnABusyBranch(t *testing.T) {
	w := newRevertWorld(t)
	w.report()
	w.change("b.txt", "mistake")
	w.report()
	w.live = w.head()
	w.git("commit", "--amend", "-m", "amended")
	w.git("push", "--force", "origin", "main")
	b, watching := w.builder(Config{}), &watcher{}
	w.pollAt(w.replica(), b, watching)
	watching.doubt.lasted = rewindAfter
	w.change("b.txt", "next")
	if err := w.pollAt(w.replica(), b, watching); err != nil || w.head() == w.live {
		t.Errorf("it was not believed: %v", err)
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
		w.git("commit", "--all", "--amend", "-m", "in other words")
		w.git("push", "--force", "origin", "main")
		if err := w.pollAt(w.origin, b, &watcher{}); err != nil || w.line[len(w.line)-1].Repeats != (text == "harm") {
			t.Errorf("with %q it is reported as %v (%v)", text, w.line[len(w.line)-1], err)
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

func TestALaterStagesDroppedCommitKeepsNoTipInDoubt(t *testing.T) {
	w := newRevertWorld(t)
	amended, m := w.change("b.txt", "amended"), w.mirror(w.builder(Config{}))
	if err := m.obtain(t.Context(), w.service.Source, amended); err != nil {
		t.Fatal(err)
	}
	var known api.GetServiceResponse
	text := `{"branch": ["ID", "mistake"], "dropped": ["old"], "stages": [{"stableCommit": "ID"}, {"stableCommit": "old"}]}`
	if err := protojson.Unmarshal([]byte(strings.ReplaceAll(text, "ID", amended)), &known); err != nil {
		t.Fatal(err)
	}
	if drops, err := m.dropsLiveCommit(t.Context(), &known, amended); drops || err != nil {
		t.Errorf("it drops a live commit: %t (%v)", drops, err)
	}
}
