package builder

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A warmWorld's build command appends the file "source" to "cache", and ships that. So an output lists the builds that its tree has had.
type warmWorld struct {
	*world
	b     *builder
	files files
	seq   uint64
}

func newWarmWorld(t *testing.T, mode api.Source_Incremental) *warmWorld {
	w := &warmWorld{world: newWorld(t), files: files{"sub/Makefile": "all:", "same": "same", "data/table": "1"}}
	w.b = w.overlayBuilder()
	space, release := w.b.workspace("web")
	t.Cleanup(release)
	t.Cleanup(space.closeSnapshots)
	w.commit("root")
	w.service.Source.Incremental = mode
	w.service.Source.BuildCommand = "cat source >> cache; mkdir out; cp cache out; if grep -q X cache; then exit 1; fi"
	return w
}

// job commits a text for "source" and some other changes.
func (w *warmWorld) job(source string, changes files) *api.ClaimCommitResponse {
	w.files = w.files.with(changes).with(files{"source": source})
	w.seq++
	commit := &api.Commit{Id: w.commitFiles(w.files), Seq: w.seq}
	return &api.ClaimCommitResponse{Service: proto.CloneOf(w.service), Commit: commit, Tree: &api.Tree{Commit: commit.Id}, MayBeIncremental: true}
}

func (w *warmWorld) want(want string, job *api.ClaimCommitResponse) *api.FinishCommitRequest {
	w.t.Helper()
	result, err := w.b.runClaim(w.t.Context(), job)
	if err != nil {
		w.t.Fatal(err)
	}
	space, release := w.b.workspace("web")
	defer release()
	space.setBackgroundTask(nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	got := w.builds[result.Build]
	if result.Failure != "" {
		got = "failed"
	} else if result.Incremental {
		got += ", warm"
	}
	if got != want {
		w.t.Fatalf("got %q, and not %q:\n%s", got, want, &w.logs)
	}
	return result
}

func TestOnlyEditsOfSourcesAreBuiltIncrementally(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	w.service.Source.CleanOn = []string{"data"}
	w.want("a", w.job("a", nil))
	w.want("ab, warm", w.job("b", nil))
	w.want("abc, warm", w.job("c", nil))
	for _, change := range []files{{"new": "1"}, {"new": "100755 1"}, {"same": ""}, {"sub/Makefile": "other:"}, {"data/table": "2"}} {
		w.want("d", w.job("d", change))
	}
	w.service.Source.CleanOn, w.service.Source.Paths = []string{"!sub"}, []string{"!docs"}
	w.want("e", w.job("e", nil))
	w.want("ef, warm", w.job("f", files{"sub/Makefile": "third:", "sub/added": "1", "docs/added": "1"}))
	ordinary := w.job("g", nil)
	ordinary.MayBeIncremental = false
	w.want("g", ordinary)
}

func TestAWarmBuildStartsOnlyFromAGoodBuildOfAnAncestor(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	w.want("a", w.job("a", nil))
	older := w.job("b", nil)
	w.want("ac, warm", w.job("c", nil))
	w.want("ab, warm", older)
	w.want("failed", w.job("X", nil))
	w.want("failed", w.job("XX", nil))
	held := w.job("d", nil)
	w.want("ad, warm", held)
	later := w.job("e", nil)
	later.Tree.Without = []string{held.Commit.Id}
	w.want("ae, warm", later)
}

func TestAWarmBuildsFailureDoesNotCount(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	w.b.can.overlays = false
	w.service.Source.BuildCommand = "cat source >> cache; cp cache out; [ $(cat cache) != abc ]"
	w.want("a", w.job("a", nil))
	w.want("ab, warm", w.job("b", nil))
	w.want("c", w.job("c", nil))
}

func TestAWarmCheckoutHasTheCommitsFilesAndOnlyChangedOnesAreNewer(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	w.service.Source.BuildCommand = `echo $(cat data/table; git config left.over || :; [ ! -e stamp ] || find source same -newer stamp) > out
		[ $(git rev-parse HEAD) = $FLEETWAVE_COMMIT ]
		echo spoilt > data/table; git config left.over yes; touch -d "$(cat source) hours" stamp`
	w.want("1", w.job("0", nil))
	w.want("1source, warm", w.job("00", nil))
	w.want("1source, warm", w.job("5", nil))
	w.want("1source, warm", w.job("000", nil)) // The last snapshot has a file from the future, and is passed over.
}

func TestAKeptServerLivesUntilABuildFails(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	w.service.Source.KeepServer = true
	w.service.Source.BuildCommand = `[ $(git rev-parse HEAD) = $FLEETWAVE_COMMIT ]
		exec 9> ~/server
		if flock -n 9; then sleep 1000 & echo 'started' > out; else echo kept > out; fi
		printf 'no end of line'; [ $(cat source) != X ]`
	w.want("started", w.job("a", nil))
	w.want("kept, warm", w.job("b", nil))
	if failure := w.want("failed", w.job("X", nil)).Failure; !strings.Contains(failure, "exit status 1\nno end of line") {
		t.Errorf("the failure is %q", failure)
	}
	w.want("started", w.job("c", nil))
}

func TestAnAuditReportsADifferenceAndDiscardsTheSnapshots(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	audit := func(job *api.ClaimCommitResponse, want string) string {
		job.AuditOf = w.want(want, job).Build
		w.b.audit(t.Context(), job)
		report := w.finished[job.Commit.Id]
		if report.AuditOf != job.AuditOf {
			t.Fatalf("the last report is %v", report)
		}
		return report.AuditFailure
	}
	if failure := audit(w.job("a", nil), "a"); failure != "" {
		t.Error(failure)
	}
	if audit(w.job("b", nil), "ab, warm") == "" {
		t.Error("the audit has passed")
	}
	w.want("c", w.job("c", nil))
}

func TestAWarmBuildThatIsToBeConfirmedIsPublishedEarlyButNeverReported(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_CONFIRMED)
	w.service.Source.BuildCommand = "cat source >> cache; cp cache out; while [ $(cat cache) = b ] && [ ! -e ~/go ]; do sleep 0.05; done"
	w.want("a", w.job("a", nil))
	go func() {
		defer os.WriteFile(filepath.Join(homeIn(filepath.Join(w.b.dir, "web")), "go"), nil, 0o644)
		w.until("the warm build is published", func() bool { return len(w.builds) == 2 })
	}()
	w.want("b", w.job("b", nil))
}

