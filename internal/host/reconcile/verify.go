package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// verifiedFor is how long a verification stays valid. It is the same for a build of any size, because a disk can damage
// a file at any time and leave no other trace.
const verifiedFor = 2 * time.Second

// A verification is the latest check of the files of one build.
type verification struct {
	build   string
	running bool
	began   time.Duration
	expires time.Duration // when a verification that passed stops being valid
	err     error
	retryAt time.Duration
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
	c.running, c.began = true, m.now
	m.act(Action{Verify: build, Why: "verify build " + fleet.Short(build) + ": " + why})
}

// Verified takes the result of a Verify.
func (m *Machine) Verified(now time.Duration, build string, err error) {
	if c := m.verificationOf(build); c != nil {
		c.running, c.err = false, err
		c.expires = now + verifiedFor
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
