package rollout

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// A replica that loses its power stays healthy in the reports until its last one expires. So a host gets a turn only when the replicas
// that must stay, its witnesses, have answered a challenge that was sent after the turn came due. They are asked again until the turn has
// been used, and one that stops answering is no longer relied on. See journal/shards.md.

// spareWitnesses is how many more replicas are asked than must answer.
const spareWitnesses = 8

type witnesses struct {
	// dueTurns are the hosts that the reports alone would let go down, and unusedTurns those that may do so already. Both are as of this look.
	dueTurns, unusedTurns *roaring.Bitmap
	// calls are those whose proofs are still fresh. All the witnesses are called again at recallAt.
	calls    []*witnessCall
	recallAt time.Duration
	// unproven have let a call expire, and have answered none since.
	unproven *roaring.Bitmap
}

// A witnessCall asks the witnesses of some hosts' turns to prove their health. It has a challenge for each release that they run.
type witnessCall struct {
	sentAt       time.Duration
	turns, asked *roaring.Bitmap
	proofs       []*proofs
}

func newWitnesses() witnesses {
	return witnesses{dueTurns: roaring.New(), unusedTurns: roaring.New(), unproven: roaring.New()}
}

func (c *witnessCall) hasProofOf(host uint32) bool {
	return slices.ContainsFunc(c.proofs, func(p *proofs) bool { return p.proven.Contains(host) })
}

// review begins a look. It drops the calls that were sent before some time.
func (w *witnesses) review(expired time.Duration, steady *roaring.Bitmap) {
	w.dueTurns.Clear()
	w.unusedTurns.Clear()
	for _, c := range w.calls {
		if c.sentAt < expired {
			w.unproven.Or(c.asked)
		}
		for _, p := range c.proofs {
			w.unproven.AndNot(p.proven)
		}
	}
	w.unproven.And(steady)
	w.calls = slices.DeleteFunc(w.calls, func(c *witnessCall) bool { return c.sentAt < expired })
}

// callWitnesses returns the challenges that are due. It must follow the decisions about turns.
func (r *replicas) callWitnesses(svc *state.Service) (challenges []*api.Challenge) {
	w := &r.witnesses
	if r.goal == nil || fleet.Count(w.dueTurns)+fleet.Count(w.unusedTurns)+fleet.Count(w.unproven) == 0 {
		return nil
	}
	call := &witnessCall{sentAt: r.Now(), turns: w.dueTurns.Clone()}
	if r.Now() >= w.recallAt {
		w.recallAt = r.Now() + min(askAgainAfter+r.gap(), proofLife(fleet.Count(r.members))/2)
		call.asked = roaring.Or(r.witnessesOf(svc, roaring.Or(w.dueTurns, w.unusedTurns)), w.unproven)
	} else {
		for _, earlier := range w.calls {
			call.turns.AndNot(earlier.turns)
		}
		call.asked = r.witnessesOf(svc, call.turns)
	}
	if call.asked.And(r.steady); call.asked.IsEmpty() {
		return nil
	}
	for _, release := range slices.Sorted(maps.Keys(r.readyOn)) {
		if hosts := roaring.And(call.asked, r.readyOn[release]); !hosts.IsEmpty() {
			p := r.newProofs(&api.Challenge{Service: svc.Name(), Release: release})
			p.want(hosts)
			call.proofs, challenges = append(call.proofs, p), append(challenges, p.due(r.Now())...)
		}
	}
	w.calls = append(w.calls, call)
	return challenges
}

// witnessesOf returns the steady replicas whose proofs may be needed for the turns of some hosts. A large shard is not asked as a whole.
func (r *replicas) witnessesOf(svc *state.Service, hosts *roaring.Bitmap) *roaring.Bitmap {
	witnesses, others, steadyDue := roaring.New(), roaring.AndNot(r.reliable, hosts), roaring.And(r.reliable, hosts)
	for _, bound := range fleet.LabelBounds(svc.TurnPolicy()) {
		if bound.Keep == 0 {
			continue
		}
		for s := range r.shardsBy(bound.Label).shardsOf(hosts) {
			wanted := bound.Keep + spareWitnesses
			for host := range s.among(others) {
				if moved := r.movedBy[bound.Label]; moved != nil && moved.Contains(host) {
					continue
				}
				witnesses.Add(host)
				if wanted--; wanted == 0 {
					break
				}
			}
			// A wave and a deferral may each have chosen a host that the other relies on. The later ones then vouch for the first.
			if lacking := wanted - spareWitnesses; lacking > 0 {
				due := slices.Sorted(s.among(steadyDue))
				witnesses.AddMany(due[min(len(due), max(1, len(due)-lacking)):])
			}
		}
	}
	return witnesses
}

// witnessed returns those of some hosts for which enough witnesses have given proofs. The others' witnesses will be called.
func (b *turnBudget) witnessed(hosts *roaring.Bitmap) *roaring.Bitmap {
	if hosts.IsEmpty() {
		return hosts
	}
	type question struct {
		shard *shard
		call  *witnessCall
	}
	w, answers := &b.witnesses, map[question]bool{}
	staying := roaring.AndNot(b.reliable, roaring.Or(b.taken, hosts))
	hasEnough := func(label *labelBudget, s *shard, call *witnessCall, keep int) bool {
		enough, known := answers[question{s, call}]
		if !known {
			for host := range s.among(call.asked) {
				if keep > 0 && staying.Contains(host) && !label.moved.Contains(host) && call.hasProofOf(host) {
					keep--
				}
			}
			enough = keep == 0
			answers[question{s, call}] = enough
		}
		return enough
	}
	return filter(hosts, func(host uint32) bool {
		for _, label := range b.labels {
			keep := b.keptBeside(host, label)
			if keep == 0 {
				continue
			}
			w.dueTurns.Add(host)
			proves := func(call *witnessCall) bool {
				return call.turns.Contains(host) && hasEnough(label, label.index.ofHost[host], call, keep)
			}
			if !slices.ContainsFunc(w.calls, proves) {
				return false
			}
		}
		return true
	})
}
