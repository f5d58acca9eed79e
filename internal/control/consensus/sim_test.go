package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait"
	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

const (
	roundTrip = 80 * time.Millisecond
	// ample is far more virtual time than anything that is going to happen needs.
	ample = 20 * time.Second
)

// A world runs real Nodes and Witnesses in virtual time, on a simNet and simDisks. CONSENSUS_LOG=1 shows their logs.
type world struct {
	t          *testing.T
	authority  *identity.Authority
	tuning     tuning
	net        *simNet
	memberList *api.MemberList

	controllers, stores []*box
	mu                  sync.Mutex
	boxes               map[string]*box
}

// A box is a simulated machine. It keeps its identity when its data is wiped.
type box struct {
	w    *world
	name string
	id   *identity.Identity
	disk *simDisk
	// record is nil unless a test gives the box one. A power cut empties it.
	record *simRecord
	*life
}

// A life is one run of a box, from a start to a crash.
type life struct {
	power context.Context
	end   func(powerCut bool)
	serve func(c guardcall.Conn, protocol string)
	node  *Node
	fsm   *words
	term  *Term
}

// simulate starts a new fleet, and gives it its stores once it has a leader.
func simulate(t *testing.T, controllers, stores int, tune tuning, run func(t *testing.T, w *world)) {
	inWorld(t, controllers, tune, func(t *testing.T, w *world) {
		w.start(w.controllers...)
		w.mustLead()
		for i := range stores {
			w.stores = append(w.stores, w.enrol(fmt.Sprint("s", i), api.Role_ROLE_STORE))
		}
		w.start(w.stores...)
		w.mustMakeDurable("first")
		time.Sleep(2 * time.Second)
		run(t, w)
	})
}

func inWorld(t *testing.T, controllers int, tune tuning, run func(t *testing.T, w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, authority: identity.NewAuthority(), tuning: tune, memberList: new(api.MemberList), boxes: map[string]*box{},
			net: &simNet{cuts: map[route]bool{}, changed: make(chan struct{})}}
		w.setRoundTrip(roundTrip)
		for i := range controllers {
			w.memberList.Servers = append(w.memberList.Servers, serverNamed(fmt.Sprint("c", i), api.Role_ROLE_CONTROLLER))
		}
		for _, server := range w.memberList.Servers {
			w.controllers = append(w.controllers, w.newBox(server))
		}
		defer func() {
			for _, b := range w.boxes {
				w.powerCut(b)
			}
			w.heal()
			time.Sleep(ample)
		}()
		run(t, w)
	})
}

func serverNamed(name string, role api.Role) *api.Node {
	return &api.Node{Name: name, Role: role, Region: "here", Address: name + ":1"}
}

func (w *world) newBox(server *api.Node) *box {
	b := &box{w: w, name: server.Name, disk: new(simDisk),
		id: must(w.authority.NewIdentity(server, w.authority.Sign(w.memberList)))}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boxes[b.name] = b
	return b
}

// changeMemberList tells only the leader. The rest hear from it.
func (w *world) changeMemberList(servers []*api.Node) {
	old := w.memberList
	w.memberList = &api.MemberList{Version: old.Version + 1, Servers: servers, StoreRetirements: old.StoreRetirements}
	if len(names(w.memberList, api.Role_ROLE_STORE)) < len(names(old, api.Role_ROLE_STORE)) {
		w.memberList.StoreRetirements++
	}
	if err := w.mustLead().id.AdoptMemberList(w.authority.Sign(w.memberList)); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) enrol(name string, role api.Role) *box {
	w.changeMemberList(append(slices.Clone(w.memberList.Servers), serverNamed(name, role)))
	return w.newBox(serverNamed(name, role))
}

func (w *world) retire(b *box) {
	w.changeMemberList(slices.DeleteFunc(slices.Clone(w.memberList.Servers), func(s *api.Node) bool { return s.Name == b.name }))
}

func (b *box) alive() *life {
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	return b.life
}

func (w *world) start(boxes ...*box) {
	for _, b := range boxes {
		if b.alive() == nil {
			l := b.boot()
			w.mu.Lock()
			b.life = l
			w.mu.Unlock()
		}
	}
}

