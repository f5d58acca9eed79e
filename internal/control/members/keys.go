package members

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/rejection"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// renewalSlack is the extra time allowed for certificate renewals after a rotation. It covers the last host's call, and
// the builders, which look for a new member list every five seconds.
const renewalSlack = 6 * time.Second

// rotateKeys puts new keys in use. The former ones stay trusted.
func (reg Editor) rotateKeys(by string, next *api.Keys) error {
	present := reg.MemberList().Keys
	switch {
	case present.GetOldestTrusted() < present.GetGeneration():
		return rejection.Conflictf("the last rotation is not finished: run `fleetwave keys retire` first")
	case next.GetGeneration() != present.GetGeneration()+1:
		return rejection.Conflictf("the keys changed meanwhile: see `fleetwave keys`")
	case next.Generation >= fleet.MaxRoots:
		return rejection.Conflictf("a fleet's keys can be rotated %d times at most", fleet.MaxRoots-1)
	}
	for _, n := range reg.MemberList().Servers {
		encryptedFor := func(e *api.Envelope) bool { return bytes.Equal(e.PublicKey, n.PublicKey) }
		if n.Role == api.Role_ROLE_CONTROLLER && !slices.ContainsFunc(next.Envelopes, encryptedFor) {
			return rejection.Conflictf("controller %s was added meanwhile: try again", n.Name)
		}
	}
	next = proto.CloneOf(next)
	next.OldestTrusted, next.Rotated = present.GetGeneration(), reg.Now()
	reg.ReissueMemberList(func(r *api.MemberList) { r.Keys = next })
	// A new epoch makes relays and hosts replace each goal with one that the new key has signed.
	reg.services.ReissueGoals()
	reg.Record(by, "rotated the fleet's keys, to generation %d", next.Generation)
	return nil
}

// retireKeys distrusts the keys from before a generation, and the tokens that were made with them.
func (reg Editor) retireKeys(by string, before uint32) error {
	keys := proto.CloneOf(reg.MemberList().Keys)
	if keys.GetOldestTrusted() == keys.GetGeneration() || before != keys.Generation {
		return rejection.Conflictf("there are no former keys to retire: `fleetwave keys rotate` comes first")
	}
	if err := reg.CheckRenewalsOver(reg.Now()); err != nil {
		return err
	}
	for _, svc := range reg.Data().Services {
		if svc.Loss != nil {
			return rejection.Conflictf("only the former keys have signed the goal that the hosts of %s have: run `fleetwave keep` first", svc.Spec.Name)
		}
	}
	keys.OldestTrusted = before
	reg.ReissueMemberList(func(r *api.MemberList) { r.Keys, r.TokenRevocations = keys, r.TokenRevocations+1 })
	reg.Data().Tokens = slices.DeleteFunc(reg.Data().Tokens, func(t *api.Token) bool {
		return t.Created.FleetMs <= keys.Rotated.GetFleetMs()
	})
	reg.Record(by, "retired the fleet's keys of generation %d", before-1)
	return nil
}

// CheckRenewalsOver returns an error until every node has had time to renew its certificate since the last rotation.
func (reg *Registry) CheckRenewalsOver(now *api.Stamp) error {
	// A restore can set the fleet's clock back, so the wall clock counts too.
	rotated := reg.MemberList().Keys.GetRotated()
	passed := fleet.Millis(max(now.FleetMs-rotated.GetFleetMs(), now.WallUnixMs-rotated.GetWallUnixMs()))
	if left := fleet.RenewalDelay(uint32(len(reg.byNumber))) + renewalSlack - passed; left > 0 {
		return rejection.Conflictf("nodes are still taking turns to renew: try again in %v",
			left.Truncate(time.Second)+time.Second)
	}
	return nil
}
