package hostdriver

import (
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func TestTheBottleneckIsTheCommonestRecentSample(t *testing.T) {
	kinds := map[byte]api.Bottleneck{'d': api.Bottleneck_BOTTLENECK_DISK, 'l': api.Bottleneck_BOTTLENECK_LINK, 'p': api.Bottleneck_BOTTLENECK_PROCESSOR}
	// There is a sample each second, and a dot is an idle moment.
	for samples, want := range map[string]byte{"ddd": '.', "ldddpdddl": 'd', "dddddddddd.ll": '.', "dddddddddddddddlllllllll": 'l'} {
		var m bottleneckMeter
		var got api.Bottleneck
		for i := range len(samples) {
			got = m.add(time.Duration(i)*time.Second, kinds[samples[i]])
		}
		if got != kinds[want] {
			t.Errorf("%s gives %v", samples, got)
		}
	}
}