func (b *box) boot() *life {
	w, out := b.w, io.Discard
	if os.Getenv("CONSENSUS_LOG") != "" {
		out = w.t.Output()
	}
	log := slog.New(slog.NewTextHandler(out, nil)).With("node", b.name)
	power, cutPower := context.WithCancel(context.Background())
	running, kill := context.WithCancel(power)
	disk := &simDisk{image: b.disk.read(), power: running, full: b.disk.full, lag: b.disk.lag}
	b.disk = disk
	l := &life{power: power, fsm: new(words)}
	l.end = func(powerCut bool) {
		if powerCut {
			cutPower()
		}
		kill()
		if l.node != nil {
			l.node.Close()
		}
		time.AfterFunc(ample/2, cutPower)
	}
	if b.id.Authority() == nil {
		store := witness.New(b.id, log, disk.read().testimony, func(t *api.Testimony) error {
			return disk.write(func(i *image) { i.testimony = t })
		})
		booted := time.Now()
		store.Boot = func() time.Duration { return time.Since(booted) }
		l.serve = func(c guardcall.Conn, _ string) { store.ServeConn(running, c) }
		return l
	}
	dial := func(ctx context.Context, to *api.Node, protocol string) (guardcall.Conn, error) {
		there, back := route{b.name, to.Name, protocol}, route{to.Name, b.name, protocol}
		for _, r := range []route{there, back, there, back} {
			if !wait.Sleep(ctx, w.net.delay(r)) || !w.net.open(ctx, r) {
				return nil, ctx.Err()
			}
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.boxes[to.Name] == nil || w.boxes[to.Name].life == nil {
			return nil, errors.New("connection refused")
		}
		callee := w.boxes[to.Name].life
		ours, theirs := w.net.connect(there, power, callee.power)
		go callee.serve(theirs, protocol)
		return ours, nil
	}
	checked := must(checkDisk(disk, log))
	if b.record != nil {
		checked.useRecord(b.record)
	}
	tune, booted := w.tuning, time.Now()
	tune.boot = func() time.Duration { return time.Since(booted) }
	l.node = must(newNode(Config{Identity: b.id, FSM: l.fsm, Log: log}, checked, dial, tune))
	l.serve = l.node.serve
	context.AfterFunc(running, l.node.stop)
	go func() {
		for term := range l.node.Terms() {
			w.mu.Lock()
			l.term = term
			w.mu.Unlock()
		}
	}()
	return l
}

// kill closes the machines' connections, and powerCut leaves them hanging.
func (w *world) kill(boxes ...*box)     { w.stop(false, boxes) }
func (w *world) powerCut(boxes ...*box) { w.stop(true, boxes) }

func (w *world) stop(powerCut bool, boxes []*box) {
	var stopping sync.WaitGroup
	for _, b := range boxes {
		if l := b.alive(); l != nil {
			w.mu.Lock()
			b.life = nil
			w.mu.Unlock()
			stopping.Go(func() { l.end(powerCut) })
			if powerCut && b.record != nil {
				b.record = new(simRecord)
			}
		}
	}
	stopping.Wait()
}

// restartOn brings a machine back with another disk.
func (w *world) restartOn(b *box, disk image) {
	w.powerCut(b)
	b.disk = &simDisk{image: disk}
	w.start(b)
}

func (b *box) hang(hung bool) { b.disk.with(func() { b.disk.hung = hung }) }
func (b *box) fill(full bool) { b.disk.with(func() { b.disk.full = full }) }

func (b *box) slowDown(lag time.Duration) { b.disk.with(func() { b.disk.lag = lag }) }

func (w *world) setRoundTrip(d time.Duration) {
	w.net.change(func() { w.net.oneWay = func(string, string) time.Duration { return d / 2 } })
}

func (w *world) heal() { w.net.change(func() { clear(w.net.cuts) }) }

func (w *world) cutOneWay(from, to *box, protocol string) {
	w.net.change(func() { w.net.cuts[route{from.name, to.name, protocol}] = true })
}

func (w *world) cut(a, b *box) {
	w.cutOneWay(a, b, "")
	w.cutOneWay(b, a, "")
}

// split replaces all cuts with one between these controllers and the others. Everyone reaches the stores.
func (w *world) split(side ...*box) {
	w.net.change(func() {
		clear(w.net.cuts)
		for _, a := range side {
			for _, b := range w.except(side...) {
				w.net.cuts[route{a.name, b.name, ""}], w.net.cuts[route{b.name, a.name, ""}] = true, true
			}
		}
	})
}

// withhold stops entries from reaching a follower, and lets heartbeats through.
func (w *world) withhold(leader *box, followers ...*box) {
	for _, f := range followers {
		w.cutOneWay(leader, f, wire.Raft)
	}
}

func (w *world) except(boxes ...*box) []*box {
	return slices.DeleteFunc(slices.Clone(w.controllers), func(b *box) bool { return slices.Contains(boxes, b) })
}

// leading returns the term that a controller believes itself to have, and its state.
func (b *box) leading() (*Term, *words) {
	b.w.mu.Lock()
	defer b.w.mu.Unlock()
	if b.life == nil || b.term == nil || b.term.Context().Err() != nil {
		return nil, nil
	}
	return b.term, b.fsm
}

func (w *world) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	w.t.Cleanup(cancel)
	return ctx
}

