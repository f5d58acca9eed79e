package rollout

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

const (
	// leftBehindEvery spares the leader a search of the history at every step, for a release that cannot be named.
	leftBehindEvery = time.Second
	// In this time a host is heard for two releases, which is as many as it keeps. Otherwise the thief of one host's key could have
	// every host sent a new goal every few seconds, and keep the releases that others need out of it.
	leftBehindPeriod = 10 * time.Minute
)

// leftBehind is what the leader knows of the hosts that have asked for an old release.
type leftBehind struct {
	lookAt, periodEnds time.Duration
	// heardFor has, by release, the hosts on whose word it was to be named in this period. Once and twice have them by how many those are.
	heardFor    map[string]*roaring.Bitmap
	once, twice *roaring.Bitmap
}

// heardAmong returns a function that says which of these hosts may ask for a release.
func (l *leftBehind) heardAmong(hosts *roaring.Bitmap) func(release string) *roaring.Bitmap {
	unspent := roaring.AndNot(hosts, l.twice)
	return func(release string) *roaring.Bitmap {
		if before := l.heardFor[release]; before != nil {
			return roaring.Or(unspent, roaring.And(before, hosts))
		}
		return unspent
	}
}

// hear counts a release against the hosts that ask for it, once for each.
func (l *leftBehind) hear(release string, hosts *roaring.Bitmap) {
	if l.heardFor[release] == nil {
		l.heardFor[release] = roaring.New()
	}
	added := roaring.AndNot(hosts, l.heardFor[release])
	l.twice.Or(roaring.And(added, l.once))
	l.once.Or(added)
	l.heardFor[release].Or(added)
}

// NameOldRelease returns the command that lets a host which can fetch nothing start the old release that it holds, or nil.
func (t *Tracker) NameOldRelease(svc *state.Service) *api.Command {
	l := &t.leftBehind
	if t.Reports.HostsWithAny(svc.Name(), api.Fact_KIND_LEFT_BEHIND).IsEmpty() {
		return nil
	}
	if t.Now() < l.lookAt {
		t.WakeAt(svc.Name(), l.lookAt)
		return nil
	}
	if t.Now() >= l.periodEnds {
		*l = leftBehind{periodEnds: t.Now() + leftBehindPeriod, heardFor: map[string]*roaring.Bitmap{}, once: roaring.New(), twice: roaring.New()}
	}
	for stage := range svc.Stages {
		heardOn := l.heardAmong(svc.HostsIn(stage))
		if r := svc.NameableIn(stage, t.Reports.SubjectsAmong(heardOn, svc.Name(), api.Fact_KIND_LEFT_BEHIND), t.Now()); r != nil {
			l.hear(r.Id, roaring.And(heardOn(r.Id), t.Reports.Hosts(svc.Name(), api.Fact_KIND_LEFT_BEHIND, r.Id)))
			return &api.Command{Kind: &api.Command_NameOldRelease{NameOldRelease: &api.NameOldRelease{Stage: uint32(stage), Release: r.Id}}}
		}
	}
	l.lookAt = t.Now() + leftBehindEvery
	t.WakeAt(svc.Name(), l.lookAt)
	return nil
}
