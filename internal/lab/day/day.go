// Package day draws ordinary days from seeds: what a few operators and authors do to one service, and in what manner. It also shrinks
// a day that fails to a short one.
//
// A day is plain data, and each step finds what it is about only when it is played. So any part of a day is a day too. The package
// knows only the public API, and not what kind of fleet plays it.
package day

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// A Day begins with a service that has shipped one commit.
type Day struct {
	// Seed also decides how long things take in the fleet.
	Seed uint64
	Setup
	Steps []Step
}

// A Setup says what the service's first file has.
type Setup struct {
	// Stages gives it three, of which the last needs an approval. Hold is source.hold, and Data is run.data.
	Stages, Hold, Data, Canaries bool
}

// A Step is one thing that somebody does, after a pause.
type Step struct {
	Pause time.Duration
	// Operator is an index into Operators.
	Operator int
	Act      Act
	// Choice picks what the act is about. Among commits, builds and rollouts, 0 is the newest.
	Choice int
	Manner Manner
}

// Operators names the people who give orders.
var Operators = []string{"operator-a", "operator-b", "operator-c"}

// A Manner is a way to give an order.
type Manner string

// The manners.
const (
	Plainly Manner = ""
	// Twice repeats the order a little later, as a job that is run again does.
	Twice Manner = "twice"
	// Late has it arrive some seconds after its operator has looked at the fleet.
	Late Manner = "late"
	// Together has a colleague give the same order, with a key of their own, without knowing of the first.
	Together Manner = "together with a colleague"
	// WithUsedKey gives it the key of its operator's last order of that kind.
	WithUsedKey Manner = "with a used key"
)

// Draw returns a seed's day. Each leaves out about half of the acts, so that the others meet more often.
func Draw(seed uint64) Day {
	random := rand.New(rand.NewPCG(seed, 0xda7))
	oneIn := func(n int) bool { return random.IntN(n) == 0 }
	d := Day{Seed: seed, Setup: Setup{Stages: oneIn(3), Hold: !oneIn(3), Data: oneIn(4), Canaries: oneIn(4)}}
	menu := []Act{Merge, Merge, ThawAnyway}
	for _, a := range acts {
		if oneIn(2) {
			menu = append(menu, slices.Repeat([]Act{a.act}, a.weight)...)
		}
	}
	pauses := []time.Duration{0, time.Second, 2 * time.Second, 4 * time.Second, 7 * time.Second, 15 * time.Second, 15 * time.Second, 30 * time.Second}
	for range 30 + random.IntN(30) {
		step := Step{
			Pause: Choose(pauses, random.Int()), Operator: random.IntN(len(Operators)), Act: Choose(menu, random.Int()),
			Choice: random.IntN(1 + random.IntN(6)),
		}
		if oneIn(3) && step.Act.IsOrder() {
			step.Manner = Choose([]Manner{Twice, Late, Together, WithUsedKey}, random.Int())
		}
		if oneIn(40) {
			step.Pause = 3 * time.Minute // Some refusals last for two.
		}
		if step.Act == Hold && oneIn(2) { // Most commits have shipped before anybody can hold them.
			d.Steps = append(d.Steps, Step{Pause: step.Pause, Act: Merge})
			step.Pause, step.Choice = 1500*time.Millisecond, 0
		}
		d.Steps = append(d.Steps, step)
		if step.Act == ForcePush { // Whoever plays the day accepts the tip anyway, if this order names another.
			d.Steps = append(d.Steps, Step{Pause: 1500 * time.Millisecond, Operator: step.Operator, Act: Accept, Choice: step.Choice / 2})
		}
		if step.Act == Restore && !oneIn(4) {
			d.Steps = append(d.Steps, Step{Pause: 15 * time.Second, Operator: step.Operator, Act: Keep})
		}
	}
	return d
}

// Choose counts back from the end of a list, and wraps around. It returns the zero value if the list is empty.
func Choose[T any](from []T, choice int) (chosen T) {
	if len(from) == 0 {
		return chosen
	}
	return from[len(from)-1-choice%len(from)]
}

func (s Step) String() string {
	text := fmt.Sprintf("after %v: %s", s.Pause, s.Act)
	if s.Choice > 0 {
		text += fmt.Sprintf(" (choice %d)", s.Choice)
	}
	if s.Act.IsOrder() {
		text += strings.TrimRight(fmt.Sprintf(", by %s %s", Operators[s.Operator], s.Manner), " ")
	}
	return text
}

// String has a line for the setup, and one for each step.
func (d Day) String() string {
	var lines strings.Builder
	fmt.Fprintf(&lines, "  a service with %+v\n", d.Setup)
	for _, step := range d.Steps {
		fmt.Fprintf(&lines, "  %v\n", step)
	}
	return lines.String()
}
