package builder

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const fetch, omit = api.Source_EXTERNAL_FETCH, api.Source_EXTERNAL_OMIT

// A site serves the repositories in a folder, and files of Git LFS. It demands the password, if it has one.
type site struct {
	w        *world
	dir, url string
	lfs      map[string]string // by SHA-256
	logins   atomic.Int32      // the requests that came with one
}

func (w *world) site(password string) *site {
	s := &site{w: w, dir: w.t.TempDir(), lfs: map[string]string{}}
	git, _ := exec.LookPath("git")
	backend := cgi.Handler{Path: git, Args: []string{"http-backend"}, Env: []string{"GIT_PROJECT_ROOT=" + s.dir, "GIT_HTTP_EXPORT_ALL=1"}}
	server := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, req *http.Request) {
		_, given, hasLogin := req.BasicAuth()
		if hasLogin {
			s.logins.Add(1)
		}
		switch {
		case given != password:
			answer.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			answer.WriteHeader(http.StatusUnauthorized)
		case strings.HasSuffix(req.URL.Path, "/objects/batch"):
			var batch struct {
				Objects []map[string]any `json:"objects"`
			}
			json.NewDecoder(req.Body).Decode(&batch)
			for _, object := range batch.Objects {
				object["actions"] = map[string]any{"download": map[string]any{"href": fmt.Sprint("http://", req.Host, "/files/", object["oid"])}}
			}
			answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
			json.NewEncoder(answer).Encode(batch)
		case strings.HasPrefix(req.URL.Path, "/files/"):
			w.mu.Lock()
			defer w.mu.Unlock()
			fmt.Fprint(answer, s.lfs[path.Base(req.URL.Path)])
		default:
			backend.ServeHTTP(answer, req)
		}
	}))
	w.t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// repository makes one at the site, and returns a world for changing it.
func (s *site) repository(name string) *world {
	r := &world{t: s.w.t, repo: filepath.Join(s.dir, name)}
	os.MkdirAll(r.repo, 0o755)
	r.git("init", "-b", "main")
	return r
}

// serve has the service follow a new repository of the site.
func (s *site) serve(login string) {
	s.w.repo = s.repository("team/web.git").repo
	s.w.service.Source.Repository = strings.Replace(s.url, "//", "//"+login, 1) + "/team/web.git"
}

// store gives the site a file, and returns its pointer.
func (s *site) store(text string) string {
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	s.lfs[fmt.Sprintf("%x", sha256.Sum256([]byte(text)))] = text
	return pointerTo(text)
}

func pointerTo(text string) string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256([]byte(text)), len(text))
}

func (w *world) addSubmodule(path, address, commit string) {
	os.MkdirAll(filepath.Join(w.repo, path), 0o755)
	w.git("update-index", "--add", "--cacheinfo", "160000,"+commit+","+path)
	w.git("config", "--file", ".gitmodules", "submodule."+path+".path", path)
	w.git("config", "--file", ".gitmodules", "submodule."+path+".url", address)
}

// commitFile commits one file. The machine's git-lfs is kept out of that.
func (w *world) commitFile(name, text string) string {
	w.git("config", "filter.lfs.process", "")
	w.git("config", "filter.lfs.clean", "")
	w.git("config", "filter.lfs.required", "false")
	w.write(name, text)
	return w.commit(name)
}

func (w *world) expectOutcome(b *builder, commit, want string) {
	w.t.Helper()
	if got := w.outcome(b, commit); !strings.HasPrefix(got, want) {
		w.t.Errorf("the outcome is %q, and should be %q", got, want)
	}
}

func needLFS(t *testing.T) {
	if _, err := exec.LookPath("git-lfs"); err != nil {
		t.Skip("needs git-lfs")
	}
}

func TestExternalFilesMustBeStated(t *testing.T) {
	w := newWorld(t)
	b := w.builder(Config{})
	w.commitFile(".gitattributes", "*.bin filter=lfs\n")
	w.commitFile("old.bin", "committed in full\n")
	w.commitFile("fixture.txt", pointerTo("model"))
	w.expectOutcome(b, w.script("mkdir -p theme out/theme; echo dark > theme/settings; cp theme/settings out"), "built: dark")

	w.addSubmodule("theme", "../theme.git", strings.Repeat("1", 40))
	commit := w.commitFile("model.bin", pointerTo("model"))
	for _, step := range []struct {
		submodules, lfs api.Source_External
		paths, want     string
	}{
		{0, omit, "", "blamed: " + fleet.CheckoutIncomplete + `"theme" is a submodule: set source.submodules`},
		{omit, 0, "", "blamed: " + fleet.CheckoutIncomplete + `"model.bin" is kept in Git LFS: set source.lfs`},
		{omit, omit, "", "built: dark"},
		{0, 0, "build", "built: dark"},
		{fetch, fetch, "!theme !*.bin", "built: dark"},
	} {
		src := w.service.Source
		src.Submodules, src.Lfs, src.Paths = step.submodules, step.lfs, strings.Fields(step.paths)
		w.expectOutcome(b, commit, step.want)
	}
}

