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
	"strconv"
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

// Catch builds the binaries with the bug in dir, runs the check there, and returns the violation that it found.
func (b Bug) Catch(ctx context.Context, root, dir string) (violation string, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	overlay, err := b.Overlay(root, dir)
	if err != nil {
		return "", err
	}
	programs, args := "./cmd/fleetwave-lab", b.Check
	if args[0] == "run" {
		programs, args = "./cmd/...", slices.Concat(args, []string{"--out", dir})
	}
	build := exec.CommandContext(ctx, "go", "build", "-trimpath", "-overlay", overlay, "-o", dir, programs)
	build.Dir = root
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, out)
	}
	lab := filepath.Join(dir, "fleetwave-lab")
	defer os.Remove(lab)
	defer os.Remove(filepath.Join(dir, "fleetwave"))

	broken, log := regexp.MustCompile(`VIOLATION.*\b(`+b.Promise+`\b.*)`), filepath.Join(dir, "check.log")
	var logged []byte
	for _, batch := range inBatches(args) {
		check := exec.CommandContext(ctx, lab, batch...)
		check.Dir = root
		out, failed := check.CombinedOutput()
		logged = append(logged, out...)
		if err := os.WriteFile(log, logged, 0o644); err != nil {
			return "", err
		}
		if found := broken.FindSubmatch(out); failed != nil && found != nil {
			return string(found[1]), nil
		}
	}
	return "", fmt.Errorf("no violation of %s was found: see %s", b.Promise, log)
}

// inBatches divides a check's seeds among commands that play ever more of them, since most bugs show in the first few.
func inBatches(check []string) (batches [][]string) {
	flag := slices.Index(check, "--seeds")
	if flag < 0 {
		return [][]string{check}
	}
	seeds, _ := strconv.Atoi(check[flag+1])
	for first := 0; first < seeds; {
		size := min(1+first/2, seeds-first)
		batches = append(batches, slices.Concat(check[:flag], []string{"--first", strconv.Itoa(first), "--seeds", strconv.Itoa(size)}, check[flag+2:]))
		first += size
	}
	return batches
}
