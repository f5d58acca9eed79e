package builder

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
)

// claim has a builder build a commit, beside a control if there is one, and without some earlier commits.
func (w revertWorld) claim(b *builder, commit, control string, without ...string) (*api.FinishCommitRequest, error) {
	job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: commit}, Control: control}
	for _, id := range without {
		job.LeaveOut = append(job.LeaveOut, w.job(id).Culprit)
	}
	if control != "" && len(without) > 0 {
		job.Control, job.ControlLeaveOut = commit, append(slices.Clone(job.LeaveOut), w.job(commit).Culprit)
	}
	defer func() { b.workspaces["web"].setBackgroundTask(nil) }()
	return b.runClaim(w.t.Context(), job)
}

func (w revertWorld) mustClaim(b *builder, commit, control string, without ...string) *api.FinishCommitRequest {
	w.t.Helper()
	result, err := w.claim(b, commit, control, without...)
	if err != nil {
		w.t.Fatal(err)
	}
	return result
}

func TestASuspectAndItsControlAreBuiltTogetherInCleanCheckouts(t *testing.T) {
	w := newRevertWorld(t)
	b := w.builder(Config{})
	w.mustClaim(b, w.change("build", "touch cache; echo warm > out"), "")

	// Each build waits until the other has begun.
	w.service.Source.BuildTimeoutMs = time.Minute.Milliseconds()
	const script = `test ! -e cache || exit 9; touch cache ~/../%[1]s; until [ -e ~/../%[2]s ]; do sleep 0.02; done; echo says %[1]s; `
	meeting := t.TempDir()
	build := func(name, other, end string) string {
		return w.change("build", strings.ReplaceAll(fmt.Sprintf(script, name, other), "~/..", meeting)+end)
	}
	control := build("control", "suspect", "echo control > out")
	result := w.mustClaim(b, build("suspect", "control", "echo suspect > out"), control)
	if w.builds[result.Build] != "suspect" || result.ControlFailure != "" || len(w.builds) != 2 {
		t.Errorf("the result is %v, and the builds are %v", result, w.builds)
	}
	if log := w.logs.String(); !strings.Contains(log, "says control") || !strings.Contains(log, "says suspect") {
		t.Errorf("the log is:\n%s", log)
	}
}

func TestBuildsThatGetInEachOthersWayConvictNobody(t *testing.T) {
	for _, jobs := range []int{1, 2} {
		t.Run(fmt.Sprint(jobs), func(t *testing.T) {
			w := newRevertWorld(t)
			w.service.Source.BuildTimeoutMs = time.Minute.Milliseconds()
			// The control holds a lock until the suspect has tried to take it, or for two seconds.
			world := t.TempDir()
			control := w.change("build", "out=$PWD/out; cd "+world+`; mkdir lock; touch begun
			for i in $(seq 100); do [ -e tried ] || sleep 0.02; done; rmdir lock; echo control > $out`)
			suspect := w.change("build", "out=$PWD/out; cd "+world+`; until [ -e begun ]; do sleep 0.02; done
			[ ! -e lock ] || { touch tried; exit 1; }; echo suspect > $out`)
			if result := w.mustClaim(w.builder(Config{Jobs: jobs}), suspect, control); result.Failure != "" || result.ControlFailure != "" {
				t.Errorf("with %d jobs, the result is %v", jobs, result)
			}
			if _, err := os.Stat(filepath.Join(world, "tried")); err == nil && jobs == 1 {
				t.Error("two builds ran at once on a builder with one job")
			}
		})
	}
}

func TestAFailedSuspectIsBuiltAgainUnlessAnotherBuilderDoesThat(t *testing.T) {
	for elsewhere, want := range map[bool]int{false: 2, true: 1} {
		t.Run(fmt.Sprint(elsewhere), func(t *testing.T) {
			w, count := newRevertWorld(t), filepath.Join(t.TempDir(), "count")
			control, suspect := w.change("build", "echo fine > out"), w.change("build", "echo >> "+count+"; false")
			job := &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: suspect}, Control: control, RepeatedElsewhere: elsewhere}
			result, err := w.builder(Config{Jobs: 2}).runClaim(t.Context(), job)
			if lines, _ := os.ReadFile(count); err != nil || result.Failure == "" || result.ControlFailure != "" || len(lines) != want {
				t.Errorf("it was built %d times, and not %d. The result is %v, and the error %v", len(lines), want, result, err)
			}
		})
	}
}

