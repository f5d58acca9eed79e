package result

import (
	"encoding/xml"
	"strings"
	"testing"
)

func run(label, scenario string, shaped bool, finished ...float64) Series {
	step := &Step{Floor: Of(2), Transfer: &Transfer{Finished: finished}}
	return Series{label, &Result{Scenario: scenario, Shaped: shaped, Hosts: 2, Steps: []*Step{step}}}
}

func TestAPlotIsWellFormedOnEitherScale(t *testing.T) {
	for _, last := range []float64{3, 300} {
		svg, err := Plot([]Series{run("a<b", "s", true, 2.5, last), run("c", "s", true, 2.1)})
		if err == nil {
			err = xml.Unmarshal([]byte(svg), new(struct{}))
		}
		if err != nil || strings.Contains(svg, "NaN") || strings.Contains(svg, "Inf") {
			t.Errorf("got %v from:\n%s", err, svg)
		}
	}
}

func TestOnlyComparableRunsAreDrawn(t *testing.T) {
	for _, other := range []Series{run("b", "another", true, 3), run("b", "s", false, 3)} {
		if _, err := Plot([]Series{run("a", "s", true, 3), other}); err == nil {
			t.Errorf("drew %+v", other.Result)
		}
	}
}
