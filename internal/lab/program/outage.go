package program

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/support/clock"
)

// Outages is a folder that stands for all that programs and builds depend on outside Fleetwave. It has a file for each
// outage in progress. Readers work out a flapping outage's state from the time, so it flaps on schedule however busy the
// lab is.
type Outages string

type outage struct {
	Spec scenario.Fault `json:"spec"`
	// Began is on the boot clock.
	Began time.Duration `json:"began"`
}

// Begin starts an outage, whose ID no other has.
func (o Outages) Begin(id int, spec scenario.Fault, began time.Duration) (end func() error, err error) {
	text, _ := json.Marshal(outage{spec, began})
	path := filepath.Join(string(o), fmt.Sprint(id))
	return func() error { return os.Remove(path) }, os.WriteFile(path, text, 0o644)
}

// IsDown reports whether something is down now, as seen from a region.
func (o Outages) IsDown(of, region string) bool {
	files, _ := os.ReadDir(string(o))
	for _, file := range files {
		// A file that is being written or removed belongs to an outage that is just beginning or ending.
		var one outage
		text, err := os.ReadFile(filepath.Join(string(o), file.Name()))
		if errors.Join(err, json.Unmarshal(text, &one)) == nil &&
			one.Spec.IsOutage(of, region) && one.Spec.IsDownAfter(clock.Boot()-one.Began) {
			return true
		}
	}
	return false
}

// isDown is IsDown for a program or a build command, which finds the folder and its region in its environment.
func isDown(of string) bool { return Outages(os.Getenv(EnvOutages)).IsDown(of, os.Getenv(EnvRegion)) }
