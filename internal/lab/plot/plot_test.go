package plot

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/fleetwave/fleetwave/internal/lab/result"
)

func run(label, scenario string, shaped bool, finished ...float64) Run {
	step := &result.Step{Floor: result.Of(2), Transfer: &result.Transfer{Finished: finished}}
	return Run{label, &result.Result{Scenario: scenario, Shaped: shaped, Hosts: 2, Steps: []*result.Step{step}}}
}

func TestAPlotIsWellFormedOnEitherScale(t *testing.T) {
	for _, last := range []float64{3, 300} {
		svg, err := Finished([]Run{run("a<b", "s", true, 2.5, last), run("c", "s", true, 2.1)})
		if err == nil {
			err = xml.Unmarshal([]byte(svg), new(struct{}))
		}
		if err != nil || strings.Contains(svg, "NaN") || strings.Contains(svg, "Inf") {
			t.Errorf("got %v from:\n%s", err, svg)
		}
	}
}

func TestOnlyComparableRunsAreDrawn(t *testing.T) {
	for _, other := range []Run{run("b", "another", true, 3), run("b", "s", false, 3)} {
		if _, err := Finished([]Run{run("a", "s", true, 3), other}); err == nil {
			t.Errorf("drew %+v", other.Result)
		}
	}
}
