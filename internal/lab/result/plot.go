package result

import (
	"errors"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

const (
	width, height            = 760.0, 400.0
	left, right, top, bottom = 60.0, 20.0, 40.0, 50.0
	mostTicks                = 10
)

// colours is the Okabe-Ito palette, which people who are colour-blind can tell apart.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// A Series is one run in a plot. Series with the same label share a colour.
type Series struct {
	Label string
	*Result
}

// Plot draws the hosts that hold the build over time, for each run's first ship, as SVG.
// Time is in multiples of that run's floor, so that payloads of different sizes
// can share a plot, and on a logarithmic scale if some runs are far slower than others.
func Plot(runs []Series) (string, error) {
	var steps []*Step
	longest := 1.0
	for _, r := range runs {
		i := slices.IndexFunc(r.Steps,
			func(s *Step) bool { return s.Transfer != nil && len(s.Finished) > 0 && s.Floor != nil })
		if i < 0 || !r.Shaped {
			return "", fmt.Errorf("%s has no shaped ship to draw", r.Label)
		}
		if r.Scenario != runs[0].Scenario {
			return "", fmt.Errorf("%s and %s are different scenarios: draw each by itself", runs[0].Scenario, r.Scenario)
		}
		steps, longest = append(steps, r.Steps[i]), max(longest, slices.Max(r.Steps[i].Finished) / *r.Steps[i].Floor)
	}
	if len(steps) == 0 {
		return "", errors.New("there are no runs to draw")
	}
	ticks, scale := axis(longest)
	x := func(floors float64) float64 { return left + (width-left-right)*scale(floors) }
	y := func(share float64) float64 { return height - bottom - (height-top-bottom)*share }

	var b strings.Builder
	put := func(format string, args ...any) { fmt.Fprintf(&b, format+"\n", args...) }
	text := func(x, y float64, anchor, s string) {
		put(`<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`, x, y, anchor, html.EscapeString(s))
	}
	put(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" font-family="sans-serif" font-size="13" fill="#333">`, width, height)
	put(`<rect width="%g" height="%g" fill="white"/>`, width, height)
	first := runs[0]
	text(left, 22, "start", fmt.Sprintf("Hosts that hold the verified build: %s, %d hosts, %s",
		first.Scenario, first.Hosts, first.Mode))
	for percent := 0.0; percent <= 100; percent += 25 {
		put(`<path d="M%g %.1fH%g" stroke="#e4e4e4"/>`, left, y(percent/100), width-right)
		text(left-8, y(percent/100)+4, "end", fmt.Sprintf("%g%%", percent))
	}
	for _, tick := range ticks {
		put(`<path d="M%.1f %gv5" stroke="#888"/>`, x(tick), y(0))
		text(x(tick), y(0)+19, "middle", fmt.Sprintf("%g", tick))
	}
	text(width/2, height-10, "middle", "time, in multiples of the floor (dashed)")
	put(`<path d="M%.1f %gV%g" stroke="#888" stroke-dasharray="4 4"/>`, x(1), y(0), y(1))

	var labels []string
	for i, r := range runs {
		if !slices.Contains(labels, r.Label) {
			labels = append(labels, r.Label)
		}
		path := fmt.Sprintf("M%g %g", left, y(0))
		for n, at := range steps[i].Finished {
			path += fmt.Sprintf("H%.1fV%.1f",
				x(at / *steps[i].Floor), y(float64(n+1)/float64(max(r.Hosts, len(steps[i].Finished)))))
		}
		put(`<path d="%s" fill="none" stroke="%s" stroke-width="1.8"/>`, path,
			colours[slices.Index(labels, r.Label)%len(colours)])
	}
	for i, label := range labels {
		row := top + 18 + 20*float64(i)
		put(`<path d="M%g %gh18" stroke="%s" stroke-width="3"/>`, left+12, row-4, colours[i%len(colours)])
		text(left+36, row, "start", label)
	}
	put("</svg>")
	return b.String(), nil
}

// axis returns the ticks for times up to longest, and a function that places a time between 0 and 1.
func axis(longest float64) (ticks []float64, scale func(float64) float64) {
	const logFrom, logStart = 5, 0.25
	if longest > logFrom {
		for tick := logStart; tick < 2*longest; tick *= 2 {
			ticks = append(ticks, tick)
		}
		return ticks, func(v float64) float64 { return math.Log(max(v/logStart, 1)) / math.Log(ticks[len(ticks)-1]/logStart) }
	}
	step := math.Ceil(4*longest/mostTicks) / 4
	for tick := 0.0; tick < longest+step; tick += step {
		ticks = append(ticks, tick)
	}
	return ticks, func(v float64) float64 { return v / ticks[len(ticks)-1] }
}
