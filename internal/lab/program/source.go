package program

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// SourceFolder holds all the files of a service's repository.
const SourceFolder = "changes"

// A Change is what one commit adds to a repository. It is a file of its own, so it conflicts with no other.
type Change struct {
	// Number names the file, and orders the changes. A change that lands again after a revert gets a new one.
	Number int `json:"number"`
	// Step and Position say which of the scenario's commits first made it.
	Step     int `json:"step"`
	Position int `json:"position"`
	// Start, if set, takes the place of the payload so far. Edit, if set, then changes the payload.
	Start *Payload `json:"start,omitempty"`
	Edit  *Edit    `json:"edit,omitempty"`
	// Conduct is the program's while this is the last change, and there is no fault.
	Conduct Conduct `json:"conduct"`
	// Fault holds until a later change names this one in Fixes.
	Fault *Conduct `json:"fault,omitempty"`
	Fixes []int    `json:"fixes,omitempty"`
	// Amendments counts the later commits that have changed this file, so as to conflict with its own.
	Amendments int `json:"amendments,omitempty"`
	// Takes is how long the build lasts at least.
	Takes scenario.Seconds `json:"takes_s"`
}

// Conduct is a behaviour, with the hosts that its HostsPercent picked.
type Conduct struct {
	Behaviour scenario.Behaviour `json:"behaviour"`
	Hosts     []string           `json:"hosts,omitempty"`
}

// Path is the change's file in the repository.
func (c *Change) Path() string { return fmt.Sprintf("%s/%07d.json", SourceFolder, c.Number) }

// A Tree is a repository's files at one commit, in the order of their numbers. Trees share changes, and never alter them.
type Tree []*Change

// ReadTree reads a checkout.
func ReadTree(checkout fs.FS) (tree Tree, err error) {
	paths, err := fs.Glob(checkout, SourceFolder+"/*.json")
	if err != nil || len(paths) == 0 {
		return nil, cmp.Or(err, errors.New("the checkout has no changes"))
	}
	for _, path := range paths {
		text, err := fs.ReadFile(checkout, path)
		change := new(Change)
		if err = errors.Join(err, json.Unmarshal(text, change)); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		tree = append(tree, change)
	}
	return tree, nil
}

// Find returns the index of the change with a number, or -1.
func (t Tree) Find(number int) int {
	if i, found := slices.BinarySearchFunc(t, number, func(c *Change, n int) int { return c.Number - n }); found {
		return i
	}
	return -1
}

// Faults lists the changes whose faults have not been fixed.
func (t Tree) Faults() (faults Tree) {
	for _, c := range t {
		faults = slices.DeleteFunc(faults, func(f *Change) bool { return slices.Contains(c.Fixes, f.Number) })
		if c.Fault != nil {
			faults = append(faults, c)
		}
	}
	return faults
}

// Recipe returns the program that the tree builds. Of several faults, a failing build takes precedence, and otherwise the
// later one does.
func (t Tree) Recipe() Recipe {
	var payload Payload
	for _, c := range t {
		if c.Start != nil {
			payload = *c.Start
		}
		if c.Edit != nil {
			payload = payload.with(*c.Edit)
		}
	}
	shown := t[len(t)-1].Conduct
	for _, c := range t.Faults() {
		if shown.Behaviour.Kind != scenario.BuildFails {
			shown = *c.Fault
		}
	}
	return Recipe{Payload: payload, Behaviour: shown.Behaviour, Hosts: shown.Hosts}
}

// Build is a service's build command: it makes the program of a checkout in dir. It fails if there is an outage of builds as it
// begins or as it ends.
func Build(checkout, dir, cache string) error {
	began, wasDown := time.Now(), isDown(scenario.OfBuilds)
	tree, err := ReadTree(os.DirFS(checkout))
	if err != nil {
		return err
	}
	recipe := tree.Recipe()
	switch recipe.Behaviour.Kind {
	case scenario.BuildFails:
		err = errors.New("this commit does not compile, as the scenario says")
	case scenario.BuildFlaky:
		err = failOnce(cache, recipe.ID())
	}
	if err == nil {
		_, err = recipe.Make(dir, cache)
	}
	time.Sleep(tree[len(tree)-1].Takes.Duration() - time.Since(began))
	if wasDown || isDown(scenario.OfBuilds) {
		return errors.New("the package mirror cannot be reached")
	}
	if err != nil {
		return err
	}
	return os.WriteFile(builtNote(cache, recipe.ID()), fmt.Append(nil, int64(clock.Boot())), 0o644)
}

func builtNote(cache, id string) string { return filepath.Join(cache, "built-"+id) }

// BuiltAt returns when a program's build command last ended, on the boot clock, or zero if it has not.
func BuiltAt(cache, id string) time.Duration {
	text, _ := os.ReadFile(builtNote(cache, id))
	at, _ := strconv.ParseInt(string(text), 10, 64)
	return time.Duration(at)
}

// failOnce returns an error to the first of the builders that share a cache to call it for a program.
func failOnce(cache, id string) error {
	if err := os.MkdirAll(cache, 0o755); err != nil {
		return err
	}
	err := os.Mkdir(filepath.Join(cache, "failed-"+id), 0o755)
	switch {
	case err == nil:
		return errors.New("this commit fails to build the first time, as the scenario says")
	case errors.Is(err, os.ErrExist):
		return nil
	}
	return err
}
