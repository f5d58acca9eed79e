package reconcile

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// verifiedFor is how long a verification stays valid. It is the same for a build of any size, because a disk can damage
// a file at any time and leave no other trace.
const verifiedFor = 2 * time.Second

// A verifier says whether a build's files have just been read back and found whole.
type verifier struct {
	*situation
	verifications []*verification
	lastUsed      *verification // the one on which the last start relied
	verifyTakes   time.Duration // how long the last verification that passed took
}

// A verification is the latest check of the files of one build.
type verification struct {
	build   string
	running bool
	began   time.Duration
	doubted time.Duration // when the last one began that had to read every byte
	expires time.Duration // when a verification that passed stops being valid
	err     error
	retryAt time.Duration
}

// maxVerifications is more than the releases that a goal and the memory can name. Each of a program's reads adds one.
const maxVerifications = 8

func (v *verifier) verificationOf(build string) *verification {
	if i := slices.IndexFunc(v.verifications, func(c *verification) bool { return c.build == build }); i >= 0 {
		return v.verifications[i]
	}
	return nil
}

func (v *verifier) forgetVerification(c *verification) {
	v.lastUsed = c
	v.verifications = slices.DeleteFunc(v.verifications, func(d *verification) bool { return d == c })
}

func (v *verifier) verify(build string, doubted bool, why string) {
	c := v.verificationOf(build)
	switch {
	case c == nil:
		isFull := len(v.verifications) >= maxVerifications+len(v.assigned.Release.GetRun().GetReads())
		if i := slices.IndexFunc(v.verifications, func(c *verification) bool { return !c.running }); i >= 0 && isFull {
			v.verifications = slices.Delete(v.verifications, i, i+1)
		}
		c = &verification{build: build}
		v.verifications = append(v.verifications, c)
	case c.running || !v.reached(c.retryAt):
		return
	}
	c.running, c.began = true, v.now
	if doubted {
		c.doubted = v.now
	}
	v.act(Action{Verify: build, Doubted: doubted, Why: "verify build " + fleet.Short(build) + ": " + why})
}

// Verified takes the result of a Verify.
func (v *verifier) Verified(now time.Duration, build string, err error) {
	if c := v.verificationOf(build); c != nil {
		c.running, c.err = false, err
		c.expires = now + verifiedFor
		if err == nil {
			v.verifyTakes = now - c.began
		}
		// A damaged build is verified again once its chunks have been refetched. Any other error needs a pause, or it
		// would be retried in a tight loop.
		if err != nil && v.Holding(build).Whole {
			c.retryAt = now + diskRetry
		}
	}
}

// damagedAt reports whether damaged files may have caused a failure. Known is false until the build has been verified
// after the failure, which the restart needs anyway.
func (v *verifier) damagedAt(build string, failure time.Duration) (damaged, known bool) {
	held, c := v.Holding(build), v.verificationOf(build)
	switch {
	case held.Scanning:
		return false, false
	case !held.Whole:
		return true, true
	case c == nil || c.running || c.doubted < failure:
		v.verify(build, true, "it has failed, perhaps through damage")
		return false, false
	}
	return c.err != nil, true
}
