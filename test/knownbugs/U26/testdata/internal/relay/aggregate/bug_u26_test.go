package aggregate

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestBugU26CopiesGoUnnoticedForTheirFirstSeconds(t *testing.T) {
	b := newBench(t)
	for second := range uint64(8) {
		b.pass(time.Second)
		report := &api.Report{Number: 1, Run: 1 + second%2, Machine: []string{"original", "copy"}[second%2]}
		b.must(b.FromHost(b.now, b.join(1, "us"), &api.HostToRelay{Report: report}))
	}
	if len(b.cloned) == 0 {
		t.Error("two machines have taken four turns each on one identity, and nothing has been found")
	}
}
