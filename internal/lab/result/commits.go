package result

import (
	"maps"
	"slices"
	"time"
)

// SoundTimes has the time from merge to healthy of each commit that is neither bad nor needs a bad one. It is Forever for one that
// never shipped.
func (c *Commits) SoundTimes() []time.Duration {
	return c.times(func(position int) bool { return !c.isExcused(position) })
}

func (c *Commits) isExcused(position int) bool {
	return slices.Contains(c.Bad, position) || slices.Contains(c.NeedBad, position)
}

func (c *Commits) times(counts func(position int) bool) (times []time.Duration) {
	for i, took := range c.Each {
		if counts(i + 1) {
			times = append(times, durationOf(took))
		}
	}
	return times
}

func durationOf(seconds Number) time.Duration {
	if seconds == nil {
		return Forever
	}
	return time.Duration(*seconds * float64(time.Second))
}

// SetSpreads works out the figures that follow from Each, Bad, NeedBad and EachRevert.
func (c *Commits) SetSpreads() {
	c.MergeToHealthy = SpreadOf(c.SoundTimes())
	c.NeedBadToHealthy = SpreadOf(c.times(func(position int) bool { return slices.Contains(c.NeedBad, position) }))
	c.MergeToRevert = SpreadOf(c.revertTimes())
	c.NeverShipped = []int{}
	for i, took := range c.Each {
		if took == nil && !c.isExcused(i+1) {
			c.NeverShipped = append(c.NeverShipped, i+1)
		}
	}
}

func (c *Commits) revertTimes() (times []time.Duration) {
	for took := range maps.Values(c.EachRevert) {
		times = append(times, durationOf(took))
	}
	return times
}

// SetBuilds notes how many runs of the build command began, and how many of them ran to their end.
func (c *Commits) SetBuilds(begun, ended int) {
	c.Builds, c.BuildsCutShort, c.BuildsPerCommit = begun, begun-ended, Of(float64(begun)/float64(len(c.Each)))
}