func TestTheControlOfATrialOnHostsIsPublishedToo(t *testing.T) {
	w := newRevertWorld(t)
	w.change("build", "echo $(cat *.txt) > out")
	reverted := w.change("b.txt", "bad")
	job := &api.ClaimCommitResponse{
		Service: w.service, Commit: &api.Commit{Id: w.change("b.txt", "good")},
		Control: reverted, PublishControl: true, ControlLeaveOut: []*api.Change{w.job(reverted).Culprit},
	}
	b := w.builder(Config{})
	result, err := b.runClaim(t.Context(), job)
	b.workspaces["web"].setBackgroundTask(nil)
	if err != nil || !strings.Contains(w.builds[result.Build], "good") || w.builds[result.ControlBuild] == "" || strings.Contains(w.builds[result.ControlBuild], "bad") {
		t.Errorf("the result is %v, the error %v, and the builds are %v", result, err, w.builds)
	}
}

func TestATrialReportsBothOutcomesOrNeither(t *testing.T) {
	w := newRevertWorld(t)
	b := w.builder(Config{})
	passes, fails := w.change("build", "echo fine > out"), w.change("build", "echo broken; false")
	failsToo, killed := w.change("build", "exit 2"), w.change("build", "kill -s KILL $$")
	for _, c := range []struct{ suspect, control, failure, controlFailure string }{
		{fails, passes, "broken", ""},
		{passes, fails, "", "broken"},
		{failsToo, fails, "exit status 2", "broken"},
	} {
		result := w.mustClaim(b, c.suspect, c.control)
		says := func(got, want string) bool { return strings.Contains(got, want) && (got == "") == (want == "") }
		if !says(result.Failure, c.failure) || !says(result.ControlFailure, c.controlFailure) ||
			(result.Build == "") == (c.failure == "") {
			t.Errorf("for %v the result is %v", c, result)
		}
	}

	for _, suspect := range []string{passes, fails} {
		result := w.mustClaim(b, suspect, killed)
		if !strings.Contains(result.ControlFailure, "was killed") || (result.Failure == "") != (suspect == passes) {
			t.Errorf("beside a control that was killed, the result is %v", result)
		}
	}

	clear(w.finished)
	clear(w.builds)
	unfetched := w.change("build", "echo new > out")
	w.service.Source.Repository = "/nowhere"
	if _, err := w.claim(b, fails, unfetched); err == nil {
		t.Error("a control that could not be fetched counted")
	}
	if len(w.finished)+len(w.builds) > 0 {
		t.Errorf("reported %v, and published %v", w.finished, w.builds)
	}
}

func TestAControlIsBuiltWithoutTheSameCommits(t *testing.T) {
	w := newRevertWorld(t)
	w.change("build", `echo saw $FLEETWAVE_COMMIT $(cat *.txt) .; cat *.txt > out`)
	bad, worse := w.change("b.txt", "bad"), w.change("b.txt", "worse")
	suspect := w.change("c.txt", "later")
	result := w.mustClaim(w.builder(Config{}), suspect, worse, bad, worse)
	if log := w.logs.String(); !slices.Equal(result.Without, []string{bad, worse}) || result.Conflicts ||
		!strings.Contains(log, " sound later .") || !strings.Contains(log, " sound .") || strings.Contains(log, "saw "+suspect) {
		t.Errorf("the result is %v, and the log:\n%s", result, log)
	}
}

func TestABuildThatConflictsSaysWhichCommitItNeeds(t *testing.T) {
	w := newRevertWorld(t)
	w.change("build", "cat *.txt > out")
	unrelated, needed := w.change("c.txt", "bad"), w.change("b.txt", "bad")
	result := w.mustClaim(w.builder(Config{}), w.change("b.txt", "mended"), "", unrelated, needed)
	if !result.Conflicts || !slices.Equal(result.ConflictsWith, []string{needed}) {
		t.Errorf("the result is %v", result)
	}
}

