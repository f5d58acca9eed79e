package main

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml"
	"github.com/rogpeppe/go-internal/testscript"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/fleetwave/fleetwave/api"
)

// This file has the commands for scripts about "app", a small service that is built from a git repository.
// testdata/app/README.md describes the service.

const (
	appFiles = "testdata/app"
	appPort  = "17400"
)

// serve is the app's server. It answers with $PAGE, or with a 500 if $BROKEN is set. It is unhealthy while the file $WORLD/sick exists.
func serve() {
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if io.Copy(io.Discard, r.Body); os.Getenv("BROKEN") != "" {
			w.WriteHeader(http.StatusInternalServerError)
		}
		fmt.Fprint(w, os.Getenv("PAGE"))
	})
	http.HandleFunc("/metrics", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "complaints", cmp.Or(os.Getenv("COMPLAINTS"), "1"))
	})
	http.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) {
		if _, err := os.Stat(filepath.Join(os.Getenv("WORLD"), "sick")); err == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), nil))
}

// app [PART...] makes the repository with the commit $FIRST, applies the service file with these parts added, and waits
// until the commit is live. It leaves the script in a clone, which is the folder repo.
func startApp(ts *testscript.TestScript, _ bool, parts []string) {
	me, err := user.Current()
	ts.Check(err)
	ts.Setenv("USER", me.Username)
	ts.Setenv("APP_PORT", appPort)
	ts.Setenv("WORLD", ts.MkAbs("world"))
	ts.Setenv("WEBHOOK", receiveWebhooks(ts, ts.MkAbs("webhooks")))
	ts.Check(os.MkdirAll(ts.MkAbs("world"), 0o755))
	ts.Check(os.CopyFS(ts.MkAbs("repo"), os.DirFS(filepath.Join(appFiles, "repo"))))

	git(ts, "config", "--global", "user.name", "Ann")
	git(ts, "config", "--global", "user.email", "ann@example.com")
	git(ts, "init", "-q", "--bare", "-b", "main", "origin")
	ts.Check(ts.Chdir("repo"))
	git(ts, "init", "-q", "-b", "main")
	git(ts, "remote", "add", "origin", inWork(ts, "origin"))
	commit(ts, false, []string{"FIRST"})
	git(ts, "push", "-qu", "origin", "main")

	ts.Defer(func() { logStateOfApp(ts) })
	configure(ts, false, append([]string{"service.yaml"}, parts...))
	ts.Check(ts.Exec("fleetwave", "apply", inWork(ts, "service.yaml")))
	ts.Check(ts.Exec("fleetwave", "where", ts.Getenv("FIRST"), "--wait", patience.String()))
}

func inWork(ts *testscript.TestScript, name string) string {
	return filepath.Join(ts.Getenv("WORK"), name)
}

// receiveWebhooks returns the URL of a server that adds the body of each request to a file, on a line of its own.
func receiveWebhooks(ts *testscript.TestScript, path string) string {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	ts.Check(err)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			fmt.Fprintf(file, "%s\n", body)
		}
	}))
	ts.Defer(func() {
		server.Close()
		file.Close()
	})
	return server.URL
}

// logStateOfApp ends the log with what is needed to understand a failure.
func logStateOfApp(ts *testscript.TestScript) {
	ts.Logf("The state at the end:")
	for _, command := range []string{"status", "commits", "history"} {
		ts.Exec("fleetwave", command, "app")
	}
	ts.Exec("fleetwave", "hosts")
	ts.Exec("tail", "-n", "40", inWork(ts, "world/starts"))
}

// configure PART... merges each part into $WORK/service.yaml, and does not apply it. A part is a line of YAML, or the name of a
// file in testdata/app. A key whose value is null is taken out.
func configure(ts *testscript.TestScript, _ bool, parts []string) {
	path := inWork(ts, "service.yaml")
	current, _ := os.ReadFile(path) // There is none at first.
	service := map[string]any{}
	for _, part := range append([]string{string(current)}, parts...) {
		if file, err := os.ReadFile(filepath.Join(appFiles, part)); err == nil {
			part = os.Expand(string(file), ts.Getenv)
		}
		var changes map[string]any
		ts.Check(yaml.Unmarshal([]byte(part), &changes))
		merge(service, changes)
	}
	merged, err := yaml.Marshal(service)
	ts.Check(err)
	ts.Check(os.WriteFile(path, merged, 0o644))
}

func merge(into, changes map[string]any) {
	for key, value := range changes {
		section, isSection := into[key].(map[string]any)
		if changed, ok := value.(map[string]any); ok && isSection {
			merge(section, changed)
		} else if value == nil {
			delete(into, key)
		} else {
			into[key] = value
		}
	}
}

func git(ts *testscript.TestScript, args ...string) string {
	ts.Check(ts.Exec("git", args...))
	return strings.TrimSpace(ts.ReadFile("stdout"))
}

