package aggregate

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestAForewarningGoesOnceWithTheAnswerToAReport(t *testing.T) {
	b := newBench(t)
	l := b.lead(1, goal("web", 1))
	meant, other, late := b.join(1, "us"), b.join(2, "us"), b.join(3, "us")
	told := func(h *Host) (opensInMs []int64) {
		b.report(h, healthy("web", 1, "old"))
		for _, f := range b.ToHost(b.now, h).Forewarnings {
			opensInMs = append(opensInMs, f.OpensInMs)
		}
		return opensInMs
	}
	b.down(meant)
	b.must(b.FromLeader(b.now, l, &api.FromLeader{Forewarnings: []*api.Forewarning{
		{Service: "web", Build: "new", OpensInMs: 3000, Hosts: fleet.EncodeHosts(roaring.BitmapOf(1, 3))},
	}}))
	b.want("a message of its own", b.ToHost(b.now, meant) != nil, false)

	b.now += time.Second
	b.want("the time left", told(meant), []int64{2000})
	b.want("again", len(told(meant)), 0)
	b.want("a host of another wave", len(told(other)), 0)
	b.now += 2 * time.Second
	b.want("too late", len(told(late)), 0)
}
