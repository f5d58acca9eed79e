package swarm

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A neighbourhood comes from a relay and is not signed. A host must survive any, even one that arrives in the middle of
// a download.
func FuzzNeighbourhood(f *testing.F) {
	for _, owners := range []string{"", "me", "a b c d e f g h", "a a a a a a a me", "me me me me me me me me me"} {
		names := strings.Fields(owners)
		seed, _ := proto.Marshal(&api.Neighbourhood{
			RackGateways: names, Gateways: names, RegionHosts: 1<<32 - 1, Neighbours: []*api.Node{{}, {Name: "me"}},
		})
		f.Add(seed, seed[:0])
		f.Add(seed[:0], seed)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n, build, now := NewNode(&api.Node{Name: "me", Role: api.Role_ROLE_HOST, Region: "r"}), strings.Repeat("ab", 32), Time(0)
		n.Want(now, "s", []*api.Stage{{Build: build}})
		n.Described(now, build, 64, 1<<16)
		n.Opened(now, build, "", nil)
		for _, node := range []*api.Node{
			{Name: "a", Region: "r"}, {Name: "b", Region: "r", Rack: "other"}, {Name: "c", Region: "far"},
		} {
			p := n.Connected(now, node)
			n.Receive(now, p, Message{Kind: Watch, Slot: 1, Span: Span{Bits: ^uint64(0) >> 61}, Subject: &Subject{Build: build}})
			n.Receive(now, p, Message{Kind: Have, Slot: 1, Span: Span{Bits: 0xffff << (16 * len(n.peers))}})
		}
		for _, data := range [][]byte{first, second} {
			if place := new(api.Neighbourhood); proto.Unmarshal(data, place) == nil {
				place.Service = "s"
				n.SetNeighbourhood(now, place)
			}
			for range 3 {
				now += 5 * time.Second
				n.Step(now)
				n.Neighbours()
			}
		}
	})
}
