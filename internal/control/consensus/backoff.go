package consensus

import (
	"sync"
	"time"
)

// A candidate and its voter each make three writes, and a vote that comes after the candidate's timeout is wasted. On slow disks no
// election would ever be won, so the timeout grows while elections keep failing. It passes maxElectionTimeout only if a vote
// has been seen to take longer.

const (
	// After promptElections terms in a row without a leader, each further one doubles the timeout, up to maxDoublings times.
	promptElections, maxDoublings = 2, 3
	maxElectionTimeout            = electionTimeout << maxDoublings
	// If no term has begun for forgetElectionsAfter, it is a majority that is lacking, and not time.
	forgetElectionsAfter = 4 * maxElectionTimeout
	// writesPerVote counts the six writes, and one that is ahead of them.
	writesPerVote = 7
	maxVoteTime   = writesPerVote * maxSlowWriteTime
)

// An electionBackoff counts the terms that have begun since there was a leader.
type electionBackoff struct {
	mu         sync.Mutex
	term       uint64
	began      time.Time
	leaderless int
	// slowest is the longest wait since then, from standing for election until a voter's answer.
	slowest time.Duration
}

// noteVote notes how long a vote took, even if it came too late to count.
func (b *electionBackoff) noteVote(took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slowest = max(b.slowest, min(took, maxVoteTime))
}

// timeout notes the present term, and returns how long a candidate should wait for votes.
func (b *electionBackoff) timeout(now time.Time, term uint64, hasLeader bool) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if term != b.term {
		b.term, b.began = term, now
		b.leaderless++
	}
	if hasLeader || now.Sub(b.began) > forgetElectionsAfter+2*b.slowest {
		b.leaderless, b.slowest = 0, 0
	}
	if doublings := max(b.leaderless-promptElections, 0); doublings <= maxDoublings {
		return electionTimeout << doublings
	}
	return max(maxElectionTimeout, b.slowest)
}
