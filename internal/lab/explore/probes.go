package explore

import (
	"time"

	"github.com/fleetwave/fleetwave/internal/lab/world"
)

// This file is the feature Probes: bursts of commits that are long enough to get probes, and the check on what those may try.

const (
	leastBurst, mostBurst = 40, 60
	burstGap              = 200 * ms
	// burstCompile is long enough for a whole burst to be merged during one build.
	burstCompile  = 10 * time.Second
	burstBuilders = 12
)

// mergeBurst pushes many commits in a few seconds. Most are plain, or the first that must go in order would leave none to be probed.
func (p *people) mergeBurst() {
	for i := range leastBurst + p.Random.IntN(mostBurst-leastBurst) {
		p.after(time.Duration(i)*burstGap, func() {
			switch {
			case !p.storming:
			case p.chance(0.25):
				p.merge()
			default:
				p.push("an author", &commit{})
			}
		})
	}
}

// noteProbe requires that a probe's tree keeps to source.in_order, since canaries will run it.
func (c *checker) noteProbe(job *world.Job, leftOut []*commit) {
	w, probed := c.w, c.w.source.commits[job.Commit]
	w.counts[ProbesBuilt]++
	for _, skipped := range without(leftOut, w.source.lookUp(job.Without)) {
		if (skipped.inOrder || probed.inOrder) && !c.wasReverted(skipped) {
			w.violate("P9", "a probe has %s without %s, although one of them is under source.in_order", probed.id, skipped.id)
			return
		}
	}
}
