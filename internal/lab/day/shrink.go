package day

import (
	"slices"
	"time"
)

// Shrink returns a day that still fails, and from which no single step can be taken away. It also makes the setup and each step as
// plain as it can, so whatever is unusual in the result is needed.
func Shrink(d Day, fails func(Day) bool) Day {
	try := func(change func(*Day)) bool {
		next := d
		next.Steps = slices.Clone(d.Steps)
		change(&next)
		if next.Setup == d.Setup && slices.Equal(next.Steps, d.Steps) || !fails(next) {
			return false
		}
		d = next
		return true
	}
	for shrunk := true; shrunk; {
		before := d
		for size := max(1, len(d.Steps)/2); size > 0; size /= 2 {
			for end := len(d.Steps); end > 0; end -= size {
				try(func(d *Day) { d.Steps = slices.Delete(d.Steps, max(0, end-size), end) })
			}
		}
		try(func(d *Day) { d.Stages = false })
		try(func(d *Day) { d.Hold = false })
		try(func(d *Day) { d.Data = false })
		try(func(d *Day) { d.Canaries = false })
		for i := range d.Steps {
			try(func(d *Day) { d.Steps[i].Manner = Plainly })
			try(func(d *Day) { d.Steps[i].Choice = 0 })
			try(func(d *Day) { d.Steps[i].Operator = 0 })
			try(func(d *Day) { d.Steps[i].Pause = plainPause })
		}
		shrunk = d.Setup != before.Setup || !slices.Equal(d.Steps, before.Steps)
	}
	return d
}

// plainPause lets the step before have its whole effect.
const plainPause = 30 * time.Second
