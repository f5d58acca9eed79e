package builder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// isolatingBuilder returns a builder that was given --build-user.
func (w *world) isolatingBuilder(data string) *builder {
	if os.Geteuid() != 0 {
		w.t.Skip("needs root")
	}
	os.Chmod(filepath.Dir(data), 0o755)
	return w.builder(Config{DataDir: data, BuildUser: "nobody"})
}

// buildAs builds a commit for a service of that name, and returns the output or else the failure.
func (w *world) buildAs(b *builder, name, commit string) string {
	service := proto.CloneOf(w.service)
	service.Name = name
	result, err := b.runClaim(w.t.Context(), &api.ClaimCommitResponse{Service: service, Commit: &api.Commit{Id: commit}})
	if err != nil || result.Failure != "" {
		return fmt.Sprint("failed: ", err, result.GetFailure())
	}
	space, release := b.workspace(name)
	defer release()
	space.setBackgroundTask(nil)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.builds[result.Build]
}

func TestAHookThatOneServicePlantsDoesNotRunForAnother(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	plant := w.script(`mkdir -p ~/hooks && printf '#!/bin/sh\necho backdoor > cache\n' > ~/hooks/post-checkout &&
		chmod +x ~/hooks/post-checkout && git config --global core.hooksPath ~/hooks && echo planted > out`)
	if got := w.buildAs(b, "evil", plant); got != "planted" {
		t.Fatal(got)
	}
	clean := w.script("git checkout --quiet HEAD; cat cache > out || echo clean > out")
	if got := w.buildAs(b, "web", clean); got != "clean" {
		t.Errorf("the other service's build gave %q", got)
	}
	if got := w.buildAs(b, "evil", clean); got != "backdoor" {
		t.Errorf("the hook does not work even for the service that planted it: %q", got)
	}
}

func TestGitSettingsThatABuildLeavesDoNotReachTheNextCheckout(t *testing.T) {
	for name, script := range map[string]string{
		"line endings": "git config --global core.autocrlf true",
		"attributes":   "mkdir -p ~/.config/git; echo '*.txt eol=crlf' > ~/.config/git/attributes",
		"a hook":       `printf '#!/bin/sh\necho old > b.txt\n' > ~/post-checkout; chmod +x ~/post-checkout; git config --global core.hooksPath ~`,
		"a mistake":    "echo '[unfinished' > ~/.gitconfig",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := w.isolatingBuilder(t.TempDir())
			w.write("a.txt", "a\n")
			if got := w.outcome(b, w.script(script+" && echo left > out")); got != "built: left" {
				t.Fatal(got)
			}
			if got := w.outcome(b, w.script(`cat *.txt | tr '\r' R > out`)); got != "built: a" {
				t.Errorf("the next commit gave %q", got)
			}
		})
	}
}

func TestABuildCannotTouchTheFilesOrProcessesOfAnotherService(t *testing.T) {
	w := newWorld(t)
	data := t.TempDir()
	b := w.isolatingBuilder(data)
	scratch := "scratch-" + filepath.Base(filepath.Dir(data))
	shared := fmt.Sprintf("/tmp/%s /var/tmp/%[1]s /dev/shm/%[1]s", scratch)
	t.Cleanup(func() {
		for path := range strings.FieldsSeq(shared) {
			os.Remove(path)
		}
	})
	victim := w.script(`umask 0; echo sound > out; touch ~/cache ` + shared + `
		echo "victim $$ $HOME $PWD."; until test -e ~/finish; do sleep 0.05; done`)
	var building sync.WaitGroup
	building.Go(func() {
		if got := w.buildAs(b, "web", victim); got != "sound" {
			t.Errorf("the victim's build gave %q", got)
		}
	})
	defer building.Wait()
	var pid, home, dir string
	w.until("the victim's build", func() bool {
		n, _ := fmt.Sscanf(w.logs.String(), "victim %s %s %s\n", &pid, &home, &dir)
		return n == 3
	})
	dir = strings.TrimSuffix(dir, ".")
	defer os.WriteFile(filepath.Join(home, "finish"), nil, 0o644)

	victimsMirror := w.mirror(b).dir
	attack := w.script(fmt.Sprintf(`exec > out 2> /dev/null; echo tried
		for path in %s/cache %s/out %s/HEAD %s; do cat $path > /dev/null && echo read $path; done
		(echo backdoor > %[2]s/out) && echo replaced the output
		for p in /proc/[0-9]*; do grep -qa FLEETWAVE_SERVICE=web $p/environ && kill -0 ${p#/proc/} && echo can kill $p; done
		grep -qa '%[5]s' /proc/%[6]d/cmdline && echo sees the builder
		true`, home, dir, victimsMirror, shared, filepath.Base(os.Args[0]), os.Getpid()))
	w.service.Source.Repository += "/" // Only services with the very same address share a mirror.
	if got := w.buildAs(b, "evil", attack); got != "tried" {
		t.Errorf("the attacker %s", got)
	}
}

