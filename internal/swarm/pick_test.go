package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestWhatALateGatewayHasIsImportedAgainOnlyIfItMatters(t *testing.T) {
	const chunkBytes, piecesPerSecond = 1 << 16, 100
	for name, c := range map[string]struct {
		missing, doubtful int
		imported          bool
	}{
		"with much else to fetch":    {1024, 64, false},
		"near the end":               {128, 64, true},
		"when it claims to have all": {1024, 1024, true},
	} {
		n := NewNode(&api.Node{Name: "self", Region: "here", Rack: "a"})
		seats := slices.Repeat([]string{"self"}, lanes)
		n.SetNeighbourhood(0, &api.Neighbourhood{Service: "search", Doors: seats, Gateways: seats})
		n.Want(0, "search", []*api.Stage{{Build: someBuild}})
		n.Described(0, someBuild, c.missing, chunkBytes)
		n.Opened(0, someBuild, "", nil)
		n.pace.rate = piecesPerSecond * chunkBytes

		late := n.Connected(0, &api.Node{Name: "late", Region: "here", Rack: "b"})
		late.restUntil = time.Minute
		for word, all := range allPieces(c.doubtful) {
			n.Receive(0, late, Note{Kind: Have, Slot: 1, Span: Span{uint32(word), all}})
		}
		abroad := n.Connected(0, &api.Node{Name: "abroad", Region: "there"})
		n.Receive(0, abroad, Note{Kind: Have, Slot: 1, Span: spanOf(0)})
		n.Step(time.Millisecond)
		if _, _, asked := abroad.Expected(); asked != c.imported {
			t.Errorf("%s, the piece is asked for across the WAN: %v", name, asked)
		}
	}
}
