package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/clock"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

const (
	// A relay that leaves a report unanswered for this long is dead. With fleet.ReportEvery it is less than
	// fleet.ReportLife, so in a small fan-in the host is at the next relay before the leader misses it.
	answerTimeout = fleet.ReportAckTimeout
	writeTimeout  = time.Second

	// The pause before dialling again doubles with each failure.
	firstRedial, maxRedial = 100 * time.Millisecond, 2 * time.Second
	// How long a relay may be leaderless. It outlasts an election, and doubles while moving does not help.
	firstPatience, maxPatience = 4 * time.Second, 30 * time.Second
	// A host whose clients are waiting moves on sooner.
	strandedPatience = 2 * time.Second
	// How long a host stays away from its own relay. It doubles while that one stays broken.
	firstExile, maxExile = 15 * time.Second, 5 * time.Minute
	// The controllers get about a thousand calls a second from 120,000 hosts that can reach no relay.
	memberListGapPerHost, maxMemberListGap = 20 * time.Millisecond, 10 * time.Minute
	// A relay that is slow may only be busy, and if its thousands of hosts all left, their handshakes would make the next
	// one slower still. So each waits out the ack interval, and then a share of this, drawn afresh for each connection.
	maxHesitation = 7 * time.Second
	// If one relay hangs up and the next refuses, they may all be restarting. A large fan-in gives them this part of its
	// hesitation and then starts again with its own, which spreads the handshakes, and saves another to come home.
	restartShare = 4
	// Going home is never urgent, and when every relay has restarted, the whole fleet has it to do.
	hesitationsInExile = 10
	// overlap keeps the old relay's count of the host until the new one's has reached the leader.
	overlap = 500 * time.Millisecond
)

// A link is the host's connection to one relay at a time. Its times are on the boot clock.
type link struct {
	conn     *wire.Conn
	since    time.Duration
	servedAt time.Duration // when the host was last seen not to be stranded
	moveAt   time.Duration // when to give up on a relay that is leaderless; zero if it is not
	homeAt   time.Duration // when to look for a better one
	trials   int           // as given to dial, until the host has had a good answer
	share    float64       // of the hesitation
	fanIn    atomic.Uint32 // the most hosts that a relay has said it has
	gap      *atomic.Int64 // between reports on this connection

	dialling     context.CancelFunc // nil unless it is
	dialAt       time.Duration
	mayBeRestart bool          // the relay of a large fan-in has hung up, and no other has been tried
	memberListAt time.Duration // when the controllers may next be asked for other relays
	// shunned are the relays that have failed, the latest last. They are tried after all others.
	shunned                 []string
	failures, moves, exiles int
}

// tendLink dials if there is no connection, or a reason to want another. It returns when to look again.
func (c *control) tendLink() time.Duration {
	l, now := &c.link, clock.Boot()
	if l.dialling != nil {
		return never
	}
	if now < l.dialAt {
		return l.dialAt
	}
	if !slices.ContainsFunc(c.services, func(s *service) bool { return s.machine.Stranded() }) {
		l.servedAt = now
	}
	// Among thousands, permits are late for all at once. Their moving would only make them later.
	stranded := now > l.servedAt && now > max(l.since+strandedPatience, l.servedAt)+l.hesitation(l.share)
	switch {
	case l.conn == nil && l.mayBeRestart:
		relays := c.relays()
		c.dial(relays[:min(len(relays), 1)], 0)
	case l.conn == nil:
		c.dial(c.relays(), 0)
	case l.trials > 0 && l.moveAt != 0:
		l.shun(l.conn.Peer().Name)
		c.dial(c.relaysBeforeMine(), l.trials-1)
	case stranded || l.moveAt != 0 && now >= l.moveAt:
		// What keeps one relay from the leader is likely to keep its whole region. One that is only slow says nothing of it.
		for _, r := range c.relays() {
			if l.moveAt != 0 && r.Region == l.conn.Peer().Region {
				l.shun(r.Name)
			}
		}
		l.moves++
		l.shun(l.conn.Peer().Name)
		c.dial(c.relaysBeforeMine(), 0)
	case now >= l.homeAt:
		l.homeAt, l.shunned = now+l.exile(), nil
		if better := c.relaysBeforeMine(); len(better) == 0 {
			l.exiles = 0
		} else if l.moveAt != 0 {
			l.exiles++
			c.dial(better, 1) // With no working relay to come back to, there may be no leader to find.
		} else {
			l.exiles++
			c.dial(better, len(better))
		}
	}
	if l.dialling != nil {
		return never
	}
	return earliest(l.moveAt, l.homeAt)
}

