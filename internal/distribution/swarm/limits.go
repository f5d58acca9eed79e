package swarm

import (
	"slices"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

// usableShare is the part of a cap that pieces may fill. The rest is for headers, acknowledgements and notes.
const usableShare = 0.95

// maxDebt bounds the wait that a peer's word can cause.
const maxDebt = time.Minute

// A budget saves up unused time, or each late wake would lower the rate. One that is shared saves less.
const (
	ownSavings    = 200 * time.Millisecond
	sharedSavings = 40 * time.Millisecond
)

// A budget holds requests to a rate. It is spent when a piece is asked for, and corrected when its size is known.
type budget struct {
	rate    float64 // bytes a second, or zero for no limit
	freeAt  Time    // when all that has been spent will have been earned
	savings time.Duration
	// hesitation differs among those who share a budget, so that they do not all spend the same savings.
	hesitation time.Duration
}

func (b *budget) spend(now Time, bytes int) {
	if b.rate > 0 {
		b.freeAt = max(b.freeAt, now-b.savings) + time.Duration(float64(bytes)/b.rate*float64(time.Second))
	}
}

func (b *budget) allows(now Time) bool {
	return b == nil || b.rate == 0 || b.freeAt+b.hesitation <= now
}

// opensAt is when a budget that allows nothing now next does, and otherwise Never.
func (b *budget) opensAt(now Time) Time {
	if b.allows(now) {
		return Never
	}
	return b.freeAt + b.hesitation
}

// spend counts bytes from the peer against the caps. A link between regions is shared by all the importers at its end,
// so each keeps the same account of it, and tells the others what it takes. Any one of them can then use the whole cap.
// Gateway groups do not hear each other, so each supposes that the others take as much as it does. A store hears them all.
func (n *Node) spend(now Time, d *download, from *Peer, bytes int) {
	n.intake.spend(now, bytes)
	if from.wan == nil || from.wan.rate == 0 || bytes == 0 {
		return
	}
	byAllGatewayGroups := bytes * d.service.gatewayGroups()
	from.wan.spend(now, byAllGatewayGroups)
	note := Note{Kind: Spent, Slot: uint32(hashName(from.Node.Region))}
	for _, p := range n.peers {
		if p.tier != far && slices.ContainsFunc(p.watchers, func(w *watcher) bool { return w.standing&isGateway != 0 }) {
			if note.Bits = uint64(byAllGatewayGroups); p.isStore() {
				note.Bits = uint64(bytes)
			}
			p.send(now, note)
		}
	}
}

func (n *Node) hearSpent(now Time, from *Peer, note Note) {
	for region, b := range n.wan {
		if from.tier != far && uint32(hashName(region)) == note.Slot {
			b.spend(now, int(int32(note.Bits)))
			b.freeAt = min(b.freeAt, now+maxDebt)
		}
	}
}

// SetLimits applies the operator's caps to what this node asks for.
func (n *Node) SetLimits(now Time, limits *api.Limits) {
	n.limits = limits
	if rate := n.UploadLimit(); rate != n.intake.rate {
		n.intake = budget{rate: rate, savings: ownSavings}
		n.arrivals = n.intake
	}
	for region, b := range n.wan {
		if rate := n.wanLimit(region); rate != b.rate {
			b.rate, b.freeAt = rate, now
		}
	}
	n.reviewAt = now
}

// UploadLimit is the bytes a second that this node may send to all its peers together, or zero for no limit. The caller
// keeps to it, since only the caller knows the size of what it sends.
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

// wanBudget is for the link from another region into this one.
func (n *Node) wanBudget(region string) *budget {
	if n.wan[region] == nil {
		n.wan[region] = &budget{
			rate: n.wanLimit(region), savings: sharedSavings, hesitation: Time(hashName(n.self.Name) % uint64(sharedSavings)),
		}
	}
	return n.wan[region]
}

func bytesPerSecond(mbit float64) float64 { return max(mbit, 0) * 1e6 / 8 * usableShare }
