package builder

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// A world is a real git repository, with minimal fakes of the controllers and the stores.
type world struct {
	t       *testing.T
	repo    string
	service *api.Service

	mu                      sync.Mutex
	line                    []*api.Commit
	dropped                 []string
	live                    string // the commit of the stable release
	otherBranch             bool
	createdMs, roomInStores int64
	// waiting has the tips that builders may not follow, and accepted the one that an operator has accepted.
	waiting   []string
	accepted  string
	readMsAgo *int64
	largest   int // batch
	claimed   map[string]bool
	lost      bool
	full      bool // ObserveCommits refuses
	// mustWait is the answer to ExtendClaim, whose latest request is extended.
	mustWait bool
	extended *api.ExtendClaimRequest
	// onExtend, if set, runs at the next ExtendClaim, which for a revert is just before its push.
	onExtend func()
	reverts  []*api.FinishRevertRequest
	tried    []*api.TryoutReport
	finished map[string]*api.FinishCommitRequest
	builds   map[string]string // the bytes of each
	logs     strings.Builder
}

func newWorld(t *testing.T) *world {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("needs git")
	}
	t.Parallel()
	w := &world{
		t: t, repo: t.TempDir(),
		claimed: map[string]bool{}, finished: map[string]*api.FinishCommitRequest{}, builds: map[string]string{},
	}
	w.service = &api.Service{
		Name: "web", Source: &api.Source{Repository: w.repo, BuildCommand: ". ./build", Output: "out", PollMs: 20},
	}
	fleet.FillDefaults(w.service)
	w.git("init", "-b", "main")
	w.write(".gitignore", "out\ncache\n")
	return w
}

func (w *world) git(args ...string) string {
	w.t.Helper()
	out, err := self().with("GIT_CONFIG_GLOBAL=/dev/null").git(w.t.Context(), w.repo,
		append([]string{"-c", "user.name=Ada", "-c", "user.email=ada@example.com"}, args...)...)
	if err != nil {
		w.t.Fatal(err)
	}
	return out
}

func (w *world) write(name, text string) {
	if err := os.WriteFile(filepath.Join(w.repo, name), []byte(text), 0o644); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) commit(subject string) string {
	w.git("add", "-A")
	w.git("commit", "--allow-empty", "-m", subject)
	return w.git("rev-parse", "HEAD")
}

func (w *world) script(text string) string {
	w.write("build", text)
	return w.commit("build")
}

func (w *world) builder(cfg Config) *builder {
	cfg.Log, cfg.TrustCommitters = slog.New(slog.DiscardHandler), true
	if cfg.DataDir == "" {
		cfg.DataDir = w.t.TempDir()
	}
	b, err := open(cfg)
	if err != nil {
		w.t.Fatal(err)
	}
	b.controllers, b.stores = w, w
	return b
}

// until waits for a condition, which it evaluates with the lock held.
func (w *world) until(what string, done func() bool) {
	w.t.Helper()
	waittest.Poller(10*time.Millisecond, time.Minute)(w.t, what, func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return done()
	})
}

func (w *world) head() string {
	if len(w.line) == 0 {
		return ""
	}
	return w.line[len(w.line)-1].Id
}

func (w *world) GetService(_ context.Context, req *api.GetServiceRequest) (*api.GetServiceResponse, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	answer := &api.GetServiceResponse{Service: w.service, Head: w.head(), Dropped: w.dropped, HeadOfOtherBranch: w.otherBranch, CreatedUnixMs: w.createdMs}
	answer.WaitingTips, answer.AcceptedTip, answer.BranchReadMsAgo = w.waiting, w.accepted, w.readMsAgo
	answer.Goal = &api.GoalView{Stable: &api.Release{Commit: w.live}}
	for _, c := range w.line {
		if req.GetWithBranch() {
			answer.Branch = append(answer.Branch, c.Id)
		}
	}
	return answer, nil
}

func (w *world) ListServices(ctx context.Context, _ *api.ListServicesRequest) (*api.ListServicesResponse, error) {
	s, err := w.GetService(ctx, nil)
	return &api.ListServicesResponse{Services: []*api.GetServiceResponse{s}}, err
}