func (c *control) relays() []*api.Node {
	return preferredRelays(c.Identity.Node(), c.Identity.Servers(api.Role_ROLE_RELAY), c.link.shunned)
}

func (c *control) relaysBeforeMine() []*api.Node {
	relays := c.relays()
	if i := slices.IndexFunc(relays, func(r *api.Node) bool { return r.Name == c.link.conn.Peer().Name }); i >= 0 {
		return relays[:i]
	}
	return relays
}

// dial keeps the present connection, if there is one, until another has been made. With trials, the host has left a working
// relay by choice, and puts up with no leaderless one until it has tried that many.
func (c *control) dial(relays []*api.Node, trials int) {
	l := &c.link
	ctx, cancel := context.WithCancel(c.ctx)
	l.dialling = cancel
	askForMemberList := trials == 0 && (len(relays) == 0 || l.failures > 0) && clock.Boot() >= l.memberListAt
	if askForMemberList {
		c.putOffMemberList()
	}
	go func() {
		defer cancel()
		conn, err := dialFirst(ctx, c.Identity, relays, l.hesitation(rand.Float64()))
		if err != nil && askForMemberList {
			err = errors.Join(err, refreshMemberList(ctx, c.Identity))
		}
		if !c.post(func() { c.dialled(conn, err, trials) }) && conn != nil {
			conn.Close()
		}
	}()
}

// putOffMemberList keeps the whole fleet from calling the controllers when it loses its relays. A host's number is the
// fleet's size when it enrolled, so in a small fleet nobody waits for long.
func (c *control) putOffMemberList() {
	spread := min(time.Duration(c.Identity.Node().Number)*memberListGapPerHost, maxMemberListGap)
	c.link.memberListAt = clock.Boot() + rand.N(time.Second+spread)
}

func (c *control) dialled(conn *wire.Conn, err error, trials int) {
	l, now := &c.link, clock.Boot()
	l.dialling = nil
	if err != nil && l.mayBeRestart {
		l.mayBeRestart, l.shunned, l.dialAt = false, nil, now+l.hesitation(l.share)/restartShare
		return
	}
	if err != nil {
		if l.failures == 1 && trials == 0 {
			c.Log.Warn("no relay can be reached; still trying", "error", err)
		}
		l.trials = min(l.trials, trials)
		l.pause()
		return
	}
	c.Log.Info("connected", "relay", conn.Peer().Name)
	if old := l.conn; old != nil {
		time.AfterFunc(overlap, func() { old.Close() })
	}
	l.conn, l.since, l.share, l.moveAt, l.trials, l.mayBeRestart = conn, now, rand.Float64(), 0, trials, false
	l.homeAt = now + l.exile()
	c.reports.sentAt, c.reports.mayRepeat = 0, false
	for _, s := range c.services {
		s.stir().Reconnected()
	}
	l.gap = new(atomic.Int64)
	l.gap.Store(int64(fleet.ReportEvery))
	go c.listen(conn, l.share, l.gap)
}

