//go:build gitea

package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"code.gitea.io/sdk/gitea"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/operator/dev"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

const (
	giteaOwner, giteaRepo = "ann", "app"
	giteaPassword         = "a-password-for-tests"
	requiredCheck         = "ci/test"
	// slowestJob bounds the time that CI takes. Merges come more often, so its builds overtake each other.
	slowestJob = 8 * time.Second
)

const giteaSettings = `I_AM_BEING_UNSAFE_RUNNING_AS_ROOT = true
[server]
HTTP_ADDR = 127.0.0.1
HTTP_PORT = %[1]d
ROOT_URL = http://127.0.0.1:%[1]d/
STATIC_ROOT_PATH = %[2]s
DISABLE_SSH = true
OFFLINE_MODE = true
GRACEFUL_HAMMER_TIME = 5s
[database]
DB_TYPE = sqlite3
SQLITE_JOURNAL_MODE = WAL
[security]
INSTALL_LOCK = true
[cron.update_checker]
ENABLED = false
[log]
LEVEL = Warn
`

const giteaService = `name: app
source: {
  repository: "%s", %s poll: 500ms, on_culprit: propose,
  forge: {kind: gitea, token: {secret: forge}, dashboard: "https://fleet.example", %s}}
run:
  command: [sh, run]
  user: %s
  env: {WORLD: %s}
  listen: ":` + appPort + `"
  health: {http: /healthz, interval: 200ms, timeout: 10s}
  drain: 1s
rollout: {waves: [100], bake: 2s, canary: {hosts: {name: [us-east-1, eu-west-1]}}}
`

// A giteaWorld is a real Gitea, a fleet of real processes, and a stand-in for CI. The repository has the app that testdata/app
// describes. Ann owns it, and the account called fleetwave may write to it, but nobody may push to main.
type giteaWorld struct {
	t      *testing.T
	dir    string
	url    string
	server *exec.Cmd
	tokens map[string]string // by account
	fleet  *dev.Fleet
	landed int

	mu sync.Mutex
	// published has the position on the branch of each commit that CI has published, in the order in which it did.
	published []int
}

func newGiteaWorld(t *testing.T) *giteaWorld {
	if os.Getenv("GITEA") == "" {
		t.Fatal("run this with `make test-gitea`")
	}
	w := &giteaWorld{t: t, dir: t.TempDir(), tokens: map[string]string{}}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	w.check(err)
	w.check(free.Close())
	w.url = "http://" + free.Addr().String()
	w.check(os.WriteFile(w.path("app.ini"), fmt.Appendf(nil, giteaSettings, free.Addr().(*net.TCPAddr).Port, os.Getenv("GITEA")), 0o600))
	w.output(w.gitea("migrate"))
	for _, name := range []string{"ann", "fleetwave"} {
		w.output(w.gitea("admin", "user", "create", "--username", name, "--password", giteaPassword, "--email", name+"@example.com",
			"--admin=false", "--must-change-password=false"))
	}
	for name, scopes := range map[string]string{"ann": "all", "fleetwave": "write:repository"} {
		lines := strings.Fields(w.output(w.gitea("admin", "user", "generate-access-token", "--username", name, "--scopes", scopes, "--raw")))
		w.tokens[name] = lines[len(lines)-1]
	}
	w.startGitea()
	t.Cleanup(w.stopGitea)
	w.createRepository()

	program, err := exec.LookPath("fleetwave")
	w.check(err)
	w.fleet, err = dev.Start(context.Background(),
		dev.Config{Dir: w.path("fleet"), Program: program, HostsPerRegion: 2, Builders: 2, Log: slog.New(slog.DiscardHandler)})
	w.check(err)
	t.Cleanup(func() {
		if t.Failed() {
			status, _ := w.fleetwave("status", "app").CombinedOutput()
			commits, _ := w.fleetwave("commits", "app").CombinedOutput()
			log, _ := exec.Command("tail", "-n", "40", w.path("gitea.log")).CombinedOutput()
			t.Logf("The state at the end:\n%s\n%s\n%s", status, commits, log)
		}
		w.check(w.fleet.Stop())
	})
	return w
}

