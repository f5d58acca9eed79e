package explore

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/control/state"
)

// termLeap is how far the boot guard raises the term when the stores vouch for a controller. Epochs follow it.
const termLeap = 1_000_000

// A log is what Raft and the boot guard guarantee, and no more.
type log struct {
	w           *world
	controllers []*controller

	entries []*api.Command
	// truth has every committed entry applied, the moment that it is committed.
	truth   *state.State
	durable int

	// current is the only term that can commit or confirm. Earlier ones may not know that yet.
	current  *term
	backedAt time.Duration
	amnesic  bool
}

// A controller is one replica.
type controller struct {
	*machine
	state      *state.State
	clock      state.Clock
	wallOffset time.Duration
	term       *term
}

func newLog(w *world, controllers int) *log {
	l := &log{w: w, truth: state.New()}
	for i := range controllers {
		c := &controller{machine: w.newMachine(fmt.Sprint("controller-", i))}
		c.forget()
		l.controllers = append(l.controllers, c)
	}
	w.every(100*ms, l.tend)
	return l
}

// found writes the entries that set the fleet up.
func (l *log) found(nodes []*api.Node, service *api.Service) {
	at, enrolments := l.controllers[0].stamp(), &api.Enrolments{}
	for _, role := range []api.Role{api.Role_ROLE_STORE, api.Role_ROLE_HOST} {
		l.append(&api.Command{At: at, Kind: &api.Command_CreateToken{
			CreateToken: &api.Token{Hash: []byte{byte(role)}, Role: role, TtlMs: 1000},
		}})
	}
	for _, n := range nodes {
		key := sha256.Sum256([]byte(n.Name))
		n.PublicKey, n.Address = key[:], n.Name+":1"
		enrolments.Enrolments = append(enrolments.Enrolments, &api.Enrolment{TokenHash: []byte{byte(n.Role)}, Node: n})
	}
	l.append(&api.Command{At: at, Kind: &api.Command_Enrol{Enrol: enrolments}})
	l.append(&api.Command{At: at, Service: service.Name, Kind: &api.Command_ApplyService{ApplyService: service}})
	l.durable = len(l.entries)
}

func (l *log) service() *state.Service { return l.truth.Services()[0] }

func (l *log) append(cmd *api.Command) {
	cmd = proto.CloneOf(cmd)
	l.entries = append(l.entries, cmd)
	result := l.truth.Apply(uint64(len(l.entries)), cmd)
	if cmd.Service != "" || cmd.GetBeginTerm() != nil {
		l.w.judge.committed(cmd, result)
	}
}

func (l *log) majority() int { return len(l.controllers)/2 + 1 }

// backers counts the controllers that c can talk to, itself included.
func (l *log) backers(c *controller) (n int) {
	for _, other := range l.controllers {
		if talk(c.machine, other.machine) {
			n++
		}
	}
	return n
}

func (l *log) backs(t *term) bool {
	return t == l.current && t != nil && t.live() && l.backers(t.controller) >= l.majority()
}

func (l *log) electable() []*controller {
	return slices.DeleteFunc(slices.Clone(l.controllers), func(c *controller) bool { return l.backers(c) < l.majority() })
}

// tend replicates to followers, and elects a leader when the last has been out of touch for a second.
func (l *log) tend() {
	if l.backs(l.current) {
		l.backedAt = l.w.now
		for _, c := range l.controllers {
			if c.term == nil && talk(c.machine, l.current.machine) {
				c.catchUp(l.entries)
			}
		}
		return
	}
	if candidates := l.electable(); len(candidates) > 0 && l.w.now-l.backedAt > time.Second && l.w.chance(0.5) {
		l.elect(pick(l.w, candidates))
	}
}

func (l *log) elect(c *controller) {
	w, number := l.w, uint64(1)
	if old := l.current; old != nil {
		number = old.number + 1
		// Some of what the old leader had sent may have reached the winner.
		for _, p := range old.pending[:w.rng.IntN(len(old.pending)+1)] {
			l.append(p.Command)
		}
	}
	c.term.end()
	if l.durable < len(l.entries) && w.chance(0.5) {
		l.loseTail(l.durable + w.rng.IntN(len(l.entries)-l.durable))
		c.forget()
		number += termLeap
	}
	c.catchUp(l.entries)

	w.counts.Elections++
	w.note("%s leads term %d; amnesic: %v", c.name, number, l.amnesic)
	l.current, l.backedAt = newTerm(c, number, l.amnesic), w.now
}

// loseTail is a controller coming back with an old disk beside a bare majority, vouched for by the stores.
func (l *log) loseTail(keep int) {
	l.w.counts.AmnesicElections++
	l.w.note("entries %d to %d are lost", keep+1, len(l.entries))
	l.entries, l.amnesic = l.entries[:keep:keep], true
	truth := &controller{machine: l.controllers[0].machine, state: state.New()}
	truth.catchUp(l.entries)
	l.truth = truth.state
	for _, c := range l.controllers {
		if c.state.Index() > uint64(keep) {
			c.state = state.New()
		}
	}
}

func (c *controller) forget() { c.state, c.clock = state.New(), state.StartClock(c.boot()) }

// catchUp returns the result of the last entry.
func (c *controller) catchUp(entries []*api.Command) (last state.Result) {
	for i := int(c.state.Index()); i < len(entries); i++ {
		last = c.state.Apply(uint64(i+1), entries[i])
		if c.term == nil {
			c.clock.Follow(c.boot(), c.state)
		}
	}
	return last
}

func (c *controller) stamp() *api.Stamp {
	return &api.Stamp{
		FleetMs:    c.clock.Read(c.boot()).Milliseconds(),
		WallUnixMs: (1000*time.Hour + c.w.now + c.wallOffset).Milliseconds(),
	}
}