func TestOnlyJobsThatMayUseTheSharedCacheAreToldOfIt(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_FALSE)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	cfg := Config{Cache: server.URL, CacheLoginFile: filepath.Join(t.TempDir(), "login"), Log: w.b.log}
	os.WriteFile(cfg.CacheLoginFile, []byte("builders:0123456789abcdef\n"), 0o600)
	os.Chmod(cfg.CacheLoginFile, 0o644)
	_, err := w.b.openSharedCache(cfg)
	if err == nil {
		t.Fatal("a login that builds can read is accepted")
	}
	os.Chmod(cfg.CacheLoginFile, 0o600)
	if w.b.cache, err = w.b.openSharedCache(cfg); err != nil {
		t.Fatal(err)
	}
	defer w.b.cache.close()
	w.service.Source.BuildCommand = `if [ -z "$FLEETWAVE_CACHE$CCACHE_DIR$GOCACHEPROG" ]; then echo without > out; exit; fi
		echo '{"ID":1,"Command":"get","ActionID":"AA=="}' | eval "$GOCACHEPROG" | grep -o Miss > out`
	if w.want("Miss", w.job("a", nil)); w.b.cache.gateway.Misses.Load() != 1 {
		t.Error("the build has not reached the gateway")
	}
	round := w.job("b", nil)
	round.WithoutSharedCache = true
	w.want("without", round)
}

// On a busy branch no build is audited twice, so the failures of clean builds must add up across builds.
func TestAnAuditFailsWhenTwoCleanBuildsInARowDo(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	reportsFailure := func(source string) bool {
		job := w.job(source, nil)
		job.AuditOf, job.MayBeIncremental = "an incremental build", false
		w.b.audit(t.Context(), job)
		return strings.HasPrefix(w.finished[job.Commit.Id].GetAuditFailure(), "without the earlier build's files")
	}
	for _, source := range []string{"X1", "sound", "X2", "X3"} {
		if got := reportsFailure(source); got != (source == "X3") {
			t.Errorf("the audit of %s reports that its clean build failed: %t", source, got)
		}
	}
}
