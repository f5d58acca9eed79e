package rollout

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host that has served its bake has served it, and a reboot then costs the count only its downtime. That assumes that the reboot was
// the host's own. See journal/served-bakes.md.

// bakesThatStand returns those of the hosts that have proved a bake from before a reboot, and need not serve another.
//
// One on which the release has failed must, since a disk that has gone back in time has the bake and not the failure. So must the hosts
// of a wave with more reboots than chance explains: a build may take longer than a bake to bring its hosts down, and their second bake gives it
// time to show that on the later waves.
func (p *progress) bakesThatStand(rebooted *roaring.Bitmap) *roaring.Bitmap {
	standing := roaring.AndNot(rebooted, p.everFailed())
	if standing.IsEmpty() {
		return standing
	}
	later := p.counted.Clone()
	judge := func(wave *roaring.Bitmap) {
		if n := int(wave.AndCardinality(rebooted)); n > max(1, fleet.Count(wave)/FlakyOneIn) {
			standing.AndNot(wave)
		}
	}
	for _, finished := range p.HostNotes.GetFinishedWaves() {
		wave := roaring.And(later, fleet.Hosts(finished))
		judge(wave)
		later.AndNot(wave)
	}
	judge(later)
	return standing
}
