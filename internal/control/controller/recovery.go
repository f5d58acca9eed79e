package controller

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/consensus"
	"github.com/fleetwave/fleetwave/internal/control/leaderdriver"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/support/wait"
)

// After a disaster a controller may have only an old copy of its identity folder. Relays and stores have the newest member list,
// and offer it when they connect. What is done with it depends on how far the controller has got.
//
//   - While it boots, it adopts the list. It then founds no fleet, asks the stores for their marks, and refuses revoked keys.
//   - If it leads a restored log, it adds whatever that log lacks.
//   - If it leads a log that was founded in ignorance of the fleet's past, it serves nobody until an operator has decided.

// An offer is the member list in the greeting of a relay or a store.
type offer struct {
	from   *api.Node
	signed *api.Signed
	list   *api.MemberList
}

// readOffer returns nil unless the fleet has signed the list.
func (c *controller) readOffer(from *api.Node, signed *api.Signed) *offer {
	list, err := c.Identity.OpenMemberList(signed)
	if err != nil {
		return nil
	}
	return &offer{from, signed, list}
}

func (o *offer) predates(s *state.State) bool { return o != nil && s.BeganAfter(o.from, o.list) }

// foreign is consensus.Config.Foreign.
func (m *machine) foreign(store *api.Node) bool {
	m.Lock()
	defer m.Unlock()
	return m.current().Foreign(store)
}

// weigh returns once this controller has led a term whose state has all that the offer has, or the context has ended.
func (c *controller) weigh(ctx context.Context, o *offer) {
	for {
		t, changed := c.currentTerm()
		if t != nil && t.takeOffer(ctx, o) {
			return
		}
		if c.raft.Booting() && fleet.Outranks(o.list, c.Identity.MemberList()) {
			c.adopt(o)
		}
		if !wait.SleepUnless(ctx, syncEvery, changed) {
			return
		}
	}
}

func (c *controller) adopt(o *offer) {
	if err := c.Identity.AdoptMemberList(o.signed); err != nil {
		c.Log.Error("cannot adopt a member list", "from", o.from.Name, "err", err)
	}
}

// takeOffer reports whether the offer needs nothing more.
func (t *term) takeOffer(ctx context.Context, o *offer) bool {
	var predates, newer, lacks bool
	err := t.await(ctx, func() bool {
		predates, newer, lacks = o.predates(t.state), fleet.Outranks(o.list, t.state.MemberList()), t.state.Lacks(o.list)
		return true
	})
	if err == nil && !predates && !newer && !lacks {
		return true
	}
	// The list may only be a later leader's. It is not, if a majority follows this one after the list was offered.
	if err != nil || t.raft.Confirm(ctx) != nil {
		return false
	}
	switch {
	case predates:
		t.locked(func() { t.past = o })
		t.Log.Error(o.whyNobodyIsServed())
		wait.For(ctx, t.ctx.Done())
	case newer:
		_ = t.outrank(ctx, o)
	default:
		out := t.submit(&api.Command{By: o.from.Name, Kind: &api.Command_MergeMemberList{MergeMemberList: o.list}})
		return cmp.Or(out.Err, out.Result.Err) == nil && t.await(ctx, func() bool { return t.driver.Durable() >= out.Index }) == nil
	}
	return false
}

// outrank ends the term. The next one recovers the offered list, and its epochs are above those of the log that issued it.
func (t *term) outrank(ctx context.Context, o *offer) error {
	t.adopt(o)
	return t.raft.Outrank(ctx, o.list.Version/leaderdriver.SerialsPerTerm)
}

// weighGoal takes a goal that a relay has shown. If the fleet has signed it, this log has never made it, and no later leader has either,
// then the log has lost decisions. The next term then begins as after a restore.
func (c *controller) weighGoal(from *api.Node, signed *api.Signed) {
	t, _ := c.currentTerm()
	goal, lost := new(api.Goal), false
	if t == nil || c.Identity.Open(signed, goal) != nil {
		return
	}
	err := t.await(t.ctx, func() bool {
		svc, err := t.state.Service(goal.Service)
		lost = err == nil && svc.Loss == nil && goal.Epoch > svc.Goal.GetEpoch()
		return true
	})
	if err == nil && lost && t.raft.Confirm(t.ctx) == nil {
		c.Log.Error("a relay has a goal that the log lacks, so the controllers' disks are old, and decisions are lost", "relay", from.Name, "service", goal.Service)
		_ = t.raft.Outrank(t.ctx, goal.Epoch/leaderdriver.SerialsPerTerm) // It fails only if the term is over.
	}
}

func (o *offer) whyNobodyIsServed() string {
	return fmt.Sprintf("this fleet has run before, as %s %s shows, and the controllers' log knows nothing of that: "+
		"stop them all, and bring back their data folders, or empty those and restore a backup", fleet.RoleName(o.from.Role), o.from.Name)
}

// awaitGreetings gives relays and stores time to offer their member lists to a controller that has just started, and knows of none of them.
// It then checks the caller against the list.
func (c *controller) awaitGreetings(ctx context.Context) error {
	if c.Identity.MemberList().GetVersion() == 0 {
		wait.SleepUnless(ctx, time.Until(c.started.Add(consensus.GreetingGrace)), c.Identity.MemberListChanged())
	}
	if c.Identity.Revokes(caller(ctx)) {
		return fmt.Errorf("the key of %s has been revoked", caller(ctx).Name)
	}
	// An old list says nothing of a later key, which may since have been revoked, or forgotten in another restore.
	who := caller(ctx)
	listed := slices.ContainsFunc(c.Identity.MemberList().GetAdmins(), func(n *api.Node) bool { return bytes.Equal(n.PublicKey, who.PublicKey) })
	if enrolled := who.KeySerial != 0; enrolled && !listed {
		return fmt.Errorf("%s enrolled after this controller last heard of the fleet, so it cannot tell whether that key is still good: "+
			"start a relay or a store, or give a controller's folder as --identity", who.Name)
	}
	return ctx.Err()
}
