// Package mutation is the mutation test behind `fleetwave-lab planted`, and shows that the checks can fail. It builds
// Fleetwave with one bug at a time, and requires a check to report the promise that the bug breaks. It uses the compiler's
// overlay, so no bug is ever in the source or in a shipped binary.
package mutation

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A Bug is a set of edits that break a promise. Check holds the arguments of the lab's command that must detect it.
type Bug struct {
	Name, Promise, What string
	Edits               []Edit
	Check               []string
}

// An Edit replaces a text that a file has exactly once.
type Edit struct{ File, Old, New string }

// Overlay writes the edited files of the repository at root into dir, and returns the file for `go build -overlay`.
func (b Bug) Overlay(root, dir string) (string, error) {
	replace := map[string]string{}
	for _, e := range b.Edits {
		original, err := filepath.Abs(filepath.Join(root, e.File))
		if err != nil {
			return "", err
		}
		from := original
		if edited, ok := replace[original]; ok {
			from = edited
		}
		text, err := os.ReadFile(from)
		if err != nil {
			return "", err
		}
		if n := strings.Count(string(text), e.Old); n != 1 {
			return "", fmt.Errorf("%s has %q %d times: bring the bug %s up to date in internal/lab/mutation",
				e.File, e.Old, n, b.Name)
		}
		// With the suffix .go, `go vet ./...` would take the copy for a package of the repository.
		replace[original] = filepath.Join(dir, strings.ReplaceAll(e.File, "/", "_")+".txt")
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(text), e.Old, e.New, 1)), 0o644); err != nil {
			return "", err
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o644)
}

// Catch builds both binaries with the bug in dir, runs the check there, and returns the violation that it found.
func (b Bug) Catch(ctx context.Context, root, dir string) (violation string, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	overlay, err := b.Overlay(root, dir)
	if err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-overlay", overlay, "-o", dir, "./cmd/...")
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, out)
	}
	lab := filepath.Join(dir, "fleetwave-lab")
	defer os.Remove(lab)
	defer os.Remove(filepath.Join(dir, "fleetwave"))
	args := b.Check
	if args[0] == "run" {
		args = slices.Concat(args, []string{"--out", dir})
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	out := &watcher{wanted: regexp.MustCompile(`VIOLATION.*\b(` + b.Promise + `\b.*)\n`), found: func() {}}
	if args[0] == "explore" {
		out.found = stop // The other seeds could add nothing, and it has nothing to clean up.
	}
	check := exec.CommandContext(ctx, lab, args...)
	check.Dir, check.Stdout, check.Stderr = root, out, out
	failed := check.Run()
	log := filepath.Join(dir, "check.log")
	if err := os.WriteFile(log, out.text, 0o644); err != nil {
		return "", err
	}
	found := out.wanted.FindSubmatch(out.text)
	if failed == nil || found == nil {
		return "", fmt.Errorf("no violation of %s was found: see %s", b.Promise, log)
	}
	return string(found[1]), nil
}

// A watcher keeps a check's output, and calls found once that has what is wanted.
type watcher struct {
	text   []byte
	wanted *regexp.Regexp
	found  func()
}

func (w *watcher) Write(more []byte) (int, error) {
	if w.text = append(w.text, more...); w.wanted.Match(w.text) {
		w.found()
	}
	return len(more), nil
}
