package program

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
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
	// Needs, if set, is the position of a change of the same step without which this one does not build.
	Needs int `json:"needs,omitempty"`
	// Takes is how long the build lasts at least, give or take SpreadPercent. AccidentsPercent is the chance that it fails anyway.
	Takes            scenario.Seconds `json:"takes_s"`
	SpreadPercent    float64          `json:"spread_percent,omitempty"`
	AccidentsPercent float64          `json:"accidents_percent,omitempty"`
}

func (c *Change) isFlaky() bool {
	return c.Fault != nil && c.Fault.Behaviour.Kind == scenario.BuildFlaky
}

// ChangesConduct reports whether the change has a fault that shows in the program, or that stops every build of it.
func (c *Change) ChangesConduct() bool { return c.Fault != nil && !c.isFlaky() }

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

func (t Tree) has(step, position int) bool {
	return slices.ContainsFunc(t, func(c *Change) bool { return c.Step == step && c.Position == position })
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
		partner := c.Position - c.Fault.Behaviour.Clashes
		if c.ChangesConduct() && shown.Behaviour.Kind != scenario.BuildFails && (partner < 1 || t.has(c.Step, partner)) {
			shown = *c.Fault
		}
	}
	if slices.ContainsFunc(t, func(c *Change) bool { return c.Needs > 0 && !t.has(c.Step, c.Needs) }) {
		shown = Conduct{Behaviour: scenario.Behaviour{Kind: scenario.BuildFails}}
	}
	return Recipe{Payload: payload, Behaviour: shown.Behaviour, Hosts: shown.Hosts}
}
