package builder

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// another returns a second repository.
func (w *world) another() *world {
	other := &world{t: w.t, repo: w.t.TempDir()}
	other.git("init", "-b", "trunk")
	return other
}

func (w *world) addSubmodule(path, commit string) {
	os.Mkdir(filepath.Join(w.repo, path), 0o755)
	w.git("update-index", "--add", "--cacheinfo", "160000,"+commit+","+path)
}

// strictestBuilder keeps builds apart as far as this test's user can.
func (w *world) strictestBuilder() *builder {
	if os.Geteuid() != 0 {
		return w.builder(Config{})
	}
	return w.isolatingBuilder(w.t.TempDir())
}

func (w *world) expectOutcome(b *builder, commit, want string) {
	w.t.Helper()
	if got := w.outcome(b, commit); !strings.HasPrefix(got, want) {
		w.t.Errorf("got %q, want %q", got, want)
	}
}

func TestSubmodulesComeFromWhereTheServiceFileSays(t *testing.T) {
	w := newWorld(t)
	b, lib, inner := w.strictestBuilder(), w.another(), w.another()
	inner.write("file", "inner")
	lib.addSubmodule("inner", inner.commit("first"))
	lib.write("file", "one ")
	w.addSubmodule("lib", lib.commit("first"))
	w.write(".gitmodules", "[submodule \"lib\"]\npath = lib\nurl = /nowhere\n")
	first := w.script("git -C lib log > /dev/null && cat lib/file lib/inner/* > out || echo none > out")

	w.service.Source.Submodules = map[string]string{"lib": lib.repo}
	w.expectOutcome(b, first, `blamed: "lib/inner" is an empty submodule`)
	w.service.Source.Submodules["lib/inner"] = inner.repo
	w.expectOutcome(b, first, "built: one inner")

	lib.write("file", "two ")
	w.addSubmodule("lib", lib.commit("second"))
	w.expectOutcome(b, w.commit("newer"), "built: two inner")
	w.addSubmodule("lib", strings.Repeat("1", 40))
	w.expectOutcome(b, w.commit("unpushed"), `blamed: the repository of the submodule "lib" has no commit 1111`)
	w.expectOutcome(b, first, "built: one inner")

	w.service.Source.Submodules["lib"] = "/nowhere"
	w.expectOutcome(w.builder(Config{}), first, `let go: the submodule "lib"`)
}

func TestFilesOfGitLFSAreFetchedOnceAndWithTheRepositorysLogin(t *testing.T) {
	w := newWorld(t)
	if _, err := exec.LookPath("git-lfs"); err != nil {
		t.Skip("needs git-lfs")
	}
	const weights = "weights"
	id := fmt.Sprintf("%x", sha256.Sum256([]byte(weights)))
	var downloads atomic.Int32
	address := w.serve(func(out http.ResponseWriter, r *http.Request) (answered bool) {
		switch _, password, _ := r.BasicAuth(); {
		case password != "secret":
			out.Header().Set("WWW-Authenticate", "Basic")
			out.WriteHeader(http.StatusUnauthorized)
		case r.URL.Path == "/.git/info/lfs/objects/batch":
			out.Header().Set("Content-Type", "application/vnd.git-lfs+json")
			fmt.Fprintf(out, `{"objects": [{"oid": %q, "size": 7, "actions": {"download": {"href": "http://%s/object"}}}]}`, id, r.Host)
		case r.URL.Path == "/object":
			downloads.Add(1)
			io.WriteString(out, weights)
		default:
			return false
		}
		return true
	})
	w.service.Source.Repository = strings.Replace(address, "//", "//bot:secret@", 1)
	w.service.Source.Lfs = true
	w.write(".gitattributes", "*.bin filter=lfs\n")
	w.write(".lfsconfig", "[lfs]\nurl = "+address+"/elsewhere\n")
	w.write("model.bin", lfsPointerStart+"v1\noid sha256:"+id+"\nsize 7\n")

	b := w.strictestBuilder()
	w.expectOutcome(b, w.script("cp model.bin out && echo spoilt > model.bin"), "built: "+weights)
	w.expectOutcome(b, w.commit("next"), "built: "+weights)
	copies, _ := filepath.Glob(filepath.Join(b.dir, "*", "mirror.git", "lfs", "objects", "*", "*", id))
	if downloads.Load() != 1 || len(copies) != 1 {
		t.Fatalf("it was downloaded %d times, and is kept in %q", downloads.Load(), copies)
	}
	os.WriteFile(copies[0], []byte("damaged"), 0o644)
	w.expectOutcome(b, w.commit("last"), "built: "+weights)
}

func TestAWarmBuildHasItsCommitsSubmodules(t *testing.T) {
	w := newWarmWorld(t, api.Source_INCREMENTAL_TRUE)
	lib := w.another()
	version := func(text string) files {
		lib.write("file", text)
		return files{"vendor/lib": submoduleMode + " " + lib.commit(text)}
	}
	w.service.Source.Submodules, w.service.Source.CleanOn = map[string]string{"vendor/lib": lib.repo}, []string{"!vendor"}
	w.service.Source.BuildCommand = "cp vendor/lib/file out; printf patched >> vendor/lib/file"
	w.want("one", w.job("a", version("one")))
	w.want("two, warm", w.job("b", version("two")))
	w.want("two, warm", w.job("c", nil))
}

