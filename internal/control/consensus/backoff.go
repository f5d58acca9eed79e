package consensus

import "time"

// A candidate and its voter each make three writes, and a vote that comes after the candidate's timeout is wasted. On slow disks no
// election would ever be won, so the timeout grows while elections keep failing.

const (
	// After promptElections terms in a row without a leader, each further one doubles the timeout, up to maxDoublings times.
	promptElections, maxDoublings = 2, 3
	maxElectionTimeout            = electionTimeout << maxDoublings
	// If no term has begun for forgetElectionsAfter, it is a majority that is lacking, and not time.
	forgetElectionsAfter = 4 * maxElectionTimeout
)

// An electionBackoff counts the terms that have begun since there was a leader.
type electionBackoff struct {
	term       uint64
	began      time.Time
	leaderless int
}

// timeout notes the present term, and returns how long a candidate should wait for votes.
func (b *electionBackoff) timeout(now time.Time, term uint64, hasLeader bool) time.Duration {
	if term != b.term {
		b.term, b.began = term, now
		b.leaderless++
	}
	if hasLeader || now.Sub(b.began) > forgetElectionsAfter {
		b.leaderless = 0
	}
	return electionTimeout << min(max(b.leaderless-promptElections, 0), maxDoublings)
}
