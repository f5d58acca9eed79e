package swarm

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// This file decides which of a node's downloads gets the next request. A rollback's build goes before all others. The rest go in each
// service's own order, and services share the link by fair queueing. A byte counts for more the less its build matters, so a rolling
// build gets most of the link, and yet a large rollout does not stop a small service's train.

var costOfAByte = map[api.Stage_Priority]int64{api.Stage_PRIORITY_NEXT: 4, api.Stage_PRIORITY_SPARE: 64}

// A service that has had less than its share may make up for maxCredit of the link's time. Pieces come on offer in bursts, and
// between those the others fill the link.
const maxCredit = 2 * time.Second

func (d *download) isRollback() bool { return d.priority == api.Stage_PRIORITY_ROLLBACK }

func (d *download) precedes(o *download) bool {
	if d.isRollback() != o.isRollback() {
		return d.isRollback()
	}
	return d.service.spent < o.service.spent
}

// charge counts bytes against a service's fair share.
func (n *Node) charge(d *download, bytes int) {
	s, cost := d.service, max(1, costOfAByte[d.priority])
	n.spent = max(n.spent, s.spent)
	s.spent = max(s.spent, n.spent-int64(n.est.bytesIn(maxCredit))) + int64(bytes)*cost
}

// reserveRoom keeps, for the rest of this step, the windows that are too full for a download's next piece. Otherwise a later download
// that needs less room would take each bit as it came free, and this one would get nothing until that one had ended.
func (n *Node) reserveRoom(now Time, d *download) {
	needsLessRoom := func(o *download) bool {
		return !o.stuck && o.opened && (o.pieceBytes < d.pieceBytes*2/3 || (o.amongStores && !d.amongStores))
	}
	if !d.opened || !slices.ContainsFunc(n.downloads, needsLessRoom) {
		return
	}
	for _, s := range d.sources {
		if s.holds == 0 || s.exhausted || n.allowance(now, d, s) <= 0 {
			continue
		}
		if span, _ := n.pick(now, d, s, 1); span.Bits == 0 {
			s.exhausted = true
		} else if d.roomAt(s.peer, d.pieceBytes) <= 0 {
			s.peer.reserved = true
		} else {
			n.reservedTiers[s.peer.tier] = true
		}
	}
}

func (n *Node) clearReservations() {
	n.reservedTiers = [tiers]bool{}
	for _, p := range n.peers {
		p.reserved = false
	}
}