// listen relies on the relay's answering reports, but for an ack interval. The first is sent at once.
func (c *control) listen(conn *wire.Conn, share float64, gap *atomic.Int64) {
	defer conn.Close()
	for nextReport, wasPlain := time.Duration(0), false; ; {
		m := new(api.RelayToHost)
		_ = conn.SetReadDeadline(time.Now().Add(nextReport + answerTimeout + c.link.hesitation(share)))
		err := conn.Receive(m, fleet.MaxRelayToHostBytes)
		c.link.fanIn.Store(max(c.link.fanIn.Load(), m.FanIn))
		nextReport, m.FanIn = max(nextReport, fleet.ReportGap(m.FanIn)), 0
		gap.Store(int64(nextReport))

		// One bare answer after another is no news, and is nearly all that a host ever hears.
		plain := err == nil && proto.Size(m) == 0
		if !(plain && wasPlain) && !c.post(func() { c.received(conn, m, err) }) || err != nil {
			return
		}
		wasPlain = plain
	}
}

func (c *control) received(conn *wire.Conn, m *api.RelayToHost, err error) {
	l, now := &c.link, clock.Boot()
	if conn != l.conn {
		return
	}
	if err == nil {
		err = c.hear(m)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("it left a report unanswered for over %v", answerTimeout)
	}
	if err != nil {
		c.drop(err)
		return
	}
	c.reports.mayRepeat = c.reports.mayRepeat || m.TakesRepeats
	switch {
	case m.Leaderless && l.trials > 0:
		l.moveAt = now
	case m.Leaderless && l.moveAt == 0:
		l.moveAt = now + jittered(firstPatience, l.moves, maxPatience) + l.hesitation(l.share)
	case fleet.Reassures(m):
		l.moveAt, l.trials, l.failures, l.moves = 0, 0, 0, 0
	}
}

// send loses the message if there is no connection.
func (c *control) send(m *api.HostToRelay) {
	if conn := c.link.conn; conn != nil {
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout + c.link.hesitation(1)))
		if err := conn.Send(m); err != nil {
			c.drop(err)
		}
	}
}

func (c *control) drop(cause error) {
	l := &c.link
	c.Log.Warn("lost the relay", "relay", l.conn.Peer().Name, "error", cause)
	hungUp := errors.Is(cause, io.EOF) || errors.Is(cause, syscall.ECONNRESET) || errors.Is(cause, syscall.EPIPE)
	l.mayBeRestart = hungUp && l.failures == 0 && l.hesitation(0) > 0
	l.shun(l.conn.Peer().Name)
	l.pause()
	c.putOffMemberList()
	c.hangUp()
	if l.dialling != nil {
		l.dialling() // it was for a better relay, and now any will do
	}
}

func (c *control) hangUp() {
	if c.link.conn != nil {
		c.link.conn.Close()
		c.link.conn = nil
	}
}

// hesitation is how much longer than the least this host puts up with a poor relay.
func (l *link) hesitation(share float64) time.Duration {
	fanIn := l.fanIn.Load()
	return fleet.AckInterval(fanIn) + fleet.ForFanIn(fanIn, time.Duration(share*float64(maxHesitation)))
}

// exile is how long the host stays with this relay before it looks for a better.
func (l *link) exile() time.Duration {
	return jittered(firstExile, l.exiles, maxExile) + hesitationsInExile*l.hesitation(l.share)
}

func (l *link) pause() {
	l.dialAt = clock.Boot() + jittered(firstRedial, l.failures, maxRedial)/2
	l.failures++
}

func (l *link) shun(relay string) {
	l.shunned = append(slices.DeleteFunc(l.shunned, func(name string) bool { return name == relay }), relay)
}

// memberListChanged brings forward the search for a better relay: there may be a new one.
func (l *link) memberListChanged() {
	l.homeAt = min(l.homeAt, clock.Boot()+jittered(time.Second, 0, time.Second))
}

// jittered doubles base the given number of times, up to limit, and adds up to half as much again at random.
func jittered(base time.Duration, times int, limit time.Duration) time.Duration {
	d := min(base<<min(times, 16), limit)
	return d + rand.N(d/2)
}
