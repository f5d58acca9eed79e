package program

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// A Fate is how one run of the build command goes, outages apart. Real runs and the simulator draw it in the same way.
type Fate struct {
	Takes   time.Duration
	Failure error
}

// Fate draws a run of the tree's build, given the tree's recipe. isFirst must report whether it is called with a key for the first time.
func (t Tree) Fate(recipe Recipe, random *rand.Rand, isFirst func(key string) bool) Fate {
	last := t[len(t)-1]
	f := Fate{Takes: last.Takes.Duration()}
	if last.SpreadPercent > 0 {
		f.Takes += time.Duration(float64(f.Takes) * last.SpreadPercent / 100 * (2*random.Float64() - 1))
	}
	if last.AccidentsPercent > 0 && random.Float64()*100 < last.AccidentsPercent {
		f.Failure = errors.New("this build fails by accident, as the scenario says")
	}
	for _, key := range t.flakes(recipe) {
		if isFirst(key) {
			f.Failure = errors.New("this commit fails to build the first time, as the scenario says")
		}
	}
	if recipe.Behaviour.Kind == scenario.BuildFails {
		f.Failure = errors.New("this commit does not compile, as the scenario says")
	}
	return f
}

// flakes returns a key for each thing in the tree that fails the first build to contain it: a flaky commit, or the tree itself.
func (t Tree) flakes(recipe Recipe) (keys []string) {
	if recipe.Behaviour.Kind == scenario.BuildFlaky {
		keys = append(keys, recipe.ID())
	}
	for _, c := range t.Faults() {
		if c.Fault.Behaviour.EveryTree {
			keys = append(keys, recipe.ID())
		} else if c.isFlaky() {
			keys = append(keys, fmt.Sprint(c.Step, "-", c.Position))
		}
	}
	return keys
}

// Build is a service's build command: it makes the program of a checkout in dir. It fails if there is an outage of builds as it
// begins or as it ends.
func Build(checkout, dir, cache string) error {
	began, wasDown := time.Now(), isDown(scenario.OfBuilds)
	tree, err := ReadTree(os.DirFS(checkout))
	if err != nil {
		return err
	}
	recipe, step := tree.Recipe(), tree[len(tree)-1].Step
	if err := errors.Join(os.MkdirAll(cache, 0o755), tally(cache, step, runBegan)); err != nil {
		return err
	}
	// The builders share the cache, so only one of them can make each folder.
	isFirst := func(key string) bool { return os.Mkdir(filepath.Join(cache, "failed-"+key), 0o755) == nil }
	fate := tree.Fate(recipe, rand.New(rand.NewPCG(rand.Uint64(), 0)), isFirst)
	if err = fate.Failure; err == nil {
		_, err = recipe.Make(dir, cache)
	}
	time.Sleep(fate.Takes - time.Since(began))
	if wasDown || isDown(scenario.OfBuilds) {
		err = errors.New("the package mirror cannot be reached")
	}
	if err = errors.Join(err, tally(cache, step, runEnded)); err != nil {
		return err
	}
	return os.WriteFile(builtNote(cache, recipe.ID()), fmt.Append(nil, int64(clock.Boot())), 0o644)
}

// Each run of the build command adds these marks to a file of its step.
const runBegan, runEnded = "(", ")"

func tallyPath(cache string, step int) string { return filepath.Join(cache, fmt.Sprint("runs-", step)) }

func tally(cache string, step int, mark string) error {
	file, err := os.OpenFile(tallyPath(cache, step), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(mark)
	return errors.Join(err, file.Close())
}

// CountBuilds returns how many runs of the build command have begun for a step's commits, and how many of them have run to their end.
func CountBuilds(cache string, step int) (begun, ended int) {
	marks, _ := os.ReadFile(tallyPath(cache, step))
	return bytes.Count(marks, []byte(runBegan)), bytes.Count(marks, []byte(runEnded))
}

func builtNote(cache, id string) string { return filepath.Join(cache, "built-"+id) }

// BuiltAt returns when a program's build command last ended, on the boot clock, or zero if it has not.
func BuiltAt(cache, id string) time.Duration {
	text, _ := os.ReadFile(builtNote(cache, id))
	at, _ := strconv.ParseInt(string(text), 10, 64)
	return time.Duration(at)
}
