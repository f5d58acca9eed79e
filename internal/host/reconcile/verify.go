package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// verifiedFor is how long a verification may wait for its start.
	verifiedFor = 2 * time.Second
	// maxReadsAhead is for each goal. Without it a relay could keep the disk busy.
	maxReadsAhead = 3
)

// A check is the latest verification of one build.
type check struct {
	build        string
	running      bool
	began, ended time.Duration
	err          error
	retryAt      time.Duration
	// ahead means that it began before the host was told to start the build.
	ahead bool
}

// maxChecks is more than the releases that a goal and the memory can name.
const maxChecks = 8

func (m *Machine) check(build string) *check {
	if i := slices.IndexFunc(m.checks, func(c *check) bool { return c.build == build }); i >= 0 {
		return m.checks[i]
	}
	return nil
}

func (m *Machine) forgetCheck(c *check) {
	m.checks = slices.DeleteFunc(m.checks, func(d *check) bool { return d == c })
}

func (m *Machine) verify(build, why string) {
	c := m.check(build)
	switch {
	case c == nil:
		if i := slices.IndexFunc(m.checks, func(c *check) bool { return !c.running }); i >= 0 && len(m.checks) >= maxChecks {
			m.checks = slices.Delete(m.checks, i, i+1)
		}
		c = &check{build: build}
		m.checks = append(m.checks, c)
	case c.running || !m.reached(c.retryAt):
		return
	}
	c.running, c.began, c.ahead = true, m.now, false
	m.act(Action{Verify: build, Why: "verify build " + fleet.Short(build) + ": " + why})
}

// Verified takes the result of a Verify.
func (m *Machine) Verified(now time.Duration, build string, err error) {
	if c := m.check(build); c != nil {
		c.running, c.ended, c.err = false, now, err
		if err == nil {
			m.readTakes = c.ended - c.began
		}
		// Damage is waited out by fetching the chunks again. Any other failure would be repeated at once, for ever.
		if err != nil && m.Holding(build).Whole {
			c.retryAt = now + diskRetry
		}
	}
}

// A forewarning says when the host is likely to be told to start a build.
type forewarning struct {
	build   string
	opensAt time.Duration
}

// Forewarned takes word of when this host's wave will open. Nobody has signed that, so it decides only when to read.
func (m *Machine) Forewarned(now time.Duration, f *api.Forewarning) {
	m.forewarning = forewarning{f.Build, now + fleet.Millis(f.OpensInMs)}
}

// readAhead verifies a staged build so as to finish just as the wave opens, going by how long the last reading took. One
// that ends too soon goes stale like any other, and is done again.
func (m *Machine) readAhead() {
	f := m.forewarning
	staged := slices.ContainsFunc(m.goal.Stage, func(s *api.Stage) bool { return s.Build == f.build })
	if !staged || m.now > f.opensAt+verifiedFor || m.readsAhead == maxReadsAhead || f.build == m.want.GetBuild() ||
		!m.served() || !m.Holding(f.build).Whole {
		return
	}
	if margin := min(m.readTakes/8, verifiedFor/4); m.reached(f.opensAt - m.readTakes - margin) {
		m.readsAhead, m.forewarning = m.readsAhead+1, forewarning{}
		m.verify(f.build, "its wave is about to open")
		m.check(f.build).ahead = true
	}
}

// mustRecheck is the last thing before a start. If the build was read ahead, it has the driver make sure that nothing
// has been written to it since. That makes the verification no younger.
func (m *Machine) mustRecheck(build string) bool {
	c := m.check(build)
	if c == nil || !c.ahead {
		return false
	}
	c.running, c.ahead = true, false
	m.act(Action{Recheck: build, Why: "make sure that build " + fleet.Short(build) + " is untouched since it was read"})
	return true
}

// Rechecked takes the result of a Recheck.
func (m *Machine) Rechecked(build string, untouched bool) {
	if c := m.check(build); c != nil && untouched {
		c.running = false
	} else {
		m.forgetCheck(c)
	}
}
