package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

const (
	// verifiedFor is how long a verification stays valid, if the build was read because it was about to be started.
	verifiedFor = 2 * time.Second

	// A prefetched build of at least readAheadBytes is verified as soon as it has arrived, because reading it would hold up
	// every wave. That verification stays valid for readAheadFor, provided that the files are not written to. Only damage
	// that bypasses the file system can go unseen for that long. Smaller builds are quick to read, and do not take this risk.
	readAheadBytes = 1e9
	readAheadFor   = 5 * time.Minute
)

// A verification is the latest check of the files of one build.
type verification struct {
	build   string
	running bool
	began   time.Duration
	expires time.Duration // when a verification that passed stops being valid
	err     error
	retryAt time.Duration
	// ahead means that the build was read before it was needed, and its files have not been rechecked since.
	ahead bool
}

// maxVerifications is more than the releases that a goal and the memory can name.
const maxVerifications = 8

func (m *Machine) verificationOf(build string) *verification {
	if i := slices.IndexFunc(m.verifications, func(c *verification) bool { return c.build == build }); i >= 0 {
		return m.verifications[i]
	}
	return nil
}

func (m *Machine) forgetVerification(c *verification) {
	m.verifications = slices.DeleteFunc(m.verifications, func(d *verification) bool { return d == c })
}

func (m *Machine) verify(build, why string) {
	c := m.verificationOf(build)
	switch {
	case c == nil:
		if i := slices.IndexFunc(m.verifications, func(c *verification) bool { return !c.running }); i >= 0 && len(m.verifications) >= maxVerifications {
			m.verifications = slices.Delete(m.verifications, i, i+1)
		}
		c = &verification{build: build}
		m.verifications = append(m.verifications, c)
	case c.running || !m.reached(c.retryAt):
		return
	}
	c.running, c.began, c.ahead = true, m.now, false
	m.act(Action{Verify: build, Why: "verify build " + fleet.Short(build) + ": " + why})
}

// Verified takes the result of a Verify.
func (m *Machine) Verified(now time.Duration, build string, err error) {
	if c := m.verificationOf(build); c != nil {
		c.running, c.err = false, err
		c.expires = now + verifiedFor
		if c.ahead {
			c.expires = now + readAheadFor
		}
		if err == nil {
			m.verifyTakes = now - c.began
		}
		// A damaged build is verified again once its chunks have been refetched. Any other error needs a pause, or it
		// would be retried in a tight loop.
		if err != nil && m.Holding(build).Whole {
			c.retryAt = now + diskRetry
		}
	}
}

// readAhead verifies each large prefetched build once, when it has arrived. It leaves the disk alone while nothing healthy
// is serving, and skips the builds that the host has already run or is about to start.
func (m *Machine) readAhead() {
	if !m.served() {
		return
	}
	for _, prefetch := range m.prefetches() {
		build := prefetch.Build
		inUse := build == m.want.GetBuild() || build == m.serving().Release.Build || build == m.stable().GetBuild()
		if prefetch.SizeBytes >= readAheadBytes && !inUse && m.verificationOf(build) == nil && m.Holding(build).Whole {
			m.verify(build, "it is large, and was prefetched for a later wave")
			m.verificationOf(build).ahead = true
		}
	}
}

// mustRecheck is the last step before a start. If the build was read ahead, it has the driver make sure that nothing
// has been written to it since. The start must then follow as promptly as it would after an ordinary verification.
func (m *Machine) mustRecheck(build string) bool {
	c := m.verificationOf(build)
	if c == nil || !c.ahead {
		return false
	}
	c.running, c.ahead = true, false
	c.expires = min(c.expires, m.now+verifiedFor)
	m.act(Action{Recheck: build, Why: "make sure that build " + fleet.Short(build) + " is untouched since it was read"})
	return true
}

// Rechecked takes the result of a Recheck.
func (m *Machine) Rechecked(build string, untouched bool) {
	if c := m.verificationOf(build); c != nil && untouched {
		c.running = false
	} else {
		m.forgetVerification(c)
	}
}
