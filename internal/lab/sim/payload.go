package sim

import (
	"slices"

	"github.com/fleetwave/fleetwave/internal/lab/program"
	"github.com/fleetwave/fleetwave/internal/lab/scenario"
	"github.com/fleetwave/fleetwave/internal/lab/sim/swarmsim"
)

const (
	// deltaOverhead is what a delta takes of a chunk in which nothing was rewritten.
	deltaOverhead = 0.0006
	// relinkedWordBytes is what a delta takes for each word that a relink has changed: see journal/passes.md.
	relinkedWordBytes = 1.4
)

// An encoding is what the product's encoder made of two builds.
type encoding struct {
	// rewritten is the share of the bytes that the edits between the two have rewritten, and sent is the share that the delta took.
	rewritten, sent float64
	swarmsim.Effort
}

// encodings were measured on the lab's relinks, so many commits apart, with `fleetwave-lab delta --relink-mb`. The efforts are the
// larger of those at 200 MB and at 2 GB, with a little more for reading the build and for its checksums: see journal/simulator.md.
var encodings = []encoding{
	{0, 0, swarmsim.Effort{Encoding: 2.0, Decoding: 1.1}},
	{0.0105, 0.0103, swarmsim.Effort{Encoding: 2.0, Decoding: 1.1}}, // 1
	{0.0733, 0.066, swarmsim.Effort{Encoding: 3.7, Decoding: 1.4}},  // 7
	{0.1570, 0.135, swarmsim.Effort{Encoding: 3.7, Decoding: 1.5}},  // 15
	{0.2617, 0.215, swarmsim.Effort{Encoding: 4.1, Decoding: 1.6}},  // 25
	{0.4188, 0.324, swarmsim.Effort{Encoding: 5.8, Decoding: 2.1}},  // 40
	{0.8375, 0.550, swarmsim.Effort{Encoding: 8.9, Decoding: 2.3}},  // 80
}

// encodingAt interpolates between the measurements. Beyond the last, the delta goes on growing and the effort does not.
func encodingAt(rewritten float64) encoding {
	i := slices.IndexFunc(encodings, func(e encoding) bool { return e.rewritten > rewritten })
	if i < 0 {
		last := encodings[len(encodings)-1]
		return encoding{rewritten, rewritten * last.sent / last.rewritten, last.Effort}
	}
	low, high := encodings[i-1], encodings[i]
	far := (rewritten - low.rewritten) / (high.rewritten - low.rewritten)
	between := func(a, b swarmsim.Cost) swarmsim.Cost { return a + (b-a)*swarmsim.Cost(far) }
	return encoding{rewritten, low.sent + (high.sent-low.sent)*far, swarmsim.Effort{
		Encoding: between(low.Encoding, high.Encoding), Decoding: between(low.Decoding, high.Decoding),
	}}
}

// A payload stands for a build's content, and has no bytes. Payloads that descend from the same fresh one share a lineage,
// and each records how many bytes of each of its parts have been rewritten since then.
type payload struct {
	number, lineage int
	size            int64
	partBytes       int
	rewritten       []int
	// allRewritten is the sum of rewritten, and relinks counts the edits that were relinks.
	allRewritten, relinks int
	// before is the payload from which this one follows by one edit, and after has those that follow from this one.
	before *payload
	after  map[program.Edit]*payload
}

func (svc *service) fresh(size int64) *payload {
	svc.payloads++
	number, parts := svc.payloads, min(truePieces(size), svc.w.res.DeltaPieces)
	return &payload{
		number: number, lineage: number, size: size, partBytes: int(max(1, size/int64(parts))), rewritten: make([]int, parts),
		after: map[program.Edit]*payload{},
	}
}

func (svc *service) edited(before *payload, e program.Edit) *payload {
	svc.payloads++
	p := *before
	p.number, p.rewritten, p.before, p.after = svc.payloads, slices.Clone(p.rewritten), before, map[program.Edit]*payload{}
	c, random := e.Content, svc.w.Rand("edit", svc.Name, p.lineage, e.Number)
	rewrite := func(part, bytes int) {
		p.rewritten[part], p.allRewritten = p.rewritten[part]+bytes, p.allRewritten+bytes
	}
	if c.Files > 0 {
		svc.w.note("a rewritten file is simulated as a spot of the mean file's size")
		c.Spots, c.Percent = c.Files, 100*float64(c.Files)/float64(max(svc.Files, 1))
	}
	if c.Kind == scenario.Relink {
		p.relinks++
		for part := range p.rewritten {
			rewrite(part, int(relinkedWordBytes*float64(p.partBytes)/float64(c.EveryBytes)))
		}
	}
	for range c.Spots {
		left := int(float64(p.size) * c.Percent / 100 / float64(c.Spots))
		for part := random.IntN(len(p.rewritten)); left > 0; part, left = (part+1)%len(p.rewritten), left-p.partBytes {
			rewrite(part, min(left, p.partBytes))
		}
	}
	return &p
}

// against returns the last payload that two of one lineage have in common, and how one is encoded against the other. They
// differ by the edits of both since then.
func (p *payload) against(base *payload) (common *payload, e encoding) {
	common = p
	for other := base; common != other; other = other.before {
		if common.number > other.number {
			common, other = other, common
		}
	}
	return common, encodingAt(float64(p.allRewritten+base.allRewritten-2*common.allRewritten) / float64(p.size))
}

func (b *build) delta(base *payload, piece int) int {
	if b.lineage != base.lineage {
		return b.ChunkBytes
	}
	common, e := b.against(base)
	part := piece * len(b.rewritten) / b.Pieces
	share := float64(b.rewritten[part]+base.rewritten[part]-2*common.rewritten[part]) / float64(b.partBytes)
	if b.relinks+base.relinks > 2*common.relinks {
		share *= e.sent / e.rewritten // The more words have changed, the less well the two align.
	}
	return min(b.ChunkBytes, int((share+deltaOverhead)*float64(b.ChunkBytes))+1)
}

// effort is what a build's deltas against a base cost. The encoder soon finds that a base of another lineage is useless.
func (b *build) effort(base *payload) swarmsim.Effort {
	if b.lineage != base.lineage {
		return swarmsim.Effort{Encoding: swarmsim.Indexing, Decoding: swarmsim.Hashing}
	}
	_, e := b.against(base)
	return e.Effort
}
