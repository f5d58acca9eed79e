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
	if !p.State.NotesHosts() || !p.HadTimeForReports() && !urgent || p.Now() < p.noteHostsAt && !urgent {
		return nil
	}
	old := p.HostNotes
	slow, left := p.stragglers.toIgnore, roaring.Or(fleet.Hosts(old.GetLeft()), p.cleanLeavers())
	failed, victims := fleet.Hosts(old.GetFailed()), fleet.Hosts(old.GetVictims())
	if !urgent {
		victims = p.lastingVictims()
		if len(p.Waves) > 1 || track.OpenWave(p.Rollout).GetReached() != nil { // Until then, the next leader takes no host to have been healthy.
			failed.Or(p.failed)
		}
	}
	same := func(hosts *roaring.Bitmap, noted []byte) bool { return hosts.Equals(fleet.Hosts(noted)) }
	if same(slow, old.GetSlow()) && same(left, old.GetLeft()) && same(failed, old.GetFailed()) && same(victims, old.GetVictims()) {
		p.noteHostsAt = p.Now() + checkSilenceEvery
		return nil
	}
	p.noteHostsAt, p.stragglers.lookAt = p.Now()+noteHostsEvery, 0
	return &api.Command{Kind: &api.Command_NoteHosts{NoteHosts: &api.HostNotes{
		Slow: fleet.EncodeHosts(slow), Left: fleet.EncodeHosts(left), Failed: fleet.EncodeHosts(failed), Victims: fleet.EncodeHosts(victims),
	}}}
}
