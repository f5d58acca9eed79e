package aggregate

import (
	"math"
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// Whoever has the fleet's old key can sign any version.
func TestHostsHearOfNewKeysWhateverVersionTheOldOnesSigned(t *testing.T) {
	b := newBench(t)
	h := b.join(1, "eu")
	for i, step := range []struct {
		version    uint64
		generation uint32
		passedOn   bool
	}{
		{7, 0, true}, {6, 0, false}, {math.MaxUint64, 0, true},
		{8, 1, true}, {math.MaxUint64, 0, false}, {9, 1, true},
	} {
		memberList := sign(&api.MemberList{Version: step.version, Keys: &api.Keys{Generation: step.generation}})
		b.must(b.AdoptMemberList(memberList))
		if passedOn := b.ToHost(b.now, h).GetMemberList() == memberList; passedOn != step.passedOn {
			t.Errorf("member list %d, %+v: passed on is %v", i, step, passedOn)
		}
	}
}
