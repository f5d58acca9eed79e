package aggregate

import (
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// The first change after a quiet spell goes up at once. These are the least gaps after that, and they are what keeps
// the leader's work in proportion to relays and not to hosts.
const (
	batchGap   = 5 * time.Millisecond
	summaryGap = 10 * time.Millisecond
	// Each is longer by this in a large fan-in, where a batch or a summary stands for hundreds of hosts.
	fanInGap  = 25 * time.Millisecond
	casualGap = 250 * time.Millisecond
	// A large summary is followed by a longer gap, so that summaries take 10 Mbit/s at most.
	gapPerByte = 800 * time.Nanosecond
)

// Never is when a message is due if there is nothing to say.
const Never = time.Duration(math.MaxInt64)

// A Leader is one session with a controller that says that it leads. Two can overlap, around a failover.
type Leader struct {
	term    uint64
	heard   bool
	heardAt time.Duration

	news           urgency
	presentChanged bool
	changed        map[*service]bool
	summarisedAt   time.Duration
	nextSummary    time.Duration

	proofs    []*api.ProofBatch
	nextBatch time.Duration
}

// Link adds a session. It is told nothing before its first message, which brings the goals that the sums need.
func (r *Relay) Link() *Leader {
	l := &Leader{news: urgent, presentChanged: true, changed: map[*service]bool{}}
	for _, s := range r.services {
		l.changed[s] = true
	}
	r.leaders = append(r.leaders, l)
	return l
}

// Unlink ends a session.
func (r *Relay) Unlink(l *Leader) {
	r.leaders = slices.DeleteFunc(r.leaders, func(other *Leader) bool { return other == l })
	r.challenges = slices.DeleteFunc(r.challenges, func(c *challenge) bool { return c.leader == l })
	r.recallAsks()
}

// newest returns the session that is likeliest to be able to grant, or nil if there is none.
func (r *Relay) newest() *Leader {
	var newest *Leader
	for _, l := range r.leaders {
		if l.heard && (newest == nil || l.term >= newest.term) {
			newest = l
		}
	}
	return newest
}

func (r *Relay) hearsLeader(now time.Duration) bool {
	return slices.ContainsFunc(r.leaders, func(l *Leader) bool {
		return !r.Deposed(l) && l.heard && now-l.heardAt <= fleet.LinkTimeout
	})
}

// Deposed reports whether a later leader has been heard. What this one signed still stands, but its opinions do not.
func (r *Relay) Deposed(l *Leader) bool { return l.term < r.term }

// FromLeader takes a leader's message. An error is about parts that were left out; the rest has been taken.
func (r *Relay) FromLeader(now time.Duration, l *Leader, m *api.FromLeader) error {
	l.term, l.heard, l.heardAt = max(l.term, m.Term), true, now
	r.term = max(r.term, l.term)

	var problems []error
	if m.MemberList != nil {
		problems = append(problems, r.AdoptMemberList(m.MemberList))
	}
	problems = append(problems, r.fleet.update(m.Directory))
	for _, goal := range m.Goals {
		problems = append(problems, r.adoptGoal(goal))
	}
	for _, reply := range m.Grants {
		problems = append(problems, r.takeGrant(reply))
	}
	r.issuePermits()
	r.recallAsks()
	if !r.Deposed(l) {
		if m.AbsentHosts != nil {
			problems = append(problems, r.fleet.setAbsent(m.AbsentHosts))
		}
		for _, c := range m.Challenges {
			r.takeChallenge(now, l, c)
		}
	}
	return errors.Join(problems...)
}

// Due returns when ToLeader will next have something, as things stand. That may be in the past, or Never.
func (r *Relay) Due(l *Leader) time.Duration { return min(r.batchDue(l), l.summaryDue()) }

func (r *Relay) batchDue(l *Leader) time.Duration {
	if len(l.proofs) > 0 || len(r.waiting) > 0 && l == r.newest() {
		return l.nextBatch
	}
	return Never
}

func (l *Leader) summaryDue() time.Duration {
	switch {
	case !l.heard || l.news == none:
		return Never
	case l.news == casual:
		return max(l.nextSummary, l.summarisedAt+casualGap)
	default:
		return l.nextSummary
	}
}

// ToLeader returns what is due for a leader, or nil. The driver sends the beats in between.
func (r *Relay) ToLeader(now time.Duration, l *Leader) *api.ToLeader {
	if now < r.Due(l) {
		return nil
	}
	m, longer := &api.ToLeader{}, fleet.ForFanIn(uint32(len(r.hosts)), fanInGap)
	if now >= r.batchDue(l) {
		if l == r.newest() {
			m.Asks = r.batchAsks(l)
		}
		m.Proofs, l.proofs, l.nextBatch = l.proofs, nil, now+batchGap+longer
	}
	if now >= l.summaryDue() {
		m.Summary = r.summarise(l)
		l.summarisedAt = now
		l.nextSummary = now + longer + max(summaryGap, gapPerByte*time.Duration(proto.Size(m.Summary)))
	}
	return m
}

func (r *Relay) summarise(l *Leader) *api.Summary {
	summary := &api.Summary{}
	if l.presentChanged {
		summary.PresentHosts = fleet.EncodeHosts(r.present)
	}
	for _, s := range r.services {
		if l.changed[s] {
			summary.Aggregates = append(summary.Aggregates, s.sum.aggregate(s.goal))
		}
	}
	l.news, l.presentChanged = none, false
	clear(l.changed)
	return summary
}