func (w *world) ObserveCommits(_ context.Context, req *api.ObserveCommitsRequest) (*api.Done, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if req.After != w.head() {
		return nil, wire.Refusal(connect.CodeAborted, errors.New("not the head"))
	}
	if w.full || proto.Size(req) > 1<<20 {
		return nil, wire.Refusal(connect.CodeInvalidArgument, errors.New("too much"))
	}
	if req.Doubted {
		w.waiting = append(w.waiting, req.Tip)
		return &api.Done{}, nil
	}
	if w.otherBranch, w.waiting = false, nil; !req.Partial {
		w.accepted = ""
	}
	if req.Rewritten {
		fmt.Fprint(&w.logs, "[rewritten]")
		kept := 1 + slices.IndexFunc(w.line, func(c *api.Commit) bool { return c.Id == req.Fork })
		for _, c := range w.line[kept:] {
			w.dropped = append(w.dropped, c.Id)
		}
		w.line = w.line[:kept]
	}
	w.dropped = slices.DeleteFunc(w.dropped, func(id string) bool {
		return slices.ContainsFunc(req.Commits, func(c *api.Commit) bool { return c.Id == id })
	})
	w.line, w.largest = append(w.line, req.Commits...), max(w.largest, len(req.Commits))
	return &api.Done{}, nil
}

func (w *world) ClaimCommit(context.Context, *api.ClaimCommitRequest) (*api.ClaimCommitResponse, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range slices.Backward(w.line) {
		if !w.claimed[c.Id] {
			w.claimed[c.Id] = true
			return &api.ClaimCommitResponse{Service: w.service, Commit: c}, nil
		}
	}
	return &api.ClaimCommitResponse{}, nil
}

func (w *world) ExtendClaim(_ context.Context, req *api.ExtendClaimRequest) (*api.ExtendClaimResponse, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.onExtend != nil {
		w.onExtend()
		w.onExtend = nil
	}
	w.extended = req
	return &api.ExtendClaimResponse{Lost: w.lost, Wait: w.mustWait}, nil
}

func (w *world) FinishCommit(_ context.Context, req *api.FinishCommitRequest) (*api.Done, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.finished[req.Commit] = req
	return &api.Done{}, nil
}

func (w *world) ClaimRevert(context.Context, *api.ClaimRevertRequest) (*api.RevertJob, error) {
	return &api.RevertJob{}, nil
}

func (w *world) ReportHotfix(context.Context, *api.HotfixReport) (*api.Done, error) {
	return nil, errors.New("no test here has a hotfix")
}

func (w *world) FinishRevert(_ context.Context, req *api.FinishRevertRequest) (*api.Done, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reverts = append(w.reverts, req)
	return &api.Done{}, nil
}

func (w *world) publish(_ context.Context, _ *api.ClaimCommitResponse, _ *api.Tree, build *artifact.Source, _ []*artifact.Source, usual int64) (func(context.Context) error, error) {
	if size := build.Manifest.Size(); w.roomInStores > 0 && size > w.roomInStores && size >= 2*usual {
		return nil, publish.ErrTooLarge
	} else if w.roomInStores > 0 && size > w.roomInStores {
		return nil, errors.New("no store took it")
	}
	data := make([]byte, build.Manifest.Size())
	_, err := build.ReadAt(data, 0)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.builds[build.Manifest.ID()] = strings.TrimSpace(string(data))
	return func(context.Context) error { return nil }, err
}

func (w *world) fetchBase(context.Context, *publish.Bases, string) error { return nil }

func (w *world) openLog(string, string) io.WriteCloser { return w }
func (w *world) Close() error                          { return nil }

func (w *world) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.logs.Write(p)
}