func TestSubmodulesAreFetchedWithALoginOnlyFromTheRepositorysOwnSite(t *testing.T) {
	w := newWorld(t)
	own, other := w.site("secret"), w.site("")
	own.serve("bot:secret@")
	inner, lib, public := own.repository("shared/inner.git"), own.repository("team/lib.git"), other.repository("public.git")
	innermost := inner.commitFile("name", "inner")
	lib.addSubmodule("inner", "../../shared/inner.git", innermost)
	pinned := lib.commitFile("name", "lib")
	lib.git("tag", "v1")
	lib.commitFile("name", "newer")
	w.addSubmodule("vendor/lib", "../lib.git", pinned)
	w.addSubmodule("by-ssh", "git@127.0.0.1:shared/inner.git", innermost)
	w.addSubmodule("public", other.url+"/public.git", public.commitFile("name", "public"))
	commit := w.script(`git submodule --quiet update --init --recursive; test -z "$(git status --porcelain)"
		if env | grep secret || grep -r :secret .git/config vendor/lib/.git/config; then exit 1; fi
		echo $(<vendor/lib/name) $(git -C vendor/lib describe --tags) $(<vendor/lib/inner/name) $(<by-ssh/name) $(<public/name) > out`)

	w.service.Source.Submodules, w.service.Source.Paths = fetch, []string{"build"}
	builders := []*builder{w.builder(Config{})}
	if os.Geteuid() == 0 {
		data := t.TempDir()
		os.Chmod(filepath.Dir(data), 0o755)
		builders = append(builders, w.builder(Config{DataDir: data, BuildUser: "nobody"}))
	}
	for _, b := range append(builders, builders...) { // cold, then warm
		w.expectOutcome(b, commit, "built: lib v1 inner inner public")
	}

	guarded := w.site("secret")
	w.addSubmodule("guarded", guarded.url+"/guarded.git", guarded.repository("guarded.git").commitFile("name", "guarded"))
	commit = w.commit("another site's private repository")
	w.expectOutcome(builders[0], commit, "unclear: "+fleet.CheckoutIncomplete+`cannot fetch the submodule "guarded"`)
	w.expectOutcome(builders[0], commit, "blamed: "+fleet.CheckoutIncomplete)
	if other.logins.Load()+guarded.logins.Load() > 0 {
		t.Error("another site was given a login")
	}
}

func TestASubmodulesCommitThatIsPushedLateIsFetchedThen(t *testing.T) {
	w := newWorld(t)
	b, s := w.builder(Config{}), w.site("")
	lib, unpushed := s.repository("lib.git"), s.repository("clone")
	lib.commitFile("name", "first")
	w.addSubmodule("lib", lib.repo, unpushed.commitFile("name", "late"))
	w.service.Source.Submodules = fetch
	commit := w.script("cp lib/name out")
	w.expectOutcome(b, commit, "unclear")
	unpushed.git("push", lib.repo, "main:topic")
	w.expectOutcome(b, commit, "built: late")
}

func TestABuildMayFetchARelativeSubmoduleItself(t *testing.T) {
	w := newWorld(t)
	s := w.site("")
	s.serve("")
	w.addSubmodule("lib", "../lib.git", s.repository("team/lib.git").commitFile("name", "lib"))
	w.service.Source.Submodules = omit
	w.expectOutcome(w.builder(Config{}), w.script("git submodule update --init; cp lib/name out"), "built: lib")
}

func TestFilesOfLFSAreFetchedAndChecked(t *testing.T) {
	needLFS(t)
	w := newWorld(t)
	own, other := w.site("secret"), w.site("")
	own.serve("bot:secret@")
	lib := own.repository("team/lib.git")
	lib.commitFile(".lfsconfig", "[lfs]\nurl = "+other.url+"/lfs\n")
	lib.commitFile(".gitattributes", "*.bin filter=lfs\n")
	w.addSubmodule("lib", "../lib.git", lib.commitFile("odd, name.bin", other.store("inner\n")))
	w.commitFile(".gitattributes", "*.bin filter=lfs\n")
	w.commitFile("model.bin", own.store("model\n"))
	w.commitFile("unneeded.bin", pointerTo("lost"))
	commit := w.script(`test -z "$(git status --porcelain)"; echo $(cat model.bin lib/*.bin) > out; echo changed > model.bin`)
	src, data := w.service.Source, t.TempDir()
	src.Submodules, src.Lfs, src.Paths = fetch, fetch, []string{"!unneeded.bin"}
	cfg := Config{DataDir: data}
	if os.Chmod(filepath.Dir(data), 0o755); os.Geteuid() == 0 {
		cfg.BuildUser = "nobody"
	}
	b := w.builder(cfg)
	w.expectOutcome(b, commit, "built: model inner")
	w.expectOutcome(b, commit, "built: model inner")
	if other.logins.Load() > 0 {
		t.Error("another site was given a login")
	}

	kept, _ := filepath.Glob(w.mirror(b).lfsFolder() + "/*/*/*")
	os.WriteFile(kept[0], []byte("rotten"), 0o644)
	w.expectOutcome(b, commit, `let go: this builder's copy of "model.bin" from Git LFS is damaged`)
	w.expectOutcome(b, commit, "built: model inner")
	src.Paths = nil
	w.expectOutcome(b, commit, "unclear: "+fleet.CheckoutIncomplete+`cannot fetch "unneeded.bin" from Git LFS`)
}