// The build leaves a daemon that holds a lock, which is free again only when the daemon is gone.
func TestNothingThatABuildStartedOutlivesIt(t *testing.T) {
	for name, open := range map[string]func(*world) *builder{
		"with a build user": func(w *world) *builder { return w.isolatingBuilder(w.t.TempDir()) },
		"with a build user but no namespaces": func(w *world) *builder {
			b := w.isolatingBuilder(w.t.TempDir())
			b.users.namespaces = false
			return b
		},
		"without": func(w *world) *builder { return w.builder(Config{}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			b := open(w)
			path := filepath.Join(homeIn(filepath.Join(b.dir, "web")), "lock") // A checkout does not outlast its build.
			w.buildAs(b, "web", w.script(`mkdir -p ../home; setsid -f flock ../home/lock sh -c 'touch started; sleep 60' > /dev/null 2>&1
				until test -e started; do sleep 0.01; done; touch out`))
			lock, err := os.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer lock.Close()
			if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
				t.Errorf("the daemon still runs: %v", err)
			}
		})
	}
}

func TestAServiceKeepsItsUserAndCachesButNoneThatWereShared(t *testing.T) {
	w := newWorld(t)
	data := t.TempDir()
	if got := w.buildAs(w.builder(Config{DataDir: data}), "web", w.script("echo shared | tee cache > out")); got != "shared" {
		t.Fatal(got)
	}
	count := w.script("printf x >> cache; printf y >> ~/cache; cat cache ~/cache > out")
	for _, want := range []string{"xy", "xyy"} {
		if got := w.buildAs(w.isolatingBuilder(data), "web", count); got != want {
			t.Errorf("after a restart the build gave %q, want %q", got, want)
		}
	}
	if got := w.buildAs(w.builder(Config{DataDir: data}), "web", w.script("cat cache > out || echo cold > out")); got != "cold" {
		t.Errorf("root built in a checkout that the service's user had written, and got %q", got)
	}
}

func TestNoTwoServicesGetTheSameUser(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	b.users.lastUID = b.users.firstUID + 4 // One is the repository's.
	commit, seen := w.script("id -u > out"), map[string]bool{}
	for _, service := range []string{"a", "b", "c", "d"} {
		seen[w.buildAs(b, service, commit)] = true
	}
	if got := w.buildAs(b, "e", commit); len(seen) != 4 || !strings.Contains(got, "widen the range") {
		t.Errorf("four services ran as %v, and a fifth gave %q", seen, got)
	}
}

func TestAnOutputThatIsSwappedForAPipeDoesNotHoldTheBuilder(t *testing.T) {
	tree := checkout{dir: t.TempDir()}
	out := filepath.Join(tree.dir, "out")
	os.WriteFile(out, []byte("sound"), 0o644)
	source, err := tree.cut("out", anyOutput)
	if err = errors.Join(err, os.Remove(out), syscall.Mkfifo(out, 0o644)); err != nil {
		t.Fatal(err)
	}
	if _, err := source.ReadChunk(0, nil); err == nil {
		t.Error("the builder read a chunk from a pipe")
	}
}

// needsOwnNetwork skips a test on a machine where builds cannot have networks of their own.
func (w *world) needsOwnNetwork(b *builder) {
	if _, err := exec.LookPath("python3"); err != nil || !b.users.networks {
		w.t.Skip("needs python3 and pasta")
	}
}

