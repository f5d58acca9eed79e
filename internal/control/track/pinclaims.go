package track

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A host is in one pin, but several operators may have ordered that. Each has a claim, and the host stays until the last has ended.
// A pin lists its claims only once a second operator has made one, and from then on nobody ends a colleague's without saying so.

// staying returns the hosts of a pin that have not been unpinned.
func staying(pin *api.Pin) *roaring.Bitmap {
	return roaring.AndNot(fleet.Hosts(pin.Hosts), fleet.Hosts(pin.Leaving))
}

// claimsOn returns copies of the claims that still keep some host in a pin, oldest first.
func claimsOn(pin *api.Pin) (claims []*api.PinClaim) {
	recorded := pin.Claims
	if len(recorded) == 0 {
		recorded = []*api.PinClaim{{By: pin.By, Reason: pin.Reason, Hosts: pin.Hosts}}
	}
	for _, c := range recorded {
		if hosts := fleet.EncodeIfAny(roaring.And(fleet.Hosts(c.Hosts), staying(pin))); hosts != nil {
			claims = append(claims, &api.PinClaim{By: c.By, Reason: c.Reason, Hosts: hosts})
		}
	}
	return claims
}

// addClaim gives an operator a claim on those of some hosts that a pin has.
func addClaim(pin *api.Pin, by, reason string, hosts *roaring.Bitmap) {
	if hosts = roaring.And(hosts, fleet.Hosts(pin.Hosts)); hosts.IsEmpty() {
		return
	}
	if len(pin.Claims) > 0 || pin.By != by {
		claims := claimsOn(pin)
		if own := slices.IndexFunc(claims, func(c *api.PinClaim) bool { return c.By == by }); own >= 0 {
			claims[own].Hosts = fleet.EncodeHosts(roaring.Or(fleet.Hosts(claims[own].Hosts), hosts))
		} else {
			claims = append(claims, &api.PinClaim{By: by, Reason: reason, Hosts: fleet.EncodeHosts(hosts)})
		}
		setClaims(pin, claims)
	}
	pin.Leaving = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(pin.Leaving), hosts))
}

func setClaims(pin *api.Pin, claims []*api.PinClaim) {
	if pin.Claims = claims; len(claims) > 0 {
		pin.By, pin.Reason = claims[0].By, claims[0].Reason
	}
}

// claimsEndedBy returns the test for the claims on some hosts that an order to unpin them ends. Those are the operator's own. An operator who
// has none may end a colleague's by naming its hosts, as one may thaw a colleague's freeze, unless several have pinned them.
func (tr *Track) claimsEndedBy(by string, req *api.UnpinRequest, pins []*api.Pin, hosts *roaring.Bitmap) (func(*api.PinClaim) bool, error) {
	var others []*api.PinClaim
	hasOwn, shared := false, false
	for _, pin := range pins {
		for _, c := range claimsOn(pin) {
			if !hosts.Intersects(fleet.Hosts(c.Hosts)) {
				continue
			} else if hasOwn = hasOwn || c.By == by; c.By != by {
				others = append(others, c)
				shared = shared || len(pin.Claims) > 0 || c.By != others[0].By
			}
		}
	}
	switch named := req.Hosts != nil || req.Pin != ""; {
	case req.All || others == nil || named && !hasOwn && !shared:
		return func(*api.PinClaim) bool { return true }, nil
	case named && hasOwn:
		return func(c *api.PinClaim) bool { return c.By == by }, nil
	case named:
		return nil, rejection.Conflictf("%s: once nobody needs that any more, add --all", tr.describeClaim(others[0]))
	}
	return nil, rejection.Conflictf("%s: name the hosts to unpin, or add --all", tr.describeClaim(others[0]))
}

// endClaims takes some hosts out of some claims on a pin, and returns those of them that no claim has any more.
func endClaims(pin *api.Pin, ends func(*api.PinClaim) bool, hosts *roaring.Bitmap) *roaring.Bitmap {
	free, claims := roaring.And(hosts, fleet.Hosts(pin.Hosts)), claimsOn(pin)
	for _, c := range claims {
		if ends(c) {
			c.Hosts = fleet.EncodeIfAny(roaring.AndNot(fleet.Hosts(c.Hosts), hosts))
		}
		free.AndNot(fleet.Hosts(c.Hosts))
	}
	if len(pin.Claims) > 0 {
		setClaims(pin, slices.DeleteFunc(claims, func(c *api.PinClaim) bool { return c.Hosts == nil }))
	}
	return free
}

func (tr *Track) describeClaim(c *api.PinClaim) string {
	return c.By + " has pinned " + fleet.FirstNames(tr.registry.HostNames(fleet.Hosts(c.Hosts))) + " (" + c.Reason + ")"
}

// describeOtherClaims continues the reason of a pin, which is its first claim's.
func (tr *Track) describeOtherClaims(pin *api.Pin) (text string) {
	for _, c := range claimsOn(pin) {
		if c.By != pin.By {
			text += "; and " + tr.describeClaim(c)
		}
	}
	return text
}
