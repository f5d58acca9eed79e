package timeline

import (
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

func TestHostsThatDoTheSameAreOneLineWithinAWave(t *testing.T) {
	set := func(second int64, kind api.HostEvent_Kind, hosts ...uint32) *api.HostEventSet {
		event := &api.HostEvent{Kind: kind, Service: "web", Build: "b"}
		return &api.HostEventSet{Event: event, Hosts: fleet.EncodeHosts(roaring.BitmapOf(hosts...)), UnixMs: second * 1000, LastUnixMs: second * 1000}
	}
	const switched, crashed = api.HostEvent_KIND_SWITCH, api.HostEvent_KIND_CRASH
	decisions := []*api.Event{{UnixMs: 1500, Service: "other", Kind: "wave"}, {UnixMs: 2500, Service: "web", Kind: "wave"}}
	sets := []*api.HostEventSet{
		set(3, switched, 4, 5), set(1, switched, 1), set(2, switched, 2, 3), set(4, crashed, 4), set(5, crashed, 4), set(30, switched, 6),
		{Hosts: []byte("nonsense")},
	}
	var got []string
	for _, l := range Merge(decisions, sets) {
		if got = append(got, l.Kind); l.hosts != nil {
			got[len(got)-1] += fmt.Sprint(l.hosts.ToArray())
		}
	}
	if want := []string{"switch[1 2 3]", "wave", "wave", "switch[4 5]", "crash[4]", "crash[4]", "switch[6]"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