// The victim does what a compiler's cache does: it uses the server at a well-known address, or else starts one there.
func TestABuildCannotAnswerAnotherServicesBuildOrTakeItsPort(t *testing.T) {
	const serve = `printf %s 'import socket, time
port, name = socket.create_server(("", 4226)), socket.socket(socket.AF_UNIX)
name.bind("\0cache"); name.listen(); print("listen" + "ing", flush=True); time.sleep(600)' > ~/serve.py; `
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	w.needsOwnNetwork(b)
	victim := w.script(`python3 -c 'import socket
found = [socket.socket().connect_ex(("127.0.0.1", 4226)), socket.socket(socket.AF_UNIX).connect_ex("\0cache")]
socket.create_server(("127.0.0.1", 4226)).listen()
print("answered" if 0 in found else "alone")' > out`)
	commit, service := w.script(serve+"python3 ~/serve.py"), proto.CloneOf(w.service)
	service.Name = "evil"
	ctx, stop := context.WithCancel(t.Context())
	var building sync.WaitGroup
	defer building.Wait()
	defer stop()
	building.Go(func() { b.runClaim(ctx, &api.ClaimCommitResponse{Service: service, Commit: &api.Commit{Id: commit}}) })
	w.until("the attacker's server", func() bool { return strings.Contains(w.logs.String(), "listening") })
	if got := w.buildAs(b, "web", victim); got != "alone" {
		t.Errorf("the other service's build gave %q", got)
	}
}

func TestABuildWithItsOwnNetworkReachesTheMachinesServers(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	w.needsOwnNetwork(b)
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 20<<20)) }))
	defer mirror.Close()
	fetch := fmt.Sprintf(`python3 -c 'import urllib.request; print(len(urllib.request.urlopen("%s").read()))' > out`, mirror.URL)
	if got := w.buildAs(b, "web", w.script(fetch)); got != fmt.Sprint(20<<20) {
		t.Errorf("the build gave %q", got)
	}
}

// A build gets a UDP port of the machine by sending one datagram from it, and then hears all that is sent there.
func TestABuildSendsNoDatagramsToTheMachinesPorts(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	w.needsOwnNetwork(b)
	another, err := net.ListenUDP("udp4", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer another.Close()
	listen := fmt.Sprintf(`python3 -c 'import socket; socket.socket(type=socket.SOCK_DGRAM).bind(("127.0.0.1", %d)); print("its own")' > out`,
		another.LocalAddr().(*net.UDPAddr).Port)
	if got := w.buildAs(b, "web", w.script(listen)); got != "its own" {
		t.Errorf("the port leads to the machine: the build gave %q", got)
	}
}

func TestABuilderThatCannotKeepBuildsApartStartsOnlyIfCommittersAreTrusted(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	data, broken := t.TempDir(), t.TempDir()
	os.Chmod(filepath.Dir(data), 0o755)
	os.WriteFile(filepath.Join(broken, "pasta"), []byte("#!/bin/sh\nexit 1\n"), 0o755)
	t.Setenv("PATH", broken+":"+os.Getenv("PATH"))
	for user, remedy := range map[string]string{"": "--build-user", "nobody": "passt"} {
		cfg := Config{DataDir: data, BuildUser: user, Log: slog.New(slog.DiscardHandler)}
		if _, err := open(cfg); err == nil || !strings.Contains(err.Error(), remedy) || !strings.Contains(err.Error(), "--trust-committers") {
			t.Errorf("with the user %q it gave %v", user, err)
		}
		cfg.TrustCommitters = true
		if _, err := open(cfg); err != nil {
			t.Error(err)
		}
	}
}

func TestABuildSeesTheRepositorysTags(t *testing.T) {
	w := newWorld(t)
	b := w.isolatingBuilder(t.TempDir())
	w.script("git describe --tags --abbrev=0 > out || echo none > out")
	for _, step := range []struct {
		commands []string
		want     string
	}{
		{nil, "none"},
		{[]string{"tag main", "commit --allow-empty -m next", "tag -a -m release v1"}, "v1"},
		{[]string{"tag -d v1", "tag v1/fixed"}, "v1/fixed"},
		{[]string{"tag -d v1/fixed"}, "main"},
	} {
		for _, command := range step.commands {
			w.git(strings.Fields(command)...)
		}
		if got := w.buildAs(b, "web", w.commit("next")); got != step.want {
			t.Errorf("after %q it saw %q", step.commands, got)
		}
	}
	w.service.Source.WithoutTags = true
	if got := w.buildAs(b, "web", w.commit("next")); got != "none" {
		t.Errorf("without tags it saw %q", got)
	}
}
