package aggregate

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
)

// maxAsks bounds one host's unanswered asks. Further ones are dropped, and the host asks again.
const maxAsks = 256

type ask struct {
	host    *Host
	service string
	ends    time.Duration // when any permit that answers it would have run out
	nonce   []byte
	wants   []*api.Activation // those that a goal here could allow
	// unknown are those of a service that has no goal here. After a restore none comes, and the leader may yet know that they are barred.
	unknown []*api.Activation
}

// Nothing vouches for those, so a batch has only a few.
const maxUnknownWants, maxUnknownWantBytes = 256, 400

// A batch is the asks that one grant will answer.
type batch struct {
	asks   []ask
	tree   *fleet.NonceTree
	leader *Leader

	grant  *api.Grant // nil until it comes
	signed *api.Signed
}

func (r *Relay) takeAsk(now time.Duration, h *Host, m *api.Ask) error {
	if len(m.Nonce) != fleet.NonceBytes {
		return fmt.Errorf("its ask has a nonce of %d bytes, not %d", len(m.Nonce), fleet.NonceBytes)
	}
	if h.asks >= maxAsks {
		return nil
	}
	a := ask{host: h, service: m.Activation.GetService(), ends: now + fleet.LifeOf(m.Activation), nonce: m.Nonce}
	// Only what a goal names is passed on without a bound, so that a hostile host cannot inflate the batch that it shares with others.
	for _, want := range []*api.Activation{m.Activation, m.StandIn} {
		if s := r.serviceNamed[want.GetService()]; s != nil && slices.Contains(s.scopes, fleet.ScopeOf(want)) {
			a.wants = append(a.wants, &api.Activation{
				Service: s.goal.Service, Group: want.Group, Release: want.Release, Extended: want.Extended, Long: want.Long,
			})
		} else if s == nil && want != nil && len(want.Service+want.Group+want.Release) <= maxUnknownWantBytes {
			a.unknown = append(a.unknown, &api.Activation{Service: want.Service, Group: want.Group, Release: want.Release})
		}
	}
	h.asks++
	r.waiting = append(r.waiting, a)
	return nil
}

func (r *Relay) batchAsks(l *Leader) *api.AskBatch {
	if len(r.waiting) == 0 {
		return nil
	}
	m, hosts := &api.AskBatch{}, roaring.New()
	nonces := make([][]byte, len(r.waiting))
	var unknown []*api.Activation
	for i, a := range r.waiting {
		nonces[i] = a.nonce
		hosts.Add(a.host.node.Number)
		for _, want := range a.wants {
			m.Wanted = addWanted(m.Wanted, want)
		}
		for _, want := range a.unknown {
			if len(unknown) < maxUnknownWants {
				unknown = addWanted(unknown, want)
			}
		}
	}
	for _, want := range unknown {
		m.Wanted = addWanted(m.Wanted, want)
	}
	b := &batch{asks: r.waiting, tree: fleet.NewNonceTree(nonces), leader: l}
	r.batches, r.waiting = append(r.batches, b), nil
	m.Root = b.tree.Root()
	if encoded := fleet.EncodeHosts(hosts); len(encoded) <= fleet.MaxAskingHostsBytes {
		m.Hosts = encoded
	}
	return m
}

// addWanted lists each release once. The batch asks for the longest permit that any host wants.
func addWanted(wanted []*api.Activation, want *api.Activation) []*api.Activation {
	i := slices.IndexFunc(wanted, func(w *api.Activation) bool {
		return w.Service == want.Service && fleet.ScopeOf(w) == fleet.ScopeOf(want)
	})
	if i < 0 {
		return append(wanted, want)
	}
	if fleet.LifeOf(want) > fleet.LifeOf(wanted[i]) {
		wanted[i] = want
	}
	return wanted
}

// requeueAsks moves unanswered asks from older sessions back to the queue for the newest. Asking twice is safe, because
// a permit's life is counted from the host's ask, whoever answers it and whenever.
func (r *Relay) requeueAsks() {
	newest := r.newest()
	r.batches = slices.DeleteFunc(r.batches, func(b *batch) bool {
		orphaned := b.grant == nil && b.leader != newest
		if orphaned {
			r.waiting = append(r.waiting, b.asks...)
		}
		return orphaned
	})
}

// expireAsks drops the asks whose permits would have expired by now.
func (r *Relay) expireAsks(now time.Duration) {
	dead := func(a ask) bool { return now > a.ends }
	r.batches = slices.DeleteFunc(r.batches, func(b *batch) bool {
		if slices.ContainsFunc(b.asks, func(a ask) bool { return !dead(a) }) {
			return false
		}
		r.waiting = append(r.waiting, b.asks...)
		return true
	})
	r.waiting = slices.DeleteFunc(r.waiting, func(a ask) bool {
		if dead(a) {
			a.host.asks--
		}
		return dead(a)
	})
}

func (r *Relay) takeGrant(reply *api.GrantReply) error {
	i := slices.IndexFunc(r.batches, func(b *batch) bool { return b.grant == nil && bytes.Equal(b.tree.Root(), reply.Root) })
	if i < 0 || reply.Grant == nil {
		return nil
	}
	grant := &api.Grant{}
	if err := r.open(reply.Grant, grant); err != nil {
		return fmt.Errorf("grant: %w", err)
	}
	r.batches[i].grant, r.batches[i].signed = grant, reply.Grant
	return nil
}

// issuePermits gives a permit to each host in every batch of requests that the leader has answered. That signed answer
// is the batch's grant. A batch is held back until the relay has the goals that its grant refers to, because a host must
// receive a goal before a permit for it.
func (r *Relay) issuePermits() {
	goalIsMissing := func(a *api.Activation) bool {
		s := r.serviceNamed[a.Service]
		return s == nil || s.goal.Epoch < a.Epoch
	}
	r.batches = slices.DeleteFunc(r.batches, func(b *batch) bool {
		if b.grant == nil || slices.ContainsFunc(b.grant.Allowed, goalIsMissing) || slices.ContainsFunc(b.grant.AllowedOnce, goalIsMissing) {
			return false
		}
		for i, a := range b.asks {
			// An ask can come before the report that gives the agent's version.
			if !a.host.isServed(a.service) || r.mustNotStart(a) {
				a.host.asks--
				continue
			}
			a.host.permits = append(a.host.permits, &api.Permit{Grant: b.signed, Nonce: a.nonce, Path: b.tree.Path(i)})
			r.wake(a.host)
		}
		return true
	})
}

func (h *Host) nextPermit() *api.Permit {
	if len(h.permits) == 0 {
		return nil
	}
	permit := h.permits[0]
	h.permits = slices.Delete(h.permits, 0, 1)
	h.asks--
	return permit
}
