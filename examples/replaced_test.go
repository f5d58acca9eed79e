package examples

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"

	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
	"github.com/fleetwave/fleetwave/internal/host/supervisor/supervisortest"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

func (d deployed) awaitLog(t *testing.T, text string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Log(d.log())
		}
	}()
	supervisortest.Eventually(t, "the log has "+text, func() bool { return strings.Contains(d.log(), text) })
}

// replaceFile does what editors and renewals of certificates do.
func replaceFile(t *testing.T, path, text string) {
	if err := errors.Join(os.WriteFile(path+".new", []byte(text), 0o666), os.Chmod(path+".new", 0o666), os.Rename(path+".new", path)); err != nil {
		t.Fatal(err)
	}
}

func testReplacedFiles(t *testing.T, fleet devtest.Fleet, debian v1.Image) {
	certificate, notes := filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "notes")
	replaceFile(t, certificate, "first")
	replaceFile(t, notes, "first")
	service := deployed{fleet: fleet, name: "renewed"}
	applyRun(t, fleet, service.name, `{runtime: container, replace: stop-first, drain: forever, stop_signal_to: main, mounts: [`+certificate+`, "`+notes+`:rw"]}`+
		"\nhosts: {name: "+service.host().Name+"}")
	fleet.Do(t, "ship", "--service", service.name, "--image", imagetest.Save(t, withScript(t, debian, "root", `
		for version in second third; do
			until [ "$(cat `+certificate+` `+notes+`)" = $version$version ]; do sleep 0.05; done
			echo ' and seen' >>`+notes+`
			sh -c 'echo >>`+certificate+`' 2>/dev/null || echo "the $version is read-only"
		done
		trap 'echo signalled' TERM
		sh -c 'echo working; until [ "$(cat `+certificate+`)" = fourth ]; do sleep 0.05; done' & job=$!
		wait $job; wait $job; echo "the job ended with $?"; exit`)))
	for _, version := range []string{"second", "third"} {
		replaceFile(t, certificate, version)
		replaceFile(t, notes, version)
		service.awaitLog(t, "the "+version+" is read-only")
		if text := string(must(os.ReadFile(notes))); text != version+" and seen\n" {
			t.Errorf("the writable file has %q", text)
		}
	}

	// Only the main process gets the stop signal, and the mounts are kept up during the drain.
	service.awaitLog(t, "working")
	fleet.Do(t, "delete", service.name, "--reason", "done")
	service.awaitLog(t, "signalled")
	replaceFile(t, certificate, "fourth")
	service.awaitLog(t, "the job ended with 0")
}

func TestAProgramKeepsItsUsersNameWhenTheHostGainsAUser(t *testing.T) {
	// The host gets an /etc of its own, whose list of users can be replaced from here.
	etc := filepath.Join(t.TempDir(), "etc")
	f := startWithWeakHost(t, "mkdir "+etc+" && cp /etc/passwd /etc/group "+etc+" && mount --bind "+etc+" /etc")
	service := deployed{fleet: f, name: "named"}
	applyRun(t, f, service.name, `{command: "while sleep 0.05; do echo $(id -un) beside $(tail -n 2 /etc/passwd | head -n 1 | cut -d: -f1); done"}`+
		"\nhosts: {name: "+firstHost(f).Name+"}")
	f.Do(t, "ship", filepath.Dir(writeScript(t, filepath.Join(t.TempDir(), "unused"), "")), "--service", service.name)
	service.awaitLog(t, "fleetwave-named beside")
	for _, user := range []string{"ann", "bob"} {
		replaceFile(t, etc+"/passwd", "root:x:0:0::/root:/bin/sh\n"+user+":x:4321:4321::/:/bin/sh\n")
		service.awaitLog(t, "fleetwave-named beside "+user)
	}
}