// catchUp has a builder report the branch. If that waits, an operator accepts its tip.
func (w *world) catchUp(b *builder) {
	w.t.Helper()
	m, release := b.mirror(w.service.Source.Repository)
	defer release()
	poll := func() error {
		return b.poll(w.t.Context(), &watcher{service: "web", source: w.service.Source}, m)
	}
	err := poll()
	if waiting, waits := errors.AsType[waitingTip](err); waits {
		w.accepted = waiting.tip
		err = poll()
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

// outcome builds a commit, and says how that went.
func (w *world) outcome(b *builder, commit string) string {
	result, err := b.runClaim(w.t.Context(), &api.ClaimCommitResponse{Service: w.service, Commit: &api.Commit{Id: commit}})
	switch {
	case err != nil:
		return "let go: " + err.Error()
	case result.Unclear:
		return "unclear: " + result.Failure
	case result.Failure != "":
		return "blamed: " + result.Failure
	}
	b.workspaces["web"].setBackgroundTask(nil)
	return "built: " + w.builds[result.Build]
}

func TestRacingBuildersReportAndBuildEveryCommitOnce(t *testing.T) {
	w := newWorld(t)
	w.commit("history")
	commits := []string{w.script("echo $FLEETWAVE_SERVICE $FLEETWAVE_COMMIT > out")}
	for range 3 {
		var builder sync.WaitGroup
		cfg := Config{DataDir: t.TempDir(), Log: slog.New(slog.DiscardHandler), TrustCommitters: true}
		builder.Go(func() { run(t.Context(), cfg, w, w) })
		t.Cleanup(builder.Wait) // before its folder is removed
	}
	w.until("the first commit", func() bool { return len(w.line) > 0 })
	for i := range 15 {
		commits = append(commits, w.commit(fmt.Sprint(i)))
	}
	w.until("every build", func() bool { return len(w.finished) == len(commits) })

	w.mu.Lock()
	defer w.mu.Unlock()
	for i, commit := range commits {
		if got := w.builds[w.finished[commit].GetBuild()]; w.line[i].Id != commit || got != "web "+commit {
			t.Errorf("commit %d is %s, was reported as %s, and built %q", i, commit, w.line[i].Id, got)
		}
	}
	if strings.Contains(w.logs.String(), "[rewritten]") {
		t.Error("a lost race was taken for a force push")
	}
}

func TestTheControllersFollowTheBranch(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	expect := func(want string) {
		t.Helper()
		w.catchUp(b)
		var got []string
		for _, c := range w.line[max(0, len(w.line)-5):] {
			got = append(got, c.Subject+strings.Repeat("+", len(c.Merged)))
		}
		if got := strings.Join(got, " "); got != want {
			t.Fatalf("the controllers know %q, want %q", got, want)
		}
	}
	commit := func(subjects ...string) {
		for _, s := range subjects {
			w.commit(s)
		}
	}

	commit("history", "a")
	expect("a")

	w.git("checkout", "-b", "topic")
	commit("t1", "t2")
	w.git("checkout", "main")
	commit("b")
	w.git("merge", "topic", "-m", "merge")
	expect("a b merge++")

	w.git("reset", "--hard", "HEAD~")
	commit("amended")
	expect("a b amended")

	w.git("reset", "--hard", "HEAD~")
	expect("a b")

	// A careless pull makes the known head a second parent.
	w.git("checkout", "-b", "behind", "HEAD~")
	commit("mine")
	w.git("merge", "main", "-m", "pull")
	w.git("checkout", "-B", "main")
	expect("a b pull+")

	// A builder that never saw the head that was pushed away can still find the fork.
	commit("doomed")
	expect("a b pull+ doomed")
	w.git("commit", "--amend", "--allow-empty", "-m", "c")
	b = w.builder(Config{})
	expect("a b pull+ c")

	w.git("checkout", "--orphan", "fresh")
	commit("root", "other")
	w.git("checkout", "-B", "main")
	expect("other")

	for i := range maxBatch + 5 {
		w.git("commit", "--allow-empty", "-m", fmt.Sprint(i))
	}
	expect("100 101 102 103 104")
	if len(w.line) != maxBatch+6 || w.largest != maxBatch {
		t.Errorf("a backlog gave %d commits, in batches of up to %d", len(w.line), w.largest)
	}
}

func TestAFailureIsBlamedOnTheCommitOrTheBuilder(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	killer := "kill -s KILL $$"
	var commit string
	for _, step := range []struct{ script, want string }{
		{"echo warm > cache; echo one > out; touch litter", "built: one"},
		{"true", "blamed: the build command succeeded but left nothing at out"},
		{"echo syntax error >&2; exit 3", "blamed: the build command failed: exit status 3\nsyntax error"},
		{"test ! -e litter && test ! -e cache && echo clean > out", "built: clean"},
		{"ln -s /etc/passwd out", "blamed: the output out is a link that leads out"},
		{"mkdir out; ln -s ../../.. out/up", "blamed: the output out cannot be shipped"},
		{"echo write: No space left on device; false", "blamed: the build command failed: exit status 1"},
		{killer, "unclear: the build command was killed"},
		{"", "blamed: the build command was killed (signal: killed)"},
		{"test ! -e cache && echo cold > out", "built: cold"},
		{"sleep 600 & echo left a child > out", "built: left a child"},
	} {
		if step.script != "" {
			commit = w.script(step.script)
		}
		if got := w.outcome(b, commit); !strings.HasPrefix(got, step.want) {
			t.Errorf("%q gave %q, want %q", step.script, got, step.want)
		}
	}
	if !strings.Contains(w.logs.String(), "syntax error\n\nfleetwave: the build command failed") {
		t.Errorf("the logs are %q", w.logs.String())
	}

	commit = w.script("sleep 600")
	w.service.Source.BuildTimeoutMs = 50
	if got := w.outcome(b, commit); !strings.HasPrefix(got, "blamed: the build command was still running after 50ms") {
		t.Errorf("a hanging build gave %q", got)
	}
	w.service.Source.BuildTimeoutMs, w.lost = time.Hour.Milliseconds(), true
	if got := w.outcome(b, commit); got != "let go: "+errClaimLost.Error() {
		t.Errorf("a lost claim gave %q", got)
	}
	w.service.Source.Repository, w.lost = "/nowhere", false
	if got := w.outcome(b, w.commit("unreachable")); !strings.HasPrefix(got, "let go: git ls-remote") {
		t.Errorf("an unreachable repository gave %q", got)
	}
}

// Build tools such as Maven fill a folder that .gitignore names, and pack whatever is in it.
func TestABuildHasNothingOfAnotherCommit(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	w.write("a.txt", "a\n")
	first := w.script("mkdir -p cache .git/info; cp *.txt cache; cat cache/* | tr '\\r\\n' 'R ' > out; echo 'c.txt eol=crlf' > .git/info/attributes")
	w.write("b.txt", "b\n")
	added := w.commit("add a file")
	w.git("rm", "b.txt")
	w.write("c.txt", "c\n")
	replaced := w.commit("replace it")
	w.write(".gitattributes", "a.txt eol=crlf\n")
	converted := w.commit("change the line endings")
	for _, step := range [][2]string{{added, "a b"}, {first, "a"}, {replaced, "a c"}, {converted, "aR c"}} {
		if got := w.outcome(b, step[0]); got != "built: "+step[1] {
			t.Errorf("got %q, want %q", got, step[1])
		}
	}
}

func TestAnOutputThatFailsVerificationIsNeverPublished(t *testing.T) {
	w := newWorld(t)
	w.service.Source.VerifyCommand = "cksum < out | cmp - sum"
	b := w.builder(Config{})
	var commit string
	inCache := "cache=" + filepath.Join(t.TempDir(), "cache") + "; "
	for _, step := range []struct{ script, want string }{
		{inCache + "echo one > out; echo one | cksum > sum; echo rot > $cache", "built: one"},
		{inCache + "test -e $cache || echo two > $cache; mv $cache out; echo two | cksum > sum", "unclear: source.verify refused"},
		{"", "built: two"},
		{"echo rot > out; echo three | cksum > sum", "unclear: source.verify refused"},
		{"", "blamed: source.verify refused"},
	} {
		if step.script != "" {
			commit = w.script(step.script)
		}
		if got := w.outcome(b, commit); !strings.HasPrefix(got, step.want) {
			t.Errorf("%q gave %q, want %q", step.script, got, step.want)
		}
	}
	one, other := w.script("echo rot > out; echo one > sum"), w.script("echo rot > out; echo other > sum")
	for i, commit := range []string{one, other, one, other} {
		if got := w.outcome(b, commit); strings.HasPrefix(got, "blamed") != (i >= 2) {
			t.Errorf("try %d of two commits in turn gave %q", i, got)
		}
	}
	w.service.Source.VerifyCommand = "echo No space left on device; false"
	if got := w.outcome(b, one); !strings.HasPrefix(got, "blamed") {
		t.Errorf("a false claim of a full disk gave %q", got)
	}
	if len(w.builds) != 2 {
		t.Errorf("published %v", w.builds)
	}
}

func TestADamagedMirrorIsReplaced(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	m, release := b.mirror(w.service.Source.Repository)
	defer release()
	w.service.Source.PlainCheckout = true // Kept sources would not need the object again.
	commit := w.script("echo fine > out")
	w.outcome(b, commit)

	blob := w.git("rev-parse", "HEAD:build")
	if err := os.Remove(filepath.Join(m.dir, "objects", blob[:2], blob[2:])); err != nil {
		t.Fatal(err)
	}
	for range maxMirrorFailures {
		if got := w.outcome(b, commit); !strings.HasPrefix(got, "let go") {
			t.Fatalf("a damaged mirror gave %q", got)
		}
	}
	if got := w.outcome(b, commit); got != "built: fine" {
		t.Errorf("in the end: %q", got)
	}
}

func TestABuildUserCannotReadTheBuildersSecrets(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	w := newWorld(t)
	data, key := t.TempDir(), filepath.Join(t.TempDir(), "key.pem")
	os.Chmod(filepath.Dir(data), 0o755)
	os.WriteFile(key, []byte("secret"), 0o600)
	b := w.builder(Config{DataDir: data, BuildUser: "nobody"})
	for range 2 { // cold, then warm
		if got := w.outcome(b, w.script("set +e; touch ~/cache && { id -un; cat "+key+"; true; } > out")); got != "built: nobody" {
			t.Error(got)
		}
	}
}

// The test's own binary stands in for a builder, which is killed while its command's grandchild holds a pipe open.
func TestABuildDiesWithItsBuilder(t *testing.T) {
	if os.Getenv("BE_A_BUILDER") != "" {
		a, _ := new(builder).account("", nil)
		go self().run(t.Context(), ".", os.Stdout, os.Stdout, "sh", "-c", "(echo 1; sleep 600) & wait")
		a.run(t.Context(), ".", os.Stdout, os.Stdout, "sh", "-c", "setsid sh -c 'echo 2; sleep 600' & wait")
		return
	}
	r, w, _ := os.Pipe()
	builder := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	builder.Env, builder.Stdout = append(os.Environ(), "BE_A_BUILDER=1"), w
	if err := builder.Start(); err != nil {
		t.Fatal(err)
	}
	w.Close()
	r.SetReadDeadline(time.Now().Add(time.Minute))
	io.ReadFull(r, make([]byte, len("1\n2\n")))
	builder.Process.Kill()
	builder.Wait()
	if _, err := io.ReadAll(r); err != nil {
		t.Errorf("the build outlived its builder: %v", err)
	}
}

func FuzzWebhook(f *testing.F) {
	const push = `{"ref": "refs/heads/main"}`
	f.Add(push, "secret", "")
	f.Add(push, "", "secret")
	f.Add(push, "guess", "guess")
	f.Add(push, "", "")
	f.Add("{", "secret", "")
	f.Fuzz(func(t *testing.T, body, gitHubKey, gitLabToken string) {
		if strings.Contains(gitHubKey, "\x00") {
			t.Skip("HMAC pads its key with zeros")
		}
		mac := hmac.New(sha256.New, []byte(gitHubKey))
		mac.Write([]byte(body))
		req := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body))
		req.Header.Set("X-Hub-Signature-256", fmt.Sprintf("sha256=%x", mac.Sum(nil)))
		req.Header.Set("X-Gitlab-Token", gitLabToken)
		answer, pushed := httptest.NewRecorder(), ""
		webhook{[]byte("secret"), func(branch string) { pushed = branch }}.ServeHTTP(answer, req)

		authentic := gitHubKey == "secret" || gitLabToken == "secret"
		if refused := answer.Code == http.StatusUnauthorized; refused == authentic ||
			body == push && (pushed == "main") != authentic {
			t.Errorf("answered %d, and nudged %q", answer.Code, pushed)
		}
	})
}

// A process that has left the build's group can swap a file for a link at any moment. Here the link is to a file with
// the same bytes, so that only the refusal to follow it can fail the read.
func TestNoLinkThatIsMadeLaterLeadsOutOfTheCheckout(t *testing.T) {
	tree, key := checkout{dir: t.TempDir()}, filepath.Join(t.TempDir(), "key.pem")
	out := filepath.Join(tree.dir, "out")
	os.WriteFile(key, []byte("secret"), 0o600)
	os.WriteFile(out, []byte("secret"), 0o644)
	source, err := tree.cut("out", anyOutput)
	if err = errors.Join(err, os.Remove(out), os.Symlink(key, out)); err != nil {
		t.Fatal(err)
	}
	if _, err := source.ReadChunk(0, nil); err == nil {
		t.Error("the builder read its own key for the build")
	}
}

func TestPublishedOutputsAreRemoved(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	for _, script := range []string{"echo 1 > out", "echo 2 > out", "mkdir out; echo 3 > out/file", "echo 4 > out"} {
		w.outcome(b, w.script(script))
	}
	w.until("the outputs to be removed", func() bool {
		kept, _ := os.ReadDir(filepath.Join(b.dir, "web", "outputs"))
		return len(kept) == 0
	})
}
