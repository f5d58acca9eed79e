package swarm

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// usableShare is the part of a cap that pieces may use. The rest is left for headers, acknowledgements and control
// messages.
const usableShare = 0.95

// maxDebt bounds the delay that peers' Spent messages can impose, since they may be false.
const maxDebt = time.Minute

// storesShare is the part of a cap between regions that a store may use whatever its peers say that they have spent.
// Without it one host could keep every build from becoming ready. The honest ones hear what the store spends, and make room.
const storesShare = 1.0 / 8

// A budget may catch up on this much unused time, or every late timer would lower its rate. A budget that several nodes
// share allows a smaller burst.
const (
	ownBurst    = 200 * time.Millisecond
	sharedBurst = 40 * time.Millisecond
)

// A budget is a token bucket that holds requests to a rate. It is charged the expected size when a piece is requested,
// and corrected when the real size is known.
type budget struct {
	rate   float64 // bytes a second, or zero for no limit
	freeAt Time    // when all that has been spent will have been paid for at that rate
	burst  time.Duration
	// jitter differs among the nodes that share a budget, so that they do not all spend the same tokens at once.
	jitter time.Duration
	// share is the part of the rate that is this node's whatever others spend, and shareFreeAt is freeAt for that part.
	share       float64
	shareFreeAt Time
}

// spend charges what this node has spent.
func (b *budget) spend(now Time, bytes int) {
	b.charge(now, bytes)
	if b.rate > 0 && b.share > 0 {
		b.shareFreeAt = max(b.shareFreeAt, now) + time.Duration(float64(bytes)/(b.rate*b.share)*float64(time.Second))
		b.shareFreeAt = min(b.shareFreeAt, now+maxDebt) // It may have used the whole cap while nobody else wanted it.
	}
}

// charge charges what any node has spent.
func (b *budget) charge(now Time, bytes int) {
	if b.rate > 0 {
		b.freeAt = max(b.freeAt, now-b.burst) + time.Duration(float64(bytes)/b.rate*float64(time.Second))
	}
}

// nextAt is when the next request may be sent.
func (b *budget) nextAt() Time {
	if b.share > 0 {
		return min(b.freeAt+b.jitter, b.shareFreeAt)
	}
	return b.freeAt + b.jitter
}

func (b *budget) allows(now Time) bool { return b == nil || b.rate == 0 || b.nextAt() <= now }

// opensAt returns when an exhausted budget will allow a request again, or Never if it allows one now.
func (b *budget) opensAt(now Time) Time {
	if b.allows(now) {
		return Never
	}
	return b.nextAt()
}

// spend charges bytes from the peer to the host's cap and to the cap on the link from the peer's region.
//
// All of a region's importers share that link. Each keeps its own copy of the budget and tells the others what it
// spends, so that any one of them can use the whole cap. Gateway groups are not linked to each other, so a gateway
// assumes that the other groups spend as much as its own. A store is linked to all groups, and is told the real
// amounts.
func (n *Node) spend(now Time, d *download, from *Peer, bytes int) {
	n.intake.spend(now, bytes)
	if from.wan == nil || from.wan.rate == 0 || bytes == 0 {
		return
	}
	byAllGatewayGroups := bytes * d.gatewayGroups()
	from.wan.spend(now, byAllGatewayGroups)
	msg := Message{Kind: Spent, Slot: uint32(hashName(from.Node.Region))}
	for _, p := range n.peers {
		if p.tier != otherRegion && slices.ContainsFunc(p.watchers, func(w *watcher) bool { return w.flags&isGateway != 0 }) {
			msg.Bits = uint64(byAllGatewayGroups)
			if p.isStore() {
				msg.Bits = uint64(bytes)
			}
			p.send(now, msg)
		}
	}
}

// handleSpent charges what another importer has spent to this node's copy of the shared budget.
func (n *Node) handleSpent(now Time, from *Peer, msg Message) {
	for region, b := range n.wan {
		if from.tier != otherRegion && uint32(hashName(region)) == msg.Slot {
			b.charge(now, int(int32(msg.Bits)))
			b.freeAt = min(b.freeAt, now+maxDebt)
		}
	}
}

// SetLimits applies the operator's caps to what this node asks for.
func (n *Node) SetLimits(now Time, limits *api.Limits) {
	n.limits = limits
	if rate := n.UploadLimit(); rate != n.intake.rate {
		n.intake = budget{rate: rate, burst: ownBurst}
		n.arrivals = n.intake
	}
	for region, b := range n.wan {
		if rate := n.wanLimit(region); rate != b.rate {
			b.rate, b.freeAt, b.shareFreeAt = rate, now, now
		}
	}
	n.reviewAt = now
}

// UploadLimit returns the bytes per second that this node may send to all its peers together, or zero for no limit. The
// caller enforces it, because only the caller knows the size of what it sends.
func (n *Node) UploadLimit() float64 {
	if n.isStore() {
		return 0
	}
	return bytesPerSecond(n.limits.GetHostMbit())
}

func (n *Node) wanLimit(region string) float64 {
	for _, o := range n.limits.GetWanOverrides() {
		if o.RegionA == region && o.RegionB == n.self.Region || o.RegionB == region && o.RegionA == n.self.Region {
			return bytesPerSecond(o.Mbit)
		}
	}
	return bytesPerSecond(n.limits.GetWanMbit())
}

// wanBudget returns the budget of the link from another region into this one.
func (n *Node) wanBudget(region string) *budget {
	if n.wan[region] == nil {
		n.wan[region] = &budget{
			rate: n.wanLimit(region), burst: sharedBurst, jitter: Time(hashName(n.self.Name) % uint64(sharedBurst)),
		}
		if n.isStore() {
			n.wan[region].share = storesShare
		}
	}
	return n.wan[region]
}

func bytesPerSecond(mbit float64) float64 { return max(mbit, 0) * 1e6 / 8 * usableShare }
