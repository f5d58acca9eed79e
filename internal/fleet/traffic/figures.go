package traffic

import (
	"regexp"
	"strings"
)

// The record keeps a verdict as the sentence that describeAs has written, in a wave's findings or within the reason for an ending. This
// file reads the figures back, so that they can be shown as a table, whichever version has written them.

// Figures compare the new build with the old by one measure, in one place.
type Figures struct {
	// Measure is "failed" or "slow", followed by " in REGION" unless it is about the whole fleet.
	Measure  string
	New, Old ArmFigures
}

// ArmFigures are empty for an old build that no host has served meanwhile.
type ArmFigures struct {
	// Requests reads like "4.1% of 398", and Hosts like "1 of 9 worse" or "1 of 9 failing".
	Requests, Hosts string
}

const armPattern = `([\d.]+% of \d+) requests, with (\d+ of \d+) hosts (worse|failing)(?: than before)?`

var figuresPattern = regexp.MustCompile(`(?:[:;] )?((?:failed|slow)(?: in \S+)?) on the new build: ` + armPattern +
	` \((?:there is no control|on the old: ` + armPattern + `)\)`)

// CutFigures returns a text without the figures of any verdict in it, and those.
func CutFigures(text string) (rest string, all []Figures) {
	for _, m := range figuresPattern.FindAllStringSubmatch(text, -1) {
		all = append(all, Figures{m[1], ArmFigures{m[2], m[3] + " " + m[4]}, ArmFigures{m[5], strings.TrimSpace(m[6] + " " + m[7])}})
	}
	return figuresPattern.ReplaceAllString(text, ""), all
}
