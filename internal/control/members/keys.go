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

// RotateKeys puts new keys in use. The former ones stay trusted.
func (m Editor) RotateKeys(by string, next *api.Keys) error {
	present := m.data.MemberList.Keys
	switch {
	case present.GetOldestTrusted() < present.GetGeneration():
		return rejection.Conflict.Errorf("the last rotation is not finished: run `fleetwave keys retire` first")
	case next.GetGeneration() != present.GetGeneration()+1:
		return rejection.Conflict.Errorf("the keys changed meanwhile: see `fleetwave keys`")
	case next.Generation >= fleet.MaxRoots:
		return rejection.Conflict.Errorf("a fleet's keys can be rotated %d times at most", fleet.MaxRoots-1)
	}
	for _, n := range m.data.MemberList.Servers {
		encryptedFor := func(e *api.Envelope) bool { return bytes.Equal(e.PublicKey, n.PublicKey) }
		if n.Role == api.Role_ROLE_CONTROLLER && !slices.ContainsFunc(next.Envelopes, encryptedFor) {
			return rejection.Conflict.Errorf("controller %s was added meanwhile: try again", n.Name)
		}
	}
	next = proto.CloneOf(next)
	next.OldestTrusted, next.Rotated = present.GetGeneration(), m.data.Now
	m.reissueMemberList(func(r *api.MemberList) { r.Keys = next })
	m.services.KeysRotated()
	m.audit.Record(by, "rotated the fleet's keys, to generation %d", next.Generation)
	return nil
}

// RetireKeys distrusts the keys from before a generation, and the tokens that were made with them.
func (m Editor) RetireKeys(by string, before uint32) error {
	keys := proto.CloneOf(m.data.MemberList.Keys)
	if keys.GetOldestTrusted() == keys.GetGeneration() || before != keys.Generation {
		return rejection.Conflict.Errorf("there are no former keys to retire: `fleetwave keys rotate` comes first")
	}
	if err := m.CheckRenewalsOver(m.data.Now); err != nil {
		return err
	}
	keys.OldestTrusted = before
	m.reissueMemberList(func(r *api.MemberList) { r.Keys, r.TokenRevocations = keys, r.TokenRevocations+1 })
	m.data.Tokens = slices.DeleteFunc(m.data.Tokens, func(t *api.Token) bool {
		return t.Created.FleetMs <= keys.Rotated.GetFleetMs()
	})
	m.audit.Record(by, "retired the fleet's keys of generation %d", before-1)
	return nil
}

// CheckRenewalsOver returns an error until every node has had time to renew its certificate since the last rotation.
func (m *Registry) CheckRenewalsOver(now *api.Stamp) error {
	// A restore can set the fleet's clock back, so the wall clock counts too.
	rotated := m.data.MemberList.Keys.GetRotated()
	passed := fleet.Millis(max(now.FleetMs-rotated.GetFleetMs(), now.WallUnixMs-rotated.GetWallUnixMs()))
	if left := fleet.RenewalDelay(uint32(len(m.byNumber))) + renewalSlack - passed; left > 0 {
		return rejection.Conflict.Errorf("nodes are still taking turns to renew: try again in %v",
			left.Truncate(time.Second)+time.Second)
	}
	return nil
}