// A kept server can put the link there while the submodule is being fetched.
func TestASubmodulesCheckoutGivesAwayNoFolderBehindALink(t *testing.T) {
	w := newWorld(t)
	b, lib, outside := w.overlayBuilder(), w.another(), t.TempDir()
	w.service.Source.Submodules = map[string]string{"vendor/lib": lib.repo}
	mirrors, release := b.mirrorsOf(w.service.Source)
	defer release()
	account, err := b.account(filepath.Join(b.dir, "web"), mirrors)
	if err != nil {
		t.Fatal(err)
	}
	tree := &checkout{account: account, dir: homeIn(filepath.Join(b.dir, "web"))}
	os.Symlink(outside, filepath.Join(tree.dir, "vendor"))
	_, err = attempt{service: w.service, mirrors: mirrors, tree: tree}.checkOutSubmodule(t.Context(), "vendor/lib", lib.commit("first"))
	if made, _ := os.ReadDir(outside); err == nil || len(made) > 0 {
		t.Errorf("the builder made %v outside the checkout, and returned %v", made, err)
	}
}

func TestNoBuildReadsTheLoginInALogOfGitLFS(t *testing.T) {
	w := newWorld(t)
	if _, err := exec.LookPath("git-lfs"); err != nil {
		t.Skip("needs git-lfs")
	}
	b := w.isolatingBuilder(t.TempDir())
	address := w.serve(func(out http.ResponseWriter, r *http.Request) (answered bool) {
		if answered = strings.Contains(r.URL.Path, "/lfs/"); answered {
			out.WriteHeader(http.StatusInternalServerError)
		}
		return answered
	})
	w.service.Source.Repository, w.service.Source.Lfs = strings.Replace(address, "//", "//sesame:x-oauth-basic@", 1), true
	searches := w.script(`echo "found: [$(grep -rs sesame $(cat .git/objects/info/alternates)/../lfs)]" > out`)
	w.write(".gitattributes", "*.bin filter=lfs\n")
	w.write("model.bin", lfsPointerStart+"v1\noid sha256:"+strings.Repeat("1", 64)+"\nsize 7\n")
	w.expectOutcome(b, w.commit("needs the server"), `let go: cannot get "model.bin"`)
	w.expectOutcome(b, searches, "built: found: []")
}

func TestNoCommitIsBlamedWhileItsSubmodulesMirrorIsReplaced(t *testing.T) {
	w := newWorld(t)
	b, lib, started := w.builder(Config{}), w.another(), filepath.Join(t.TempDir(), "started")
	w.service.Source.Submodules = map[string]string{"lib": lib.repo}
	w.addSubmodule("lib", lib.commit("first"))
	commit := w.script(fmt.Sprintf("touch %[1]s; while [ -e %[1]s ]; do sleep 0.02; done; git -C lib log > out", started))
	m, release := b.mirror(lib.repo)
	defer release()
	go func() {
		defer os.Remove(started)
		w.until("the build has started", func() bool { _, err := os.Stat(started); return err == nil })
		m.mu.Lock()
		defer m.mu.Unlock()
		m.delete()
	}()
	w.expectOutcome(b, commit, "let go: the build ran while")
}

func TestACommitIsBlamedForAFileOfGitLFSThatWasNeverPushed(t *testing.T) {
	w := newWorld(t)
	if _, err := exec.LookPath("git-lfs"); err != nil {
		t.Skip("needs git-lfs")
	}
	id := strings.Repeat("1", 64)
	var code atomic.Int32
	address := w.serve(func(out http.ResponseWriter, r *http.Request) (answered bool) {
		if answered = strings.Contains(r.URL.Path, "/lfs/"); answered && code.Load() == 0 {
			out.WriteHeader(http.StatusNotFound) // as a forge does for a login that it does not accept
		} else if answered {
			out.Header().Set("Content-Type", "application/vnd.git-lfs+json")
			fmt.Fprintf(out, `{"objects": [{"oid": %q, "size": 7, "error": {"code": %d, "message": "no"}}]}`, id, code.Load())
		}
		return answered
	})
	w.service.Source.Lfs = true
	w.write(".gitattributes", "*.bin filter=lfs\n")
	w.write("model.bin", lfsPointerStart+"v1\noid sha256:"+id+"\nsize 7\n")
	b, commit := w.builder(Config{}), w.script("cp model.bin out")

	const blamed, letGo = `blamed: Git LFS does not have "model.bin"`, `let go: cannot get "model.bin"`
	w.expectOutcome(b, commit, blamed) // The repository is a folder.
	w.service.Source.Repository = address
	for status, want := range map[int32]string{0: letGo, http.StatusForbidden: letGo, http.StatusNotFound: blamed} {
		code.Store(status)
		w.expectOutcome(b, commit, want)
	}
}

func TestASubmodulesMirrorIsRepacked(t *testing.T) {
	w := newWorld(t)
	lib := w.another()
	m, release := w.builder(Config{}).mirror(lib.repo)
	defer release()
	const fetches = 4
	for i := range fetches {
		lib.write("file", fmt.Sprint(i))
		if err := m.obtain(t.Context(), &api.Source{Repository: lib.repo, Branch: everyBranch}, lib.commit("next")); err != nil {
			t.Fatal(err)
		}
		m.git(t.Context(), "config", "fetch.unpackLimit", "1")
		m.git(t.Context(), "config", "gc.autoPackLimit", "1")
	}
	if packs, _ := filepath.Glob(filepath.Join(m.dir, "objects", "pack", "*.pack")); len(packs) != 1 {
		t.Errorf("%d fetches have left %d packs", fetches, len(packs))
	}
}
