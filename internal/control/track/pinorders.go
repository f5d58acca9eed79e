package track

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/members"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/lists"
)

const (
	// pinsFrom is the version of the state from which hosts may be pinned. An older leader would send them the next release.
	pinsFrom = 4
	// maxPins limits the pins of one service, since every host's goal has them all.
	maxPins = 12
)

// pin carries out an operator's order. It makes one pin for each stage, and another for the hosts that must wait. A host that is
// pinned already stays as it is, even if it has been unpinned and has yet to leave, and gets this operator's claim. Canaries are left out, since every commit must be tried.
func (tr Editor) pin(by string, req *api.PinRequest) error {
	hosts, subject, err := tr.registry.SelectHosts(req.Hosts)
	if err != nil {
		return err
	}
	canaries := fleet.FirstNames(tr.registry.HostNames(roaring.And(hosts, tr.outOfCountAsCanaries())))
	hosts = roaring.AndNot(roaring.And(hosts, tr.Members()), tr.outOfCountAsCanaries())
	if tried := roaring.And(hosts, tr.TryoutHosts()); !tried.IsEmpty() {
		return rejection.Conflictf("a tryout has %s: pin other hosts, or wait until `fleetwave status %s` no longer names these",
			fleet.FirstNames(tr.registry.HostNames(tried)), tr.Name())
	} else if err := tr.checkMayPin(hosts, subject); err != nil {
		return err
	} else if tr.pinBreaksFloor(hosts) && !req.Confirmed {
		return members.NeedsConfirming(tr.Name())
	}
	var added []*api.Pin
	fresh, waiting := roaring.AndNot(hosts, tr.pinnedOrWaiting()), tr.offStable()
	for stage := range tr.Stages {
		inStage := roaring.And(fresh, tr.HostsIn(stage))
		for _, part := range []*roaring.Bitmap{roaring.AndNot(inStage, waiting), roaring.And(inStage, waiting)} {
			if encoded := fleet.EncodeIfAny(part); encoded != nil {
				added = append(added, &api.Pin{
					Id: tr.NewRolloutID(string(encoded)), Hosts: encoded, By: by, Reason: fleet.Line(req.Reason, rejection.MaxSentenceBytes), Since: tr.registry.Now(),
				})
			}
		}
	}
	if len(tr.Pins)+len(added) > maxPins {
		return rejection.Conflictf("%s may have %d pins, and has %d: unpin some hosts, and pin them together with these", tr.Name(), maxPins, len(tr.Pins))
	}
	if err := tr.checkRoomForPins(tr.Spec, len(tr.Pins)+len(added)); err != nil {
		return err
	}

	for _, pin := range tr.Pins {
		addClaim(pin, by, fleet.Line(req.Reason, rejection.MaxSentenceBytes), hosts)
	}
	if tr.Pins = append(tr.Pins, added...); req.Confirmed {
		tr.WaiveFloor(hosts)
	}
	tr.holdWaitingPins()
	for _, pin := range added {
		tr.announcePin("hosts.pinned", tr.DescribePin(pin, fleet.Hosts(pin.Hosts)))
	}
	tr.registry.Record(by, "pinned %s in %s%s%s", subject, tr.Name(), fleet.Suffix(", but not the canaries ", canaries), fleet.Suffix(": ", req.Reason))
	return nil
}

// checkMayPin leaves enough hosts to try each release on. Those that are unpinned get the stable release without waves of their own.
func (tr *Track) checkMayPin(hosts *roaring.Bitmap, subject string) error {
	const instead = "to keep all of them as they are, run `fleetwave freeze %[1]s`"
	all := roaring.Or(roaring.And(tr.pinnedOrWaiting(), tr.Members()), hosts)
	switch {
	case tr.registry.Version() < pinsFrom:
		return rejection.Conflictf("hosts can be pinned once every controller has been upgraded")
	case tr.Name() == fleet.AgentService:
		return rejection.Invalidf("agents cannot be pinned, since each must be able to work with the controllers")
	case hosts.IsEmpty():
		return rejection.NotFoundf("%s has no host to pin among %s: its canaries cannot be pinned, and nor can hosts that do not run it", tr.Name(), subject)
	case 2*fleet.Count(all) > fleet.Count(tr.Members()):
		return rejection.Conflictf("this would leave %[2]d of the %[3]d hosts of %[1]s pinned, and at most half may be: "+instead,
			tr.Name(), fleet.Count(all), fleet.Count(tr.Members()))
	}
	for stage := range tr.Stages {
		inStage, countable := fleet.Suffix(" in stage ", lists.At(tr.Spec.Stages, stage).GetName()), tr.countableIn(stage)
		if r := tr.Running(); r != nil && int(r.StageIndex) == stage {
			countable.And(CountableIn(r))
		}
		switch {
		case !hosts.Intersects(tr.HostsIn(stage)):
		case tr.StableIn(stage) == nil:
			return rejection.Conflictf("no release of %s has succeeded%s, so there is none to keep hosts on", tr.Name(), inStage)
		case hosts.Intersects(countable) && roaring.AndNot(countable, all).IsEmpty():
			return rejection.Conflictf("this would leave rollouts of %[1]s no host to count%[2]s: "+instead, tr.Name(), inStage)
		}
	}
	return nil
}

// checkRoomForPins refuses a service file, or a number of pins, with which the goal would be too large for hosts.
func (tr *Track) checkRoomForPins(spec *api.Service, pins int) error {
	if pins == 0 {
		return nil
	}
	most := fleet.MaxRunBytesWithPins(spec, pins)
	if slices.ContainsFunc(append(tr.liveSettings(), spec.Run), func(run *api.Run) bool { return proto.Size(run) > most }) {
		return rejection.Conflictf("with %d pins, a run section of %s may have %d bytes, and one has more: unpin some hosts", pins, tr.Name(), most)
	}
	return nil
}

// unpin carries out an operator's order.
func (tr Editor) unpin(by string, req *api.UnpinRequest) error {
	hosts, subject := tr.pinnedOrWaiting(), "every host"
	if req.Hosts != nil {
		var err error
		if hosts, subject, err = tr.registry.SelectHosts(req.Hosts); err != nil {
			return err
		}
	}
	pins := slices.DeleteFunc(slices.Clone(tr.Pins), func(pin *api.Pin) bool {
		return IsTryoutPin(pin) || req.Pin != "" && req.Pin != pin.Id || !hosts.Intersects(fleet.Hosts(pin.Hosts))
	})
	if len(pins) == 0 {
		return rejection.NotFoundf("%[1]s has no such pin: `fleetwave status %[1]s` lists its pins", tr.Name())
	}
	ends, err := tr.claimsEndedBy(by, req, pins, hosts)
	if err != nil {
		return err
	}

	for _, pin := range pins {
		leaving := endClaims(pin, ends, hosts)
		if leaving.IsEmpty() {
			continue
		}
		if req.Pin != "" {
			subject = fleet.FirstNames(tr.registry.HostNames(leaving))
		}
		event := tr.DescribePin(pin, leaving)
		event.By, event.Reason, event.Since, event.Leaving = by, fleet.Line(req.Reason, rejection.MaxSentenceBytes), tr.registry.Now(), 0
		tr.announcePin("hosts.unpinned", event)
		if pin.Leaving = fleet.EncodeHosts(roaring.Or(fleet.Hosts(pin.Leaving), leaving)); pin.Release == nil {
			tr.takeOutOfPin(pin, leaving)
		}
	}
	tr.tendPins()
	tr.registry.Record(by, "unpinned %s in %s%s", subject, tr.Name(), fleet.Suffix(": ", req.Reason))
	return nil
}
