package swarmsim

// laneIntakeBytes is how much unsent data a lane's socket accepts, as package wire sets it.
const laneIntakeBytes = 256 << 10

// A laneSet shares a link's answers among its data connections, as package transfer does. A new lane opens at once.
type laneSet struct {
	link         *link
	fresh        stream // what a new lane starts as
	streams      []*stream
	waiting      payloadQueue
	waitingBytes int
	feeding      bool
}

func newLaneSet(l *link) *laneSet {
	set := &laneSet{link: l, streams: []*stream{&l.data}}
	l.data.lanes = set
	set.fresh = l.data
	return set
}

func (set *laneSet) send(bytes int, p *payload) {
	p.unsentBytes = bytes
	set.waiting.push(p)
	set.waitingBytes += bytes
	set.feed()
}

// feed hands waiting answers to the lanes that have room, as far as the swarm wants them used.
func (set *laneSet) feed() {
	peer := set.link.peer
	if set.feeding || peer == nil {
		return
	}
	set.feeding = true
	for i := 0; set.waiting.first != nil && i < peer.Lanes(set.waitingBytes-set.waiting.first.unsentBytes); i++ {
		if i == len(set.streams) {
			set.streams = append(set.streams, new(set.fresh))
		}
		for lane := set.streams[i]; set.waiting.first != nil && lane.unsentBytes < laneIntakeBytes; {
			p := set.waiting.pop()
			set.waitingBytes -= p.unsentBytes
			lane.send(p.unsentBytes, p)
		}
	}
	set.feeding = false
}