func (w *world) eventually(holds func() bool) bool {
	for ctx := w.within(ample); !holds(); {
		if !wait.Sleep(ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

// lead waits for a confirmed leader other than these, and returns nil if none comes.
func (w *world) lead(not ...*box) (leader *box) {
	w.eventually(func() bool {
		for _, b := range w.except(not...) {
			if term, _ := b.leading(); term != nil && term.Confirm(context.Background()) == nil {
				leader = b
				return true
			}
		}
		return false
	})
	return leader
}

func (w *world) mustLead(not ...*box) *box {
	w.t.Helper()
	leader := w.lead(not...)
	if leader == nil {
		w.t.Fatalf("no leader:%s", w.statuses())
	}
	return leader
}

func (w *world) mustTerm() *Term {
	w.t.Helper()
	for {
		if term, _ := w.mustLead().leading(); term != nil {
			return term
		}
	}
}

func (w *world) statuses() (text string) {
	for _, b := range w.controllers {
		if l := b.alive(); l != nil {
			text += fmt.Sprintf("\n%s: %+v", b.name, l.node.Status())
		}
	}
	return text
}

// order has a controller commit a word and make it durable in the background, and says in the end whether it could.
func (b *box) order(word string) <-chan bool {
	term, _ := b.leading()
	shown, ctx := make(chan bool, 1), b.w.within(ample)
	go func() {
		if term == nil {
			shown <- false
			return
		}
		_, index, err := term.Commit(ctx, []byte(word))
		shown <- err == nil && term.MakeDurable(ctx, index) == nil
	}()
	return shown
}

func (w *world) mustMakeDurable(word string, not ...*box) *box {
	w.t.Helper()
	for range 3 { // an election may be under way
		if leader := w.mustLead(not...); <-leader.order(word) {
			return leader
		}
	}
	w.t.Fatalf("%s was not durable:%s", word, w.statuses())
	return nil
}

// A fate is what became of a word that was shown.
type fate string

const (
	kept    fate = "kept"
	lost    fate = "lost"
	stalled fate = "stalled"
)

func (w *world) fateOf(word string) fate {
	leader := w.lead()
	if leader == nil {
		return stalled
	}
	if leader.alive().fsm.has(word) {
		return kept
	}
	return lost
}

// mustAgree waits until every controller that is up has the leader's state.
func (w *world) mustAgree() []string {
	w.t.Helper()
	want := w.mustMakeDurable("last").alive().fsm.all()
	for _, b := range w.controllers {
		if l := b.alive(); l != nil && !w.eventually(func() bool { return slices.Equal(l.fsm.all(), want) }) {
			w.t.Fatalf("%s has %v, and the leader %v:%s", b.name, l.fsm.all(), want, w.statuses())
		}
	}
	return want
}

// cast returns the controllers, with the leader first.
func (w *world) cast() (a, b, c, d, e *box) {
	a = w.mustLead()
	rest := append(w.except(a), nil, nil, nil, nil)
	return a, rest[0], rest[1], rest[2], rest[3]
}
