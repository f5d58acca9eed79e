package swarm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestWhatALateGatewayHasIsImportedAgainOnlyIfItMatters(t *testing.T) {
	const chunkBytes, piecesPerSecond = 1 << 16, 100
	for name, c := range map[string]struct {
		missing, onlyOnDistrusted int
		imported                  bool
	}{
		"with much else to fetch":    {1024, 64, false},
		"near the end":               {128, 64, true},
		"when it claims to have all": {1024, 1024, true},
	} {
		n := NewNode(&api.Node{Name: "self", Region: "here", Rack: "a"})
		owners := slices.Repeat([]string{"self"}, stripes)
		n.SetNeighbourhood(0, &api.Neighbourhood{Service: "search", RackGateways: owners, Gateways: owners})
		n.Want(0, "search", []*api.Stage{{Build: someBuild}})
		n.Described(0, someBuild, c.missing, chunkBytes)
		n.Opened(0, someBuild, "", nil)
		n.est.rate = piecesPerSecond * chunkBytes

		timedOut := n.Connected(0, &api.Node{Name: "late", Region: "here", Rack: "b"})
		timedOut.distrustedUntil = time.Minute
		for word, all := range allPieces(c.onlyOnDistrusted) {
			n.Receive(0, timedOut, Message{Kind: Have, Slot: 1, Span: Span{uint32(word), all}})
		}
		abroad := n.Connected(0, &api.Node{Name: "abroad", Region: "there"})
		n.Receive(0, abroad, Message{Kind: Have, Slot: 1, Span: spanOf(0)})
		n.Step(time.Millisecond)
		if _, _, requested := abroad.Expected(0); requested != c.imported {
			t.Errorf("%s, the piece is asked for across the WAN: %v", name, requested)
		}
	}
}

func TestALargeBuildDoesNotStarveASmallOne(t *testing.T) {
	const bytesPerSecond, smallBytes = 6 << 20, 2 << 20
	n, now := NewNode(&api.Node{Name: "self"}), Time(0)
	var mates []*Peer
	for _, name := range []string{"a", "b", "c"} {
		mates = append(mates, n.Connected(now, &api.Node{Name: name}))
	}
	want := func(service, id string, pieces, chunkBytes int) {
		n.Want(now, service, []*api.Stage{{Build: id}})
		n.Described(now, id, pieces, chunkBytes)
		n.Opened(now, id, "", nil)
		for _, p := range mates {
			for word, all := range allPieces(pieces) {
				n.Receive(now, p, Message{Kind: Have, Slot: n.lastSlot, Span: Span{uint32(word), all}})
			}
		}
	}
	// The host's own link is the limit, and carries the oldest request's answer next.
	carryOne := func() {
		n.Step(now)
		owing := slices.DeleteFunc(slices.Clone(mates), func(p *Peer) bool { return len(p.requests) == 0 })
		p := slices.MinFunc(owing, func(p, o *Peer) int { return cmp.Compare(p.requests[0].at, o.requests[0].at) })
		number := p.requests[0].number
		id, piece, _ := p.Expected(number)
		bytes := n.builds[id].chunkBytes
		now += Time(bytes) * time.Second / bytesPerSecond
		n.Holds(now, id, piece, true)
		n.Answered(now, p, number, Stored, bytes)
	}

	want("bulk", someBuild, 2048, 128<<10)
	for now < 3*time.Second {
		carryOne()
	}
	small, since := strings.Repeat("cd", hashBytes), now
	want("mail", small, smallBytes>>14, 1<<14)
	for n.builds[small].lacks > 0 {
		carryOne()
	}
	if took, fair := now-since, 2*smallBytes*time.Second/bytesPerSecond; took > 2*fair {
		t.Errorf("the small build took %v, and half the link carries it in %v", took, fair)
	}
}

