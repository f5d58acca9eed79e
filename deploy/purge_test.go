package deploy

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Any of these may be a program's file, since a service's run.data may be any folder.
func TestAPurgeDeletesNothingInTheRolesFoldersAndSaysWhatIsLeft(t *testing.T) {
	hash := strings.Repeat("0a", 32)
	kept := strings.Fields(`etc/fleetwave/db/orders etc/fleetwave/db/agent.env etc/fleetwave/agent.env~ var/lib/fleetwave/db/orders
		var/lib/fleetwave/agent/identity/key.pem var/lib/fleetwave/agent/data/agent.lock var/lib/fleetwave/agent/data/users/1.home/orders
		var/lib/fleetwave/agent/data/builds/` + hash + `/tree/db/orders var/lib/fleetwave/store/data/builds/` + hash + `/record
		var/lib/fleetwave/builder/data/services/web/home/db/orders var/lib/fleetwave/controller/data/raft/log.db`)
	settings := strings.Fields("etc/fleetwave/agent.env etc/fleetwave/store.env etc/fleetwave/dashboard.key")
	root := t.TempDir()
	runPackageScript(t, root, "postinst", "configure")
	makeFiles(t, root, append(settings, kept...)...)

	said := runPackageScript(t, root, "postrm", "purge")

	expectFiles(t, root, true, kept...)
	expectFiles(t, root, false, settings...)
	for _, left := range strings.Fields("etc/fleetwave/db etc/fleetwave/agent.env~ var/lib/fleetwave/agent var/lib/fleetwave/db var/lib/fleetwave/store") {
		if !strings.Contains(said, "\n"+filepath.Join(root, left)+"\n") {
			t.Errorf("%s is not named in:\n%s", left, said)
		}
	}
}

func TestAPurgeOfAPackageThatWasNeverUsedLeavesNothing(t *testing.T) {
	root := t.TempDir()
	makeFiles(t, root, "etc/fleetwave/agent.env")
	runPackageScript(t, root, "postinst", "configure")
	if said := runPackageScript(t, root, "postrm", "purge"); said != "" {
		t.Errorf("it said: %s", said)
	}
	expectFiles(t, root, false, "etc/fleetwave", "var/lib/fleetwave")
}

func makeFiles(t *testing.T, folder string, files ...string) {
	t.Helper()
	for _, file := range files {
		path := filepath.Join(folder, file)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)); err != nil {
			t.Fatal(err)
		}
	}
}

func expectFiles(t *testing.T, folder string, present bool, files ...string) {
	t.Helper()
	for _, file := range files {
		if _, err := os.Lstat(filepath.Join(folder, file)); (err == nil) != present {
			t.Errorf("%q: present is %v, want %v", file, err == nil, present)
		}
	}
}

// runPackageScript runs one of the package's scripts on a machine whose files are under root, and returns what it prints.
func runPackageScript(t *testing.T, root, name string, args ...string) string {
	t.Helper()
	script := regexp.MustCompile(`/(var|etc|run)/`).ReplaceAllString(read(t, "debian/"+name), root+"$0")
	script = strings.ReplaceAll(script, "systemd-sysusers", ":")
	said, err := exec.Command("sh", append([]string{"-c", script, name}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", name, err, said)
	}
	return string(said)
}