func TestABuildWithoutACommitIsOfACommitThatCanBeFetched(t *testing.T) {
	w := newRevertWorld(t)
	w.change("build", "echo $FLEETWAVE_COMMIT $(git rev-parse HEAD) > out")
	culprit := w.change("b.txt", "bad")
	later := w.change("c.txt", "later")
	refs := func() string { return w.git("ls-remote", "origin", "refs/fleetwave/*") }

	unpushed := w.mustClaim(w.builder(Config{}), later, "", culprit)
	id, head, _ := strings.Cut(w.builds[unpushed.Build], " ")
	if id == later || id != head || unpushed.BuiltFrom != "" || refs() != "" {
		t.Fatalf("without on_culprit: revert, %s was built as %s at %s: %v, with the refs %q", later, id, head, unpushed, refs())
	}

	time.Sleep(time.Second) // Git's clock counts seconds.
	w.service.Source.OnCulprit = api.Source_ON_CULPRIT_REVERT
	hook := filepath.Join(w.origin, "hooks", "pre-receive")
	os.WriteFile(hook, []byte("#!/bin/sh\nexit 1"), 0o755)
	if refused := w.mustClaim(w.builder(Config{}), later, "", culprit); refused.Build != unpushed.Build || refused.BuiltFrom != "" {
		t.Errorf("after a refused push, another builder reported %v, which holds %q", refused, w.builds[refused.Build])
	}

	os.Remove(hook)
	for range 2 {
		if pushed := w.mustClaim(w.builder(Config{}), later, "", culprit); pushed.BuiltFrom != id || !strings.HasPrefix(refs(), id) {
			t.Fatalf("the result is %v, and the refs are %q", pushed, refs())
		}
	}
	w.git("fetch", "origin", id)
	if got := w.git("diff", "--name-status", later, id); got != "D\tb.txt" {
		t.Errorf("the commit that was built differs by %q", got)
	}
	if plain := w.mustClaim(w.builder(Config{}), later, ""); plain.BuiltFrom != "" || w.builds[plain.Build] != later+" "+later {
		t.Errorf("a build that leaves nothing out gave %v", plain)
	}
}

func TestOnlyOldRefsOfFleetwavesOwnAreRemoved(t *testing.T) {
	w := newRevertWorld(t)
	daysAgo := func(n int) string { return time.Now().AddDate(0, 0, -n).Format(time.DateOnly) }
	old := "refs/fleetwave/" + daysAgo(32) + "/a"
	kept := []string{"refs/fleetwave/" + daysAgo(28) + "/a", "refs/fleetwave/notes", "refs/heads/main", "refs/heads/" + old + "b"}
	for _, ref := range append(kept, old) {
		w.git("-C", w.origin, "update-ref", ref, "main")
	}
	b := w.builder(Config{})
	m, release := b.mirror(w.service.Source.Repository)
	defer release()
	if err := b.removeOldRefs(t.Context(), m, w.service.Source); err != nil {
		t.Fatal(err)
	}
	if got := strings.Fields(w.git("-C", w.origin, "for-each-ref", "--format=%(refname)")); !slices.Equal(got, kept) {
		t.Errorf("the refs are %v, want %v", got, kept)
	}
}

type acceptingRegistry struct{ publish.Registry }

func (acceptingRegistry) RegisterBuild(context.Context, *api.RegisterBuildRequest) (*api.RegisterBuildResponse, error) {
	return &api.RegisterBuildResponse{}, nil
}

func TestABuildIsRegisteredWithItsCommitAndAttempt(t *testing.T) {
	registry := publish.ForCommit(acceptingRegistry{}, "abc", attemptNumber(&api.ClaimCommitResponse{Commit: &api.Commit{Rebuilds: 2}}))
	req := &api.RegisterBuildRequest{}
	if _, err := registry.RegisterBuild(t.Context(), req); err != nil || req.Commit != "abc" || req.Attempt != 3 {
		t.Errorf("the request is %v, and the error %v", req, err)
	}
}