func (w *giteaWorld) path(name string) string { return filepath.Join(w.dir, name) }

func (w *giteaWorld) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *giteaWorld) output(cmd *exec.Cmd) string {
	w.t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		w.t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func (w *giteaWorld) await(what string, condition func() bool) {
	w.t.Helper()
	if !await(condition) {
		w.t.Fatalf("gave up waiting for %s", what)
	}
}

func (w *giteaWorld) gitea(args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(os.Getenv("GITEA"), "gitea"), append([]string{"--work-path", w.dir, "--config", w.path("app.ini")}, args...)...)
	cmd.Env = append(os.Environ(), "HOME="+w.dir)
	return cmd
}

func (w *giteaWorld) startGitea() {
	log, err := os.OpenFile(w.path("gitea.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	w.check(err)
	defer log.Close()
	w.server = w.gitea("web")
	w.server.Stdout, w.server.Stderr = log, log
	w.check(w.server.Start())
	w.await("Gitea to start", func() bool {
		_, _, err := w.client("ann").ServerVersion()
		return err == nil
	})
}

func (w *giteaWorld) stopGitea() {
	if w.server.Process.Signal(syscall.SIGTERM) == nil {
		w.server.Wait()
	}
}

func (w *giteaWorld) client(account string) *gitea.Client {
	c, err := gitea.NewClient(w.url, gitea.SetToken(w.tokens[account]), gitea.SetGiteaVersion(""), gitea.SetHTTPClient(&http.Client{Timeout: time.Minute}))
	w.check(err)
	return c
}

// repository returns the address for git. Its login is the account's password, so that builders never have the token.
func (w *giteaWorld) repository(account string) string {
	return strings.Replace(w.url, "://", "://"+account+":"+giteaPassword+"@", 1) + "/" + giteaOwner + "/" + giteaRepo + ".git"
}

func (w *giteaWorld) createRepository() {
	ann := w.client("ann")
	_, _, err := ann.CreateRepo(gitea.CreateRepoOption{Name: giteaRepo, Private: true, DefaultBranch: "main"})
	w.check(err)
	_, err = ann.AddCollaborator(giteaOwner, giteaRepo, "fleetwave", gitea.AddCollaboratorOption{Permission: new(gitea.AccessModeWrite)})
	w.check(err)
	w.check(os.CopyFS(w.path("clone"), os.DirFS(filepath.Join(appFiles, "repo"))))
	w.inClone("init", "-b", "main")
	w.inClone("add", "-A")
	w.inClone("commit", "-m", "First light")
	w.inClone("push", w.repository("ann"), "main")
	_, _, err = ann.CreateBranchProtection(giteaOwner, giteaRepo, gitea.CreateBranchProtectionOption{
		RuleName: "main", EnableStatusCheck: true, StatusCheckContexts: []string{requiredCheck},
	})
	w.check(err)
}

func (w *giteaWorld) inClone(args ...string) string {
	return w.output(exec.Command("git", append([]string{"-C", w.path("clone"), "-c", "user.name=ann", "-c", "user.email=ann@example.com"}, args...)...))
}

// tryGit reads Gitea's own copy of the repository.
func (w *giteaWorld) tryGit(args ...string) string {
	bare := w.path("data/gitea-repositories/" + giteaOwner + "/" + giteaRepo + ".git")
	out, _ := exec.Command("git", append([]string{"--git-dir", bare}, args...)...).Output()
	return string(out)
}

func (w *giteaWorld) fleetwave(args ...string) *exec.Cmd {
	cmd := exec.Command("fleetwave", args...)
	cmd.Env = append(os.Environ(), "FLEETWAVE_IDENTITY="+w.fleet.Admin(), "HOME="+w.dir)
	return cmd
}

func (w *giteaWorld) must(args ...string) { w.output(w.fleetwave(args...)) }

// startService applies the service with some more keys, starts CI, and waits for the first commit. CI makes the builds unless
// the source's keys have a command.
func (w *giteaWorld) startService(forgeKeys, sourceKeys string) {
	me, err := user.Current()
	w.check(err)
	w.check(os.Mkdir(w.path("world"), 0o755))
	file := fmt.Appendf(nil, giteaService, w.repository("fleetwave"), sourceKeys, forgeKeys, me.Username, w.path("world"))
	w.check(os.WriteFile(w.path("service.yaml"), file, 0o644))
	set := w.fleetwave("secret", "set", "app", "forge")
	set.Stdin = strings.NewReader(w.tokens["fleetwave"])
	w.output(set)
	w.must("apply", w.path("service.yaml"))

	var ci sync.WaitGroup
	ci.Go(func() { w.runCI(w.t.Context(), &ci, sourceKeys == "") })
	w.t.Cleanup(ci.Wait)
	w.awaitCommit(strings.TrimSpace(w.tryGit("rev-parse", "main")), "live", gitea.StatusSuccess)
}

// runCI passes the required check on the tip of every other branch than main, and may publish a build of every commit on main.
// A job is repeated until it succeeds, as somebody would repeat one that an outage had failed.
func (w *giteaWorld) runCI(ctx context.Context, jobs *sync.WaitGroup, builds bool) {
	started := map[string]bool{}
	start := func(name string, longest time.Duration, job func() error) {
		if !started[name] {
			started[name] = true
			jobs.Go(func() {
				for pause := rand.N(longest); wait.Sleep(ctx, pause) && job() != nil; {
					pause = time.Second
				}
			})
		}
	}
	for wait.Sleep(ctx, 200*time.Millisecond) {
		for line := range strings.Lines(w.tryGit("for-each-ref", "--format=%(objectname) %(refname)", "refs/heads")) {
			if id, ref, _ := strings.Cut(strings.TrimSpace(line), " "); ref != "refs/heads/main" {
				start("check "+id, time.Second, func() error {
					_, _, err := w.client("ann").CreateStatus(giteaOwner, giteaRepo, id, gitea.CreateStatusOption{State: gitea.StatusSuccess, Context: requiredCheck})
					return err
				})
			}
		}
		for position, id := range strings.Fields(w.tryGit("rev-list", "--first-parent", "--reverse", "main")) {
			if builds {
				start("build "+id, slowestJob, func() error { return w.publish(position, id) })
			}
		}
	}
}

func (w *giteaWorld) publish(position int, id string) error {
	out := w.path("build-" + id)
	unpack := exec.Command("sh", "-c", `mkdir -p "$0" && tar -x -C "$0"`, out)
	unpack.Stdin = strings.NewReader(w.tryGit("archive", id))
	if err := unpack.Run(); err != nil {
		return err
	}
	if text, err := w.fleetwave("publish", out, "-s", "app", "--commit", id).CombinedOutput(); err != nil {
		w.t.Logf("CI could not publish %.12s, and tries again: %s", id, text)
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.published = append(w.published, position)
	return nil
}

// land opens a pull request that writes one file, and merges it once it may. It returns the new commit on main.
func (w *giteaWorld) land(file, text string, style gitea.MergeStyle) string {
	w.landed++
	ann, branch := w.client("ann"), fmt.Sprint("change-", w.landed)
	w.await("the branch for "+file, func() bool {
		options := gitea.FileOptions{Message: "Write " + file, BranchName: "main", NewBranchName: branch}
		content := base64.StdEncoding.EncodeToString([]byte(text + "\n"))
		if old := strings.TrimSpace(w.tryGit("rev-parse", "-q", "--verify", "main:"+file)); old != "" {
			ann.UpdateFile(giteaOwner, giteaRepo, file, gitea.UpdateFileOptions{FileOptions: options, SHA: old, Content: content})
		} else {
			ann.CreateFile(giteaOwner, giteaRepo, file, gitea.CreateFileOptions{FileOptions: options, Content: content})
		}
		return w.tryGit("branch", "--list", branch) != "" // The answer may have been lost.
	})
	var pr *gitea.PullRequest
	w.await("the pull request for "+file, func() bool {
		ann.CreatePullRequest(giteaOwner, giteaRepo, gitea.CreatePullRequestOption{Head: branch, Base: "main", Title: "Write " + file})
		var err error
		pr, _, err = ann.GetPullRequestByBaseHead(giteaOwner, giteaRepo, "main", branch)
		return err == nil
	})
	return w.merge(pr.Index, gitea.MergePullRequestOption{Style: style})
}

func (w *giteaWorld) merge(number int64, how gitea.MergePullRequestOption) (commit string) {
	ann := w.client("ann")
	w.await(fmt.Sprint("the merge of pull request ", number), func() bool {
		ann.MergePullRequest(giteaOwner, giteaRepo, number, how)
		if pr, _, err := ann.GetPullRequest(giteaOwner, giteaRepo, number); err == nil && pr.HasMerged {
			commit = *pr.MergedCommitID
		}
		return commit != ""
	})
	return commit
}

// proposals returns every pull request that Fleetwave has opened, oldest first.
func (w *giteaWorld) proposals() (own []*gitea.PullRequest) {
	all, _, _ := w.client("ann").ListRepoPullRequests(giteaOwner, giteaRepo,
		gitea.ListPullRequestsOptions{State: gitea.StateAll, Sort: "oldest", ListOptions: gitea.ListOptions{PageSize: 50}})
	return slices.DeleteFunc(all, func(pr *gitea.PullRequest) bool { return pr.Poster.UserName != "fleetwave" })
}

// where returns an empty answer if there is none.
func (w *giteaWorld) where(commit string) *api.GetCommitResponse {
	out, _ := w.fleetwave("where", commit, "--json").Output()
	where := &api.GetCommitResponse{}
	protojson.Unmarshal(out, where)
	return where
}

// awaitCommit waits for a commit to reach a stage, and for Gitea to show that.
func (w *giteaWorld) awaitCommit(commit, stage string, state gitea.StatusState) {
	w.t.Helper()
	w.await(commit+" to be "+stage, func() bool { return w.where(commit).Stage == stage })
	w.await(commit+" to show "+string(state), func() bool {
		combined, _, err := w.client("ann").GetCombinedStatus(giteaOwner, giteaRepo, commit)
		return err == nil && slices.ContainsFunc(combined.Statuses, func(s *gitea.Status) bool {
			return s.Context == "fleetwave/app" && s.State == state && strings.Contains(s.TargetURL, "commit="+commit) &&
				strings.HasPrefix(strings.ToLower(s.Description), stage)
		})
	})
}

// awaitServed waits until every host's page has one text and lacks another.
func (w *giteaWorld) awaitServed(has, lacks string) {
	for _, host := range w.fleet.Of(api.Role_ROLE_HOST) {
		ip, _, _ := net.SplitHostPort(host.Address)
		w.await(host.Name+" to serve "+has, func() bool {
			page, _ := fetchPage(net.JoinHostPort(ip, appPort))
			return strings.Contains(page, has) && !strings.Contains(page, lacks)
		})
	}
}

// metrics returns the lines of one metric, or nothing if the node is down.
func (w *giteaWorld) metrics(node *api.Node, name string) string {
	response, err := http.Get("http://" + w.fleet.MetricsAddress(node) + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	all, _ := io.ReadAll(response.Body)
	return strings.Join(regexp.MustCompile(`(?m)^fleetwave_`+name+`\b.*`).FindAllString(string(all), -1), "\n")
}

func (w *giteaWorld) leader() (leader *api.Node) {
	w.await("a leader", func() bool {
		for _, node := range w.fleet.Of(api.Role_ROLE_CONTROLLER) {
			if strings.HasSuffix(w.metrics(node, "controller_leading"), " 1") {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}
