package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/track"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// noteHostsEvery bounds what hosts that fail, fall silent or fall behind one after another add to the log.
const noteHostsEvery = time.Second

// noteHosts returns the command that brings the rollout's api.HostNotes up to date, or nil. A success must not go before one that is urgent,
// since that changes which hosts count.
func (p *progress) noteHosts(urgent bool) *api.Command {
	// A host that is back may start the build at once, and the next leader must not take it to have been away all the time.
	silentBefore := p.notedAsSilentBeforeSwitch()
	oneIsBack := p.HostNotes.GetSilentBeforeSwitch() != nil && silentBefore.Intersects(p.exposure.exposed)
	if urgent = urgent || oneIsBack; !p.State.NotesHosts() || !urgent && (!p.HadTimeForReports() || p.Now() < p.noteHostsAt) {
		return nil
	}
	silent := roaring.AndNot(silentBefore, p.exposure.exposed)
	old := p.HostNotes
	slow, left := p.stragglers.toIgnore, roaring.Or(fleet.Hosts(old.GetLeft()), p.cleanLeavers())
	failed, victims := fleet.Hosts(old.GetFailed()), fleet.Hosts(old.GetVictims())
	if !urgent {
		silent.AndNot(p.Reports.Present())
		if victims = p.lastingVictims(); p.svc.Spec.Policy.IgnoreSilent != nil && len(p.Waves) > 0 {
			silent.Or(p.toldAmong(p.silentBeforeSwitch()))
		}
		if len(p.Waves) > 1 || track.OpenWave(p.Rollout).GetReached() != nil { // Until then, no host has a bake to keep.
			failed.Or(p.failed)
		}
	}
	same := func(hosts *roaring.Bitmap, noted []byte) bool { return hosts.Equals(fleet.Hosts(noted)) }
	countIsSame := same(slow, old.GetSlow()) && same(left, old.GetLeft())
	silentAreSame := old.GetSilentBeforeSwitch() == nil || silent.Equals(silentBefore)
	if countIsSame && silentAreSame && same(failed, old.GetFailed()) && same(victims, old.GetVictims()) {
		p.noteHostsAt = p.Now() + checkSilenceEvery
		return nil
	}
	p.noteHostsAt, p.stragglers.lookAt = p.Now()+noteHostsEvery, 0
	notes := &api.HostNotes{Slow: fleet.EncodeHosts(slow), Left: fleet.EncodeHosts(left), Failed: fleet.EncodeHosts(failed), Victims: fleet.EncodeHosts(victims)}
	if !silentAreSame {
		notes.SilentBeforeSwitch = fleet.EncodeHosts(silent)
	}
	return &api.Command{Kind: &api.Command_NoteHosts{NoteHosts: notes}}
}