// commit NAME [FILE TEXT]... writes the files, or else an empty one called NAME, and commits them with the subject NAME.
// It sets $NAME to the commit's id.
func commit(ts *testscript.TestScript, _ bool, args []string) {
	name, files := args[0], args[1:]
	if len(files) == 0 {
		files = []string{name, ""}
	}
	for file := range slices.Chunk(files, 2) {
		path := ts.MkAbs(file[0])
		ts.Check(os.MkdirAll(filepath.Dir(path), 0o755))
		ts.Check(os.WriteFile(path, []byte(file[1]+"\n"), 0o644))
	}
	git(ts, "add", "-A")
	git(ts, "commit", "-qm", name)
	ts.Setenv(name, git(ts, "rev-parse", "HEAD"))
}

// land NAME [FILE TEXT]... is like commit, but puts the commit on top of the branch, even if Fleetwave pushes meanwhile.
func land(ts *testscript.TestScript, _ bool, args []string) {
	git(ts, "pull", "-q", "--rebase")
	commit(ts, false, args)
	pushed := await(func() bool {
		git(ts, "pull", "-q", "--rebase")
		return ts.Exec("git", "push", "-q") == nil
	})
	if !pushed {
		ts.Fatalf("the push was never accepted")
	}
	ts.Setenv(args[0], git(ts, "rev-parse", "HEAD"))
}

// [!] serves PATTERN [HOST...] waits until each host, or else every host, answers with a page that matches or, with !, with one
// that does not.
func serves(ts *testscript.TestScript, negated bool, args []string) {
	pattern, hosts := regexp.MustCompile(args[0]), args[1:]
	if len(hosts) == 0 {
		for _, host := range fleetOf(ts).Of(api.Role_ROLE_HOST) {
			hosts = append(hosts, host.Name)
		}
	}
	var wrong []string
	done := await(func() bool {
		wrong = nil
		for _, host := range hosts {
			if page, err := fetchPage(appAddress(ts, host)); err != nil {
				wrong = append(wrong, fmt.Sprintf("%s does not answer: %v", host, err))
			} else if pattern.MatchString(page) == negated {
				wrong = append(wrong, fmt.Sprintf("%s serves %s", host, page))
			}
		}
		return len(wrong) == 0
	})
	if !done {
		ts.Fatalf("gave up waiting:\n%s", strings.Join(wrong, "\n"))
	}
}

func appAddress(ts *testscript.TestScript, host string) string {
	ip, _, err := net.SplitHostPort(node(ts, host).Address)
	ts.Check(err)
	return net.JoinHostPort(ip, appPort)
}

func fetchPage(address string) (string, error) {
	client := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + address)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the status is %s", response.Status)
	}
	page, err := io.ReadAll(response.Body)
	return string(page), err
}

// blamed [COMMIT...] fails unless exactly these commits are culprits, or have been according to a webhook.
func blamed(ts *testscript.TestScript, _ bool, want []string) {
	ts.Check(ts.Exec("fleetwave", "commits", "app", "--json"))
	var list api.ListCommitsResponse
	ts.Check(protojson.Unmarshal([]byte(ts.ReadFile("stdout")), &list))
	var culprits []string
	for _, c := range list.Commits {
		if c.CulpritBecause != "" {
			culprits = append(culprits, c.Id)
		}
	}
	for body := range strings.Lines(ts.ReadFile(inWork(ts, "webhooks"))) {
		var notification api.Notification
		if protojson.Unmarshal([]byte(body), &notification) == nil && notification.Type == "commit.blamed" {
			culprits = append(culprits, notification.Culprit.GetId())
		}
	}
	expectCommits(ts, "blamed", culprits, want)
}

var revertLine = regexp.MustCompile(`(?m)^This reverts commit (\w+)`)

// reverted [COMMIT...] fails unless the branch has reverts of exactly these commits, whoever made them.
func reverted(ts *testscript.TestScript, _ bool, want []string) {
	var found []string
	for _, match := range revertLine.FindAllStringSubmatch(git(ts, "-C", inWork(ts, "origin"), "log", "--format=%B"), -1) {
		found = append(found, match[1])
	}
	expectCommits(ts, "reverted", found, want)
}

func expectCommits(ts *testscript.TestScript, what string, found, want []string) {
	found = slices.Compact(slices.Sorted(slices.Values(found)))
	if slices.Equal(found, slices.Sorted(slices.Values(want))) {
		return
	}
	var subjects []string
	for _, id := range found {
		subjects = append(subjects, git(ts, "-C", inWork(ts, "origin"), "log", "-1", "--format=%s", id))
	}
	ts.Fatalf("the commits that were %s are %q", what, subjects)
}

// occupy HOST takes the port on which the app listens there, until the script says vacate.
func occupy(ts *testscript.TestScript, _ bool, args []string) {
	listener, err := net.Listen("tcp", appAddress(ts, args[0]))
	ts.Check(err)
	ts.Defer(func() { listener.Close() })
	ts.SetCmd("vacate", func(ts *testscript.TestScript, _ bool, _ []string) { ts.Check(listener.Close()) })
}
