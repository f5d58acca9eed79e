package swarm

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

var someBuild = strings.Repeat("ab", hashBytes)

func encode(notes ...Message) (b []byte) {
	for _, n := range notes {
		b = n.Append(b)
	}
	return b
}

func FuzzParseNote(f *testing.F) {
	f.Add(encode(Message{Kind: Watch, Slot: 1, Subject: &Subject{Build: someBuild}}, Message{Kind: Ping}))
	f.Add(encode(Message{Kind: Have, Slot: 7, Span: Span{3, 5}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if msg, rest, err := ParseMessage(b); err == nil && !bytes.Equal(append(msg.Append(nil), rest...), b) {
			t.Fatalf("%+v is not what %x says", msg, b)
		}
	})
}

// Whatever a peer in its rack announces, and whether that peer then lies or says nothing, a host gets the build from an
// honest store.
func FuzzAHostilePeerCannotStopADownload(f *testing.F) {
	const pieces, everything = 100, ^uint64(0)
	watch := Message{Kind: Watch, Slot: 1, Span: Span{Bits: everything}, Subject: &Subject{someBuild, someBuild}}
	both := func(kind Kind) []byte {
		return encode(watch, Message{Kind: kind, Slot: 1, Span: Span{0, everything}},
			Message{Kind: kind, Slot: 1, Span: Span{1, everything}})
	}
	for _, kind := range []Kind{Have, Claim, Request, Lost, Progress, Spent, Unwatch} {
		for outcome := range byte(4) {
			f.Add(both(kind), outcome)
		}
	}
	f.Add(encode(Message{Kind: Have, Slot: 1, Span: Span{MaxPieces/64 - 1, everything}}), byte(0))

	f.Fuzz(func(t *testing.T, said []byte, outcome byte) {
		host := func(name string) *api.Node { return &api.Node{Name: name, Role: api.Role_ROLE_HOST} }
		n, now := NewNode(host("victim")), Time(0)
		owners := []string{"hostile", "victim", "hostile", "victim", "hostile", "victim", "hostile", "victim"}
		n.SetNeighbourhood(now, &api.Neighbourhood{Service: "search", RackGateways: owners, Gateways: owners})
		n.Want(now, "search", []*api.Stage{{Build: someBuild}})
		n.Described(now, someBuild, pieces, 1<<16)
		n.Opened(now, someBuild, "", nil)
		hostile := n.Connected(now, host("hostile"))
		store := n.Connected(now, &api.Node{Name: "store", Role: api.Role_ROLE_STORE})
		for word, all := range allPieces(pieces) {
			n.Receive(now, store, Message{Kind: Have, Slot: 1, Span: Span{uint32(word), all}})
		}

		for ; n.builds[someBuild].lacks > 0; now += 50 * time.Millisecond {
			if now > 5*time.Minute {
				t.Fatalf("%d pieces are still missing", n.builds[someBuild].lacks)
			}
			// It says the same again and again, and calls again whenever it is hung up on.
			for rest := said; ; {
				msg, after, err := ParseMessage(rest)
				if rest = after; err != nil {
					break
				}
				if n.Receive(now, hostile, msg) != nil {
					n.Disconnected(now, hostile)
					hostile = n.Connected(now, hostile.Node)
				}
			}
			n.Step(now)
			for len(hostile.requests) > 0 && outcome%4 != 0 {
				n.Answered(now, hostile, hostile.requests[0].number, []Outcome{Refused, Wrong, Undecodable}[outcome%4-1], 1)
			}
			for len(store.requests) > 0 {
				n.Holds(now, someBuild, int(store.requests[0].piece), true)
				n.Answered(now+time.Millisecond, store, store.requests[0].number, Stored, 1<<16)
			}
			if len(n.builds) > 1+MaxWatches {
				t.Fatalf("it remembers %d builds", len(n.builds))
			}
		}
	})
}

func TestAHostilePeerCannotStopAStore(t *testing.T) {
	const pieces, everything = 6400, ^uint64(0)
	says := func(kind Kind) (messages []Message) {
		for word := range uint32(pieces / 64) {
			messages = append(messages, Message{Kind: kind, Slot: 1, Span: Span{word, everything}})
		}
		return messages
	}
	for name, said := range map[string][]Message{
		"it has everything":       says(Have),
		"it will have everything": says(Claim),
		"it has spent the cap":    {{Kind: Spent, Slot: uint32(hashName("west")), Span: Span{Bits: math.MaxInt32}}},
	} {
		n, now := NewNode(&api.Node{Name: "east", Role: api.Role_ROLE_STORE, Region: "east"}), time.Second
		n.SetLimits(now, &api.Limits{WanMbit: 1000})
		n.Want(now, "search", []*api.Stage{{Build: someBuild}})
		n.Described(now, someBuild, pieces, 1<<14)
		n.Opened(now, someBuild, "", nil)
		west := n.Connected(now, &api.Node{Name: "west", Role: api.Role_ROLE_STORE, Region: "west"})
		for _, msg := range says(Have) {
			n.Receive(now, west, msg)
		}
		hostile := n.Connected(now, &api.Node{Name: "hostile", Role: api.Role_ROLE_HOST, Region: "east"})
		for ; n.builds[someBuild].lacks > 0; now += 10 * time.Millisecond {
			if now > 30*time.Second {
				t.Fatalf("%s, and %d pieces are still missing", name, n.builds[someBuild].lacks)
			}
			// It answers nothing, and connects afresh before anything is overdue.
			if now%(100*time.Millisecond) == 0 {
				n.Disconnected(now, hostile)
				hostile = n.Connected(now, hostile.Node)
				for _, msg := range said {
					n.Receive(now, hostile, msg)
				}
			}
			for n.Step(now); len(west.requests) > 0; {
				n.Holds(now, someBuild, int(west.requests[0].piece), true)
				n.Answered(now+time.Millisecond, west, west.requests[0].number, Stored, 1<<14)
			}
		}
	}
}

func TestAPeerThatAnswersSlowlyCannotHoldUpAStore(t *testing.T) {
	const pieces, everything = 6400, ^uint64(0)
	for _, gap := range []Time{20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second, 10 * time.Second} {
		n, now := NewNode(&api.Node{Name: "east", Role: api.Role_ROLE_STORE, Region: "east"}), time.Second
		n.Want(now, "search", []*api.Stage{{Build: someBuild}})
		n.Described(now, someBuild, pieces, 1<<20)
		n.Opened(now, someBuild, "", nil)
		offering := func(node *api.Node) *Peer {
			p := n.Connected(now, node)
			for word := range uint32(pieces / 64) {
				n.Receive(now, p, Message{Kind: Have, Slot: 1, Span: Span{word, everything}})
			}
			return p
		}
		west := offering(&api.Node{Name: "west", Role: api.Role_ROLE_STORE, Region: "west"})
		slow := offering(&api.Node{Name: "slow", Role: api.Role_ROLE_HOST, Region: "east"})
		answer := func(p *Peer) {
			if len(p.requests) > 0 {
				n.Holds(now, someBuild, int(p.requests[0].piece), true)
				n.Answered(now, p, p.requests[0].number, Stored, 1<<20)
			}
		}
		// The other store alone would take 32 s.
		for ; n.builds[someBuild].lacks > 0; now += 5 * time.Millisecond {
			if now > 90*time.Second {
				t.Fatalf("with an answer every %v, %d pieces are still missing", gap, n.builds[someBuild].lacks)
			}
			if answer(west); now%gap == 0 {
				answer(slow)
			}
			n.Step(now)
		}
	}
}