// fetching returns a node that is its rack's only rack gateway and has the first half of a build of 1024 pieces, at 100 a second.
func fetching(quiet ...string) *Node {
	n, owners := NewNode(&api.Node{Name: "self", Region: "here", Rack: "a"}), slices.Repeat([]string{"self"}, stripes)
	n.SetNeighbourhood(0, &api.Neighbourhood{Service: "search", RackGateways: owners, Quiet: quiet})
	n.Want(0, "search", []*api.Stage{{Build: someBuild}})
	n.Described(0, someBuild, 1024, 1<<16)
	n.Opened(0, someBuild, "", slices.Repeat([]bool{true}, 512))
	n.est.rate = 100 << 16
	return n
}

// offer makes the peer announce pieces at the start and at the end of the build.
func offer(n *Node, p *Peer, first int) {
	for word, all := range allPieces(first) {
		n.Receive(0, p, Message{Kind: Have, Slot: 1, Span: Span{uint32(word), all}})
	}
	n.Receive(0, p, Message{Kind: Have, Slot: 1, Span: spanOf(1023)})
}

func TestAQuietNeighbourIsAskedOnlyIfItMayBeHoldingThingsUp(t *testing.T) {
	for name, c := range map[string]struct {
		ours, theirs int
		requested    bool
	}{
		"level with us": {512, 512, false},
		"far behind":    {512, 64, true},
		"near the end":  {1020, 1020, true},
	} {
		n := fetching("mate")
		n.Opened(0, someBuild, "", slices.Repeat([]bool{true}, c.ours))
		mate := n.Connected(0, &api.Node{Name: "mate", Region: "here", Rack: "a"})
		offer(n, mate, c.theirs)
		n.Step(time.Millisecond)
		if _, _, requested := mate.Expected(0); requested != c.requested {
			t.Errorf("%s, it is asked: %v", name, requested)
		}
	}
}

func TestARackThatLagsIsAskedLaterButIsAsked(t *testing.T) {
	for progress, atOnce := range map[uint64]bool{512: true, 400: false} {
		n := fetching()
		rackGateway := n.Connected(0, &api.Node{Name: "rack gateway", Region: "here", Rack: "b"})
		n.Receive(0, rackGateway, Message{Kind: Watch, Slot: 1, Span: Span{Bits: isRackGateway | isReady}, Subject: &Subject{Build: someBuild}})
		n.Receive(0, rackGateway, Message{Kind: Progress, Slot: 1, Span: Span{Bits: progress}})
		offer(n, rackGateway, 0)
		for _, now := range []Time{time.Millisecond, 2 * time.Second} {
			n.Step(now)
			if _, _, requested := rackGateway.Expected(0); requested != (atOnce || now > time.Second) {
				t.Errorf("a rack that has %d pieces to our 512 is asked after %v: %v", progress, now, requested)
			}
		}
	}
}

func TestBuildsThatNobodyHasDoNotKeepOthersWaiting(t *testing.T) {
	for name, test := range map[string]struct {
		dead   int
		stored bool
		within Time
	}{
		"a build that a store has goes first": {5000, true, 0},
		"any other gets its turn":             {100, false, 15 * time.Second},
	} {
		n := NewNode(&api.Node{Name: "self", Role: api.Role_ROLE_STORE})
		dead := make([][]*api.Stage, 100)
		for i := range test.dead {
			dead[i%len(dead)] = append(dead[i%len(dead)], &api.Stage{Build: fmt.Sprintf("%064x", i)})
		}
		for i, stages := range dead {
			n.Want(0, fmt.Sprint("api", i), stages)
		}
		n.Want(0, "web", []*api.Stage{{Build: someBuild, Stored: test.stored}})
		for now := Time(0); n.builds[someBuild] == nil; now += 100 * time.Millisecond {
			if n.Step(now); now >= test.within || len(n.downloads) > maxDownloads {
				t.Fatalf("%s: after %v it is not among the %d downloads", name, now, len(n.downloads))
			}
		}
	}
}