func TestFilesOfLFSAreFetchedFromARepositoryOnTheSameMachine(t *testing.T) {
	needLFS(t)
	w := newRevertWorld(t)
	w.git("lfs", "install", "--local")
	w.git("lfs", "track", "*.txt")
	w.service.Source.Lfs = fetch
	w.expectOutcome(w.builder(Config{}), w.change("b.txt", "large"), "built: sound large")
}

func TestWhereAnAddressInACommitLeads(t *testing.T) {
	private := t.TempDir()
	mirror := filepath.Join(private, "other", "mirror.git")
	os.MkdirAll(mirror, 0o755)
	const https, ssh = "https://bot:token@example.com/team/web.git", "git@example.com:team/web.git"
	for _, c := range []struct{ repository, named, want string }{
		{https, "../lib.git", "own https://example.com/team/lib.git"},
		{https, "./lib", "own https://example.com/team/web.git/lib"},
		{https, "https://EXAMPLE.com:443/lib", "own https://example.com/lib"},
		{https, "ssh://git@example.com:2222/team/lib.git", "own https://example.com/team/lib.git"},
		{https, "http://example.com/lib", "stranger http://example.com/lib"},
		{https, "https://example.com:8443/lib", "stranger https://example.com:8443/lib"},
		{https, "https://example.com@example.org/lib", "stranger https://example.org/lib"},
		{https, "https://example.com.example.org/lib", "stranger https://example.com.example.org/lib"},
		{https, "../../../example.org/lib", "refused"},
		{https, "git@example.org:lib", "refused"},
		{https, "/srv/lib.git", "refused"},
		{https, "file:///srv/lib.git", "refused"},
		{https, "ext::true", "refused"},
		{ssh, "../lib.git", "own git@example.com:team/lib.git"},
		{ssh, "ssh://root@example.com/other/lib.git", "own git@example.com:other/lib.git"},
		{ssh, "https://example.com/lib", "stranger https://example.com/lib"},
		{"/srv/web.git", "../lib.git", "own /srv/lib.git"},
		{"/srv/web.git", "lib.git", "refused"},
		{"/srv/web.git", mirror, "refused"},
		{"/srv/web.git", "file://" + strings.TrimSuffix(mirror, ".git"), "refused"},
	} {
		own, to := remoteOf(c.repository), remote{}
		address, err := absolute(c.named, own.address)
		if err == nil {
			to, err = own.reach(address, private)
		}
		got := "refused"
		if err == nil && slices.Equal(to.env, own.env) {
			got = "own " + to.address
		} else if err == nil && slices.Equal(to.env, asStranger) {
			got = "stranger " + to.address
		}
		if got != c.want {
			t.Errorf("from %s, %s gives %q (%v), and should give %q", c.repository, c.named, got, err, c.want)
		}
	}
}

func TestNoRepositoryShipsWithACheckout(t *testing.T) {
	w := newWorld(t)
	w.addSubmodule("lib", w.repo, w.commitFile("name", "lib"))
	w.service.Source.Submodules = fetch
	b := w.builder(Config{})
	for output, script := range map[string]string{".": "true", "out": "mkdir out; cp -r .git lib out"} {
		w.service.Source.Output = output
		if first, second := w.outcome(b, w.script(script)), w.outcome(b, w.commit("empty")); first != second || !strings.HasPrefix(first, "built") {
			t.Errorf("with output: %s, an empty commit changes %.100q to %.100q", output, first, second)
		} else if strings.Contains(first, "repositoryformatversion") {
			t.Errorf("with output: %s, the build has .git", output)
		}
	}
}

func TestACheckoutHasItsTagsWhateverFormatOfRefsGitPrefers(t *testing.T) {
	w := newWorld(t)
	commit := w.commit("release")
	w.git("tag", "-a", "-m", "Release", "v2.4.0")
	m := &mirror{dir: filepath.Join(t.TempDir(), "mirror.git")}
	c := checkout{t.TempDir(), m, self().with("GIT_DEFAULT_REF_FORMAT=reftable")} // Git has them from version 2.45.
	if _, err := m.fetch(t.Context(), w.service.Source); err != nil {
		t.Fatal(err)
	}
	if err := c.initialize(t.Context(), "sha1", true, ""); err != nil {
		t.Fatal(err)
	}
	if version, err := c.account.git(t.Context(), c.dir, "describe", "--always", commit); version != "v2.4.0" {
		t.Errorf("the version is %q (%v)", version, err)
	}
}
