package transfer

import (
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/internal/distribution/cache"
	"github.com/fleetwave/fleetwave/internal/distribution/swarm"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

func TestABuildArrivesOnAnAddedLane(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	store, host := f.addStore("east"), f.addHost("west", "r0", cache.Options{})
	f.arrange(host)
	first, second := f.newBuild(1<<19), f.newBuild(1<<20)
	store.putAll(first)
	want(first, host)
	f.await(first, host)

	// The loopback is too near for the store to add a lane by itself. Its first lane is taken away, so that the new one
	// must carry on from the middle of the numbering.
	var l *link
	eventually(t, "the first lane to be idle", func() bool {
		store.mu.Lock()
		defer store.mu.Unlock()
		if l = store.contacts[host.node.Name].link; len(l.outbox.idle) == 0 {
			return false
		}
		l.peer.Node, l.outbox.idle, l.outbox.dialling = host.node, nil, 1
		return true
	})
	store.addLane(l)
	store.putAll(second)
	want(second, host)
	f.await(second, host)
	if l.isClosed() {
		t.Error("the build came over a new link")
	}
}

// lane dials a further connection for the link of that number, and reports whether the victim took it.
func (i impostor) lane(victim *member, link uint64) (conn *wire.Conn, taken bool) {
	conn = must(wire.Dial(i.t.Context(), i.id, victim.node, wire.Swarm))
	i.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	must(conn.Write(hello{forLane, link}.encode()))
	_, err := io.ReadFull(conn, make([]byte, 1))
	return conn, err == nil
}

func TestLanesAreLimitedAndBelongToALink(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	victim := f.addHost("east", "r0", cache.Options{})
	thief := f.impostor(victim)
	thief.await(swarm.Ping)
	if _, taken := thief.lane(victim, impostorsLink+1); taken {
		t.Error("it took a lane for a link that does not exist")
	}
	var last *wire.Conn
	for count := 1; count <= swarm.MaxLanes+1; count++ {
		thief.say(swarm.Message{Kind: swarm.Pong}) // It must not be dropped for its silence.
		conn, taken := thief.lane(victim, impostorsLink)
		if taken != (count <= swarm.MaxLanes) {
			t.Fatalf("lane %d: taken is %v", count, taken)
		} else if taken {
			last = conn
		}
	}

	answerToNothing := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, skipTo), 7)
	must(last.Write(binary.BigEndian.AppendUint32(answerToNothing, 0)))
	eventually(t, "the victim to hang up", func() bool {
		_, err := thief.control.Write(swarm.Message{Kind: swarm.Pong}.Append(nil))
		return err != nil
	})
}
