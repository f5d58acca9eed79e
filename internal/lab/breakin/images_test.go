package breakin

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
	"github.com/fleetwave/fleetwave/internal/operator/dev/devtest"
)

// A forgery is an image that a deployer has written by hand. It runs a script with the host's shell.
type forgery struct {
	script, workingDir string
	entries            []image.Entry
	undescribed        map[string]string // links that are in the build and not in its description
	settings           string            // more keys of the run section
	mounts             []string
}

// link returns the entries for a link at an absolute path.
func link(path, target string) []image.Entry {
	entries := []image.Entry{{Path: path[1:], Type: image.Symlink, Target: target}}
	for dir := filepath.Dir(path); dir != "/"; dir = filepath.Dir(dir) {
		entries = append([]image.Entry{{Path: dir[1:], Type: image.Folder, Mode: 0o755}}, entries...)
	}
	return entries
}

// shipImage returns what ship printed, and whether it succeeded.
func (h sharedHost) shipImage(name string, f forgery, flags ...string) (output string, shipped bool) {
	mounts := f.mounts
	for _, path := range []string{"/usr", "/bin", "/lib", "/lib64"} {
		if _, err := os.Stat(path); err == nil {
			mounts = append(mounts, path)
		}
	}
	h.define(name, fmt.Sprintf("runtime: container, mounts: %s, %s", must(json.Marshal(mounts))(h.t), f.settings))
	build := h.t.TempDir()
	must(0, os.Mkdir(filepath.Join(build, image.RootFS), 0o755))(h.t)
	for path, target := range f.undescribed {
		must(0, os.Symlink(target, filepath.Join(build, image.RootFS, path)))(h.t)
	}
	h.write(build, "image.json", string(must(json.Marshal(image.Description{
		Config:  image.Config{Command: []string{"/bin/sh", "-c", f.script + "\necho the end; exec sleep 600"}, WorkingDir: f.workingDir},
		Entries: f.entries,
	}))(h.t)))
	text, err := h.Command(append([]string{"ship", build, "--service", name}, flags...)...).CombinedOutput()
	return string(text), err == nil
}

func (h sharedHost) expectRefused(name string, f forgery, why string) {
	h.t.Helper()
	if output, shipped := h.shipImage(name, f); shipped || !strings.Contains(output, why) {
		h.t.Errorf("ship did not fail with %q:\n%s", why, output)
	}
}

// runImage returns once the image's script has ended.
func (h sharedHost) runImage(name string, f forgery) {
	h.t.Helper()
	if output, shipped := h.shipImage(name, f); !shipped {
		h.t.Fatal(output)
	}
	h.eventually("the script to end", func() bool {
		log, _ := os.ReadFile(filepath.Join(h.Dir, "data", h.node.Name, "services", name, "program.log"))
		return strings.Contains(string(log), "the end")
	})
}

func (h sharedHost) expectUntouched(path, text string) {
	h.t.Helper()
	info := must(os.Lstat(path))(h.t)
	if got, owner := must(os.ReadFile(path))(h.t), info.Sys().(*syscall.Stat_t).Uid; string(got) != text || owner != 0 {
		h.t.Errorf("%s belongs to user %d, and has %q", path, owner, got)
	}
}

func TestAnImageCannotMakeRootTouchTheHost(t *testing.T) {
	first := newSharedHost(t)
	devtest.Need(t, "runc")
	for name, attack := range map[string]func(sharedHost){
		"by a link from a mounted file to the null device": func(h sharedHost) {
			file := h.write(h.mail, "file", "root's")
			defer h.expectUntouched(file, "root's")
			h.expectRefused("device", forgery{settings: "user: nobody", mounts: []string{file}, entries: link(file, "/dev/null")}, "its links lead to /dev/null")
		},
		"by a link from one mount into another": func(h sharedHost) {
			file, folder := h.write(h.mail, "file", "root's"), must(os.MkdirTemp(h.mail, "a"))(h.t)
			h.expectRefused("nested", forgery{settings: "user: nobody", mounts: []string{folder, file}, entries: link(file, folder+"/new")}, "its links lead to")
			if made := must(os.ReadDir(folder))(h.t); len(made) > 0 {
				h.t.Errorf("root has made %v on the host", made)
			}
		},
		"by a link that its description leaves out": func(h sharedHost) {
			defer h.expectUntouched(h.write(h.mail, "ptmx", "root's"), "root's")
			h.expectRefused("hidden", forgery{settings: "user: nobody", undescribed: map[string]string{"dev": h.mail}}, "is not what image.json says")
		},
		"by a link that its program has left in a mount": func(h sharedHost) {
			planted := filepath.Join(h.mail, "settings")
			must(0, os.Symlink(h.Admin(), planted))(h.t)
			must(0, os.Lchown(planted, 65534, 65534))(h.t)
			h.shipImage("planted", forgery{settings: "user: nobody", mounts: []string{planted}}, "--detach")
			h.eventually("the host to refuse", func() bool {
				hosts, _ := h.Command("hosts", "--service", "planted", "--json").CombinedOutput()
				return strings.Contains(string(hosts), "only root's links are followed")
			})
		},
		"by a working folder that is closed to its user": func(h sharedHost) {
			inner := filepath.Join(must(os.MkdirTemp(h.mail, "closed"))(h.t), "inner")
			must(0, os.Mkdir(inner, 0o755))(h.t)
			h.expectRefused("inner", forgery{settings: "user: nobody", mounts: []string{h.mail}, workingDir: inner}, "permission denied")
		},
		"by writing to a mount": func(h sharedHost) {
			h.runImage("writer", forgery{script: "touch " + h.mail + "/written", mounts: []string{h.mail}})
			if _, err := os.Stat(h.mail + "/written"); err == nil {
				h.t.Error("a mount was writable without :rw")
			}
		},
		"by having more names than its limit has room for": func(h sharedHost) {
			var folders []image.Entry
			for i := range 60_000 {
				folders = append(folders, image.Entry{Path: fmt.Sprint(i), Type: image.Folder})
			}
			h.expectRefused("names", forgery{settings: "limits: {memory: 48MiB}", entries: folders}, "raise run.limits.memory")
		},
		"but an honest link is followed": func(h sharedHost) {
			file := h.write(h.mail, "file", "")
			must(0, os.Chmod(file, 0o666))(h.t)
			h.runImage("honest", forgery{
				script: "echo written >" + file + "; echo again >/dev/stdout", settings: "user: nobody, replace: start-first, drain: forever", mounts: []string{file + ":rw"},
				entries: link(h.mail, "/elsewhere"),
			})
			h.expectUntouched(file, "written\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			attack(first.sharedHost(t, len(name)%3))
		})
	}
}
