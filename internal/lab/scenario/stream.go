package scenario

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// This file turns what a step of commits leaves to the seed into plain lists. A completed scenario has no draw left, so its history
// says exactly what was played.

// A Draw picks commits at random, among those that nothing has picked yet.
type Draw struct {
	// Count or Percent says how many.
	Count   int     `json:"count,omitempty"`
	Percent float64 `json:"percent,omitempty"`
	// Within, if set, keeps them among that many commits in a row.
	Within int `json:"within,omitempty"`
	// Of has their behaviours, which are dealt in turn, so that every seed has the same mix.
	Of []Behaviour `json:"of,omitempty"`
	// Everywhere has them land in all of the step's services.
	Everywhere bool `json:"everywhere,omitempty"`
}

// A Need says that a commit does not build without an earlier one.
type Need struct {
	// On is the position of that commit.
	On int `json:"commit"`
	// Hidden means that the two change different lines, so that git cannot tell.
	Hidden bool `json:"hidden,omitempty"`
}

// NeedsDraw picks the commits without a fault that need an earlier one, which may be bad.
type NeedsDraw struct {
	Percent float64 `json:"percent"`
	// Within is how many commits back the needed one may be.
	Within        int     `json:"within"`
	HiddenPercent float64 `json:"hidden_percent,omitempty"`
}

// drawSteps makes every draw, and gives each service of a shared stream a step of its own.
func (c *completion) drawSteps() {
	var steps []Step
	for i, step := range c.Steps {
		if step.Commits == nil {
			steps = append(steps, step)
			continue
		}
		c.where = stepName(i)
		c.drawBad(step.Commits, c.Rand("bad", i+1))
		for _, own := range c.deal(i + 1) {
			own.drawNeeds(c.Rand("needs", i+1, own.Service))
			steps = append(steps, Step{Commits: own})
		}
	}
	c.Steps = steps
}

func (c *completion) drawBad(s *Commits, random *rand.Rand) {
	for _, d := range s.Draw {
		span, count := min(s.Count, d.Within), max(d.Count, Share(s.Count, d.Percent))
		orDefault(&span, s.Count)
		first := 1 + random.IntN(s.Count-span+1)
		free := slices.DeleteFunc(random.Perm(span), func(offset int) bool {
			_, isBad := s.Bad[first+offset]
			return isBad || slices.Contains(s.Everywhere, first+offset)
		})
		c.need(count <= len(free), "draw wants %d commits, and only %d are left", count, len(free))
		for i, offset := range free[:min(count, len(free))] {
			if len(d.Of) > 0 {
				s.Bad = with(s.Bad, first+offset, d.Of[i%len(d.Of)])
			}
			if d.Everywhere {
				s.Everywhere = append(s.Everywhere, first+offset)
			}
		}
	}
	s.Draw = nil
}

// deal divides a step's commits among its services. Each keeps the time of its merge, and a fix takes about as long as before.
func (c *completion) deal(step int) (dealt []*Commits) {
	s := c.Steps[step-1].Commits
	if s.Services == nil {
		return []*Commits{s}
	}
	names, times, random := slices.Sorted(maps.Keys(s.Services)), c.MergeTimes(step), c.Rand("services", step)
	var tickets []string
	for _, name := range names {
		tickets = append(tickets, slices.Repeat([]string{name}, s.Services[name])...)
	}
	owners := make([]string, s.Count)
	for i := range owners {
		owners[i] = tickets[random.IntN(len(tickets))]
	}
	for _, name := range names {
		own, last := *s, time.Duration(0)
		own.Service, own.Services, own.Everywhere, own.Bad, own.Gaps, own.MeanGap = name, nil, nil, nil, nil, 0
		for i, at := range times {
			if owners[i] != name && !slices.Contains(s.Everywhere, i+1) {
				continue
			}
			own.Gaps, last = append(own.Gaps, Seconds((at-last).Seconds())), at
			if bad, isBad := s.Bad[i+1]; isBad {
				own.Bad = with(own.Bad, len(own.Gaps), bad)
			}
		}
		own.Count = len(own.Gaps)
		own.FixedAfter = int(math.Ceil(float64(s.FixedAfter) * float64(own.Count) / float64(s.Count)))
		if own.Count > 0 {
			dealt = append(dealt, &own)
		}
	}
	return dealt
}

// drawNeeds lets no two commits change the lines of the same one, since the second would then need the first as well.
func (s *Commits) drawNeeds(random *rand.Rand) {
	d, changed := s.DrawNeeds, map[int]bool{}
	for _, need := range s.Needs {
		changed[need.On] = true
	}
	for position := 2; d != nil && position <= s.Count; position++ {
		need := Need{On: position - 1 - random.IntN(min(d.Within, position-1)), Hidden: random.Float64()*100 < d.HiddenPercent}
		_, isBad := s.Bad[position]
		if random.Float64()*100 < d.Percent && !isBad && s.Needs[position].On == 0 && !changed[need.On] && s.Bad[need.On].Conflicts == 0 {
			s.Needs, changed[need.On] = with(s.Needs, position, need), true
		}
	}
	s.DrawNeeds = nil
}

func with[V any](m map[int]V, key int, value V) map[int]V {
	if m == nil {
		m = map[int]V{}
	}
	m[key] = value
	return m
}

// stream checks the keys that this file acts on.
func (c *completion) stream(s *Commits) {
	for i := range s.Draw {
		d := &s.Draw[i]
		c.need((d.Count > 0) != (d.Percent > 0), "each entry of draw needs either count or percent")
		c.need(len(d.Of) > 0 || d.Everywhere, "each entry of draw needs of or everywhere")
		c.need(!d.Everywhere || s.Services != nil, "everywhere goes with services")
		c.within("draw.count", float64(d.Count), maxCommits)
		c.within("draw.percent", d.Percent, 100)
		c.within("draw.within", float64(d.Within), maxCommits)
		for j := range d.Of {
			c.badCommit(&d.Of[j])
		}
	}
	if d := s.DrawNeeds; d != nil {
		c.within("draw_needs.percent", d.Percent, 100)
		c.within("draw_needs.hidden_percent", d.HiddenPercent, 100)
		c.positive("draw_needs.within", float64(d.Within))
	}
	for _, position := range slices.Sorted(maps.Keys(s.Needs)) {
		on := s.Needs[position].On
		c.need(1 <= on && on < position && position <= s.Count, "needs: commit %d must be one of the step's, and come after commit %d", position, on)
	}
	for _, position := range s.Everywhere {
		c.need(1 <= position && position <= s.Count, "everywhere names position %d, but there are %d commits", position, s.Count)
	}
	if s.Services == nil {
		c.need(s.Everywhere == nil, "everywhere goes with services")
		return
	}
	c.need(len(s.Services) > 0 && s.Service == "", "give either service, or services with at least one entry")
	c.need(s.At != nil, "services needs at_s, so that the steps of all of them start together")
	c.need(s.Needs == nil, "needs goes by positions in one service: with services, use draw_needs")
	for _, name := range slices.Sorted(maps.Keys(s.Services)) {
		c.need(c.Service(name) != nil, "there is no service %q", name)
		c.need(1 <= s.Services[name] && s.Services[name] <= maxServers, "services: the weight of %s must be between 1 and %d", name, maxServers)
	}
}
