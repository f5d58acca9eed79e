package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/transport/guardcall"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

// Each of these is a deliberately flawed guard, which must lose a word in the schedules that name it.
var flaws = map[string]func(evidence) bootDecision{
	"no guard": func(e evidence) bootDecision {
		if e.memberList.Version == 0 {
			return decideBoot(e)
		}
		return bootDecision{by: byItself}
	},
	"no fence": func(e evidence) bootDecision {
		e.waited = witnessGrace
		v := decideBoot(e)
		if v.by == byMostPeers || v.by == byWitnesses {
			v.by = byItself
		}
		return v
	},
	"no marks": func(e evidence) bootDecision {
		stores := map[string]witness.Testimony{}
		for name := range e.stores {
			stores[name] = witness.Testimony{Mark: &api.Mark{Term: 1, Index: 1}}
		}
		if e.stores = stores; e.marked != nil {
			e.marked = &api.Mark{Term: 1, Index: 1}
		}
		return decideBoot(e)
	},
}

// Each schedule makes a word (a test command) durable, injects faults, and reports what became of the word. Controller
// A leads at first.
var schedules = []struct {
	name        string
	controllers int
	want        fate
	exposes     []string
	run         func(w *world) fate
}{
	{"the only other holder is down while B returns with an old disk", 3, kept, []string{"no guard", "no marks"},
		func(w *world) fate {
			a, b, c, _, _ := w.cast()
			old := b.disk.read()
			w.split(c)
			w.mustMakeDurable("W")
			w.powerCut(a, b)
			w.restartOn(c, c.disk.read()) // nothing that A sent may still arrive
			w.heal()
			w.restartOn(b, old)
			if f := w.fateOf("W"); f != stalled {
				return f
			}
			if why := b.node.Status().Waiting; !strings.Contains(why, "a store has marked") {
				w.t.Errorf("B waits because %q", why)
			}
			w.start(a)
			return w.fateOf("W")
		}},
	{"B forgets a later term, and a deposed A wakes up", 3, kept, []string{"no guard"}, func(w *world) fate {
		a, b, c, _, _ := w.cast()
		old := map[*box]image{b: b.disk.read(), c: c.disk.read()}
		a.hang(true)
		stale := a.order("V")
		w.split(a)
		for _, s := range w.stores { // which would tell A of the later term
			w.cut(s, a)
		}
		leader := w.mustMakeDurable("W", a)
		b = w.except(a, leader)[0]
		w.powerCut(leader)
		w.heal()
		w.restartOn(b, old[b])
		time.Sleep(500 * time.Millisecond)
		a.hang(false)
		shown := <-stale
		if f := w.fateOf("W"); f == lost {
			return f
		}
		w.start(leader)
		if shown && w.fateOf("V") != kept {
			return lost
		}
		return w.fateOf("W")
	}},
	{"A counts an acknowledgement that B has forgotten", 5, kept, []string{"no guard", "no fence"}, func(w *world) fate {
		a, b, c, d, e := w.cast()
		old := b.disk.read()
		w.withhold(a, c, d, e)
		shown := a.order("W")
		time.Sleep(2 * roundTrip)
		w.cut(a, b)
		w.restartOn(b, old)
		w.eventually(func() bool { return b.node.replica.Load() != nil })
		w.net.change(func() { delete(w.net.cuts, route{a.name, c.name, wire.Raft}) })
		if !<-shown {
			return kept
		}
		w.powerCut(a, c)
		return w.fateOf("W")
	}},
	{"A marks an entry after B, who has forgotten it, has read the marks", 3, kept, []string{"no fence"},
		func(w *world) fate {
			a, b, c, _, _ := w.cast()
			old := b.disk.read()
			w.withhold(a, c)
			for _, s := range w.stores {
				w.cutOneWay(a, s, "")
			}
			shown := a.order("W")
			time.Sleep(2 * roundTrip)
			a.hang(true) // so that it does not notice being deposed
			a.order("X")
			w.cut(a, b)
			w.cut(a, c)
			w.restartOn(b, old)
			w.eventually(func() bool { return b.node.replica.Load() != nil })
			w.net.change(func() { delete(w.net.cuts, route{a.name, w.stores[0].name, ""}) })
			if !<-shown {
				return kept
			}
			w.powerCut(a)
			return w.fateOf("W")
		}},
	{"all five return from a power cut", 5, kept, nil, func(w *world) fate { return powerCut(w, 0, 0, false) }},
	{"four return from a power cut", 5, kept, nil, func(w *world) fate { return powerCut(w, 1, 0, false) }},
	{"three return from a power cut", 5, kept, nil, func(w *world) fate { return powerCut(w, 2, 0, true) }},
	{"two of three return from a power cut", 3, kept, nil, func(w *world) fate { return powerCut(w, 1, 0, true) }},
	{"one of one returns from a power cut", 1, kept, nil, func(w *world) fate { return powerCut(w, 0, 0, true) }},
	{"four return, one with an old disk", 5, kept, nil, func(w *world) fate { return powerCut(w, 1, 1, false) }},
	{"four return, two with old disks", 5, stalled, []string{"no guard", "no marks"},
		func(w *world) fate { return powerCut(w, 1, 2, false) }},
	{"two holders are dead and the third restarts", 5, kept, nil, func(w *world) fate { return lastHolder(w, false) }},
	{"two holders are dead and the third has an old disk", 5, stalled, []string{"no guard", "no marks"},
		func(w *world) fate { return lastHolder(w, true) }},
	{"the only controller has an old disk", 1, stalled, []string{"no guard"}, func(w *world) fate {
		a := w.mustLead()
		old := a.disk.read()
		w.mustMakeDurable("W")
		w.restartOn(a, old)
		return w.fateOf("W")
	}},
	{"the marked store is wiped too", 3, stalled, nil, func(w *world) fate {
		a, b, c, _, _ := w.cast()
		old := b.disk.read()
		w.powerCut(c, w.stores[1])
		w.mustMakeDurable("W")
		w.powerCut(a, b)
		w.restartOn(w.stores[0], image{})
		w.restartOn(b, old)
		w.start(c, w.stores[1])
		return w.fateOf("W")
	}},
	{"the mark is in a store that C has not heard of", 3, stalled, []string{"no marks"}, func(w *world) fate {
		a, b, c, _, _ := w.cast()
		old := b.disk.read()
		w.powerCut(c, w.stores[0], w.stores[1])
		w.start(w.enrol("s2", api.Role_ROLE_STORE))
		w.mustMakeDurable("W")
		w.powerCut(a, b)
		w.restartOn(b, old)
		w.start(c, w.stores[0], w.stores[1])
		return w.fateOf("W")
	}},
	{"the mark is in a store that has been retired", 3, stalled, nil, func(w *world) fate {
		a, b, c, _, _ := w.cast()
		old := b.disk.read()
		w.powerCut(c, w.stores[1])
		w.mustMakeDurable("W")
		w.retire(w.stores[0])
		time.Sleep(time.Second)
		w.powerCut(a, b, w.stores[0])
		w.restartOn(b, old)
		w.start(c, w.stores[1])
		return w.fateOf("W")
	}},
}

// powerCut shows a word on a bare majority and cuts all power. The first of its holders stay down, and the next
// return with disks from before the word.
func powerCut(w *world, dead, old int, lostEntries bool) fate {
	leader := w.mustLead()
	all := append([]*box{leader}, w.except(leader)...)
	var disks []image
	for _, b := range all {
		disks = append(disks, b.disk.read())
	}
	w.powerCut(all[len(all)/2+1:]...)
	w.mustMakeDurable("W")
	w.powerCut(slices.Concat(all, w.stores)...)
	for i := dead; i < dead+old; i++ {
		w.restartOn(all[i], disks[i])
	}
	w.start(slices.Concat(all[dead:], w.stores)...)
	f := w.fateOf("W")
	if f == kept && w.mustTerm().LostEntries != lostEntries {
		w.t.Errorf("the term's LostEntries is %v", !lostEntries)
	}
	return f
}

func lastHolder(w *world, oldDisk bool) fate {
	a, b, c, d, e := w.cast()
	disk := c.disk.read()
	w.split(d, e)
	time.Sleep(2*guardcall.MaxSilence + time.Second) // until no connection is left on which the word could arrive late
	w.mustMakeDurable("W")
	w.powerCut(a, b, c)
	if !oldDisk {
		disk = c.disk.read()
	}
	w.heal()
	w.restartOn(c, disk)
	return w.fateOf("W")
}

func TestNothingShownIsLost(t *testing.T) {
	t.Parallel()
	for _, s := range schedules {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			simulate(t, s.controllers, 2, standard, func(t *testing.T, w *world) {
				if got := s.run(w); got != s.want {
					t.Errorf("the word was %s, not %s:%s", got, s.want, w.statuses())
				}
			})
		})
	}
}

func TestAFlawedGuardLosesWhatWasShown(t *testing.T) {
	t.Parallel()
	for _, s := range schedules {
		for _, flaw := range s.exposes {
			t.Run(flaw+"/"+s.name, func(t *testing.T) {
				t.Parallel()
				flawed := standard
				flawed.decideBoot = flaws[flaw]
				var fates []fate
				// Raft's timers are random, and now and then they spare a flawed guard.
				for len(fates) < 10 && !slices.Contains(fates, lost) {
					simulate(t, s.controllers, 2, flawed, func(t *testing.T, w *world) { fates = append(fates, s.run(w)) })
				}
				if !slices.Contains(fates, lost) {
					t.Errorf("the schedule does not expose the flaw: %v", fates)
				}
			})
		}
	}
}

func TestAFleetFormsOnlyWhenAllItsFoundersAreEmpty(t *testing.T) {
	t.Parallel()
	inWorld(t, 3, standard, func(t *testing.T, w *world) {
		a, b, c := w.controllers[0], w.controllers[1], w.controllers[2]
		w.start(a, b)
		if w.lead() != nil || !strings.Contains(a.node.Status().Waiting, "c2 gave no answer") {
			t.Fatalf("with two of three founders:%s", w.statuses())
		}
		w.start(c)
		w.mustMakeDurable("W")
		w.mustAgree()

		w.powerCut(a, b, c)
		w.restartOn(a, image{})
		w.restartOn(b, image{})
		if w.lead() != nil {
			t.Fatal("two wiped controllers formed a fleet of their own")
		}
		w.start(c)
		if f := w.fateOf("W"); f != kept {
			t.Fatalf("the word was %s", f)
		}

		w.enrol("s0", api.Role_ROLE_STORE)
		time.Sleep(time.Second)
		w.powerCut(a, b, c)
		for _, box := range w.controllers {
			w.restartOn(box, image{})
		}
		if w.lead() != nil || !strings.Contains(a.node.Status().Waiting, "restore a backup") || a.node.Overrule() == nil {
			t.Fatalf("a fleet with a past began again from nothing:%s", w.statuses())
		}
	})
}

func TestARestartAmongAllPeersDisturbsNobody(t *testing.T) {
	t.Parallel()
	for _, controllers := range []int{3, 5} {
		simulate(t, controllers, 2, standard, func(t *testing.T, w *world) {
			_, b, _, _, _ := w.cast()
			term, old := w.mustTerm(), b.disk.read()
			for _, disk := range []image{old, {}} {
				w.mustMakeDurable("W")
				w.kill(b)
				time.Sleep(time.Minute) // long enough for Raft to back off as far as it goes
				w.mustMakeDurable("missed")
				began := time.Now()
				w.restartOn(b, disk)
				w.mustAgree()
				if took := time.Since(began); took > 2*time.Second || w.mustTerm() != term {
					t.Errorf("it caught up in %v, and the term went from %d to %d", took, term.Number, w.mustTerm().Number)
				}
			}
		})
	}
}

func TestAForgottenVoteIsNotCastAgain(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 0, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		term := w.mustTerm().Number
		w.restartOn(b, image{})
		w.eventually(func() bool { return b.node.replica.Load() != nil })
		w.powerCut(a, c)
		ask := func(term uint64, last position) bool {
			header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(c.name), Addr: []byte(c.name)}
			resp := must(b.node.replica.Load().receiveVote(w.within(ample), &raft.RequestVoteRequest{RPCHeader: header,
				Term: term, LastLogTerm: last.term, LastLogIndex: last.index, LeadershipTransfer: true}))
			return resp.(*raft.RequestVoteResponse).Granted
		}
		point := b.node.replica.Load().catchUpTo
		if ask(term, point) {
			t.Error("it voted in a term in which it may have voted before")
		}
		if ask(term+1, position{point.term, point.index - 1}) {
			t.Error("it voted for a log below its catch-up point")
		}
		if !ask(term+1, point) {
			t.Error("it refused a vote that is safe")
		}
	})
}

func TestAnEntryThatIsNotDurableCanBeLostAndTheNextTermsSaySo(t *testing.T) {
	t.Parallel()
	for _, inSnapshot := range []bool{false, true} {
		simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
			a, b, c, _, _ := w.cast()
			old, term := b.disk.read(), w.mustTerm()
			w.powerCut(c, w.stores[0])
			var index uint64
			for range 5 {
				_, index, _ = term.Commit(w.within(ample), []byte("not durable"))
			}
			if term.MakeDurable(w.within(2*notDurableAfter), index) == nil || a.node.Status().NotDurable == "" {
				t.Fatalf("a bare majority durable an entry without a store:%s", w.statuses())
			}
			if inSnapshot {
				if err := a.node.replica.Load().raft.Snapshot().Error(); err != nil {
					t.Fatal(err)
				}
			}
			w.split(a)
			w.cut(a, w.stores[0])
			w.restartOn(b, old)
			w.start(c, w.stores[0])
			if w.mustLead(a); w.fateOf("not durable") != lost || !w.mustTerm().LostEntries {
				t.Fatalf("expected a loss, and a term that reports it:%s", w.statuses())
			}

			w.heal()
			w.eventually(func() bool { return !a.fsm.has("not durable") && a.node.Status().Applied > term.Start })
			failOver := func() {
				leader := w.mustLead()
				w.kill(leader)
				w.mustLead()
				w.start(leader)
			}
			if failOver(); !w.mustTerm().LostEntries {
				t.Error("LostEntries was cleared before any leader had committed a command")
			}
			if all := w.mustAgree(); slices.Contains(all, "not durable") {
				t.Errorf("a lost entry came back: %v", all)
			}
			if failOver(); w.mustTerm().LostEntries {
				t.Error("LostEntries was still set after a command")
			}
		})
	}
}

func TestOverrule(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		if err := a.node.Overrule(); !errors.Is(err, ErrNotWaiting) {
			t.Errorf("overruling a healthy leader: %v", err)
		}
		w.powerCut(a, b, w.stores[0])
		w.start(b)
		if w.lead() != nil || !strings.Contains(b.node.Status().Waiting, "store s0 gave no answer") {
			t.Fatalf("with no witness:%s", w.statuses())
		}
		if err := b.node.Overrule(); err != nil || !w.mustTerm().LostEntries {
			t.Fatalf("after Overrule: %v%s", err, w.statuses())
		}
		leader := w.mustLead()
		shown := leader.order("W")
		time.Sleep(2 * notDurableAfter)
		if err := leader.node.Overrule(); err != nil || !<-shown {
			t.Errorf("overruling a leader that cannot make entries durable: %v", err)
		}
		w.start(a, c, w.stores[0])
		w.mustAgree()
	})
}

func TestAnOverruleStandsUntilTheControllerHasCaughtUp(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c)
		w.mustMakeDurable("W")
		w.powerCut(a, b, w.stores[0])
		w.start(b, c)
		time.Sleep(5 * time.Second)
		must(0, c.node.Overrule())
		w.kill(b)
		if time.Sleep(ample); c.node.Status().Waiting == "" {
			t.Error("it does not wait, although the log that it was to go on with is gone")
		}
		w.start(b)
		time.Sleep(ample)
		must(0, b.node.Overrule())
		if f := w.fateOf("W"); f != kept {
			t.Errorf("W was %s:%s", f, w.statuses())
		}
	})
}

func TestAWipedStoreVouchesAgainOnceItIsMarked(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 1, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c)
		w.restartOn(w.stores[0], image{})
		w.mustMakeDurable("W")
		w.restartOn(b, image{})
		w.restartOn(a, a.disk.read())
		if f := w.fateOf("W"); f != kept {
			t.Errorf("the word was %s:%s", f, w.statuses())
		}
	})
}

// Two lost disks are more than is promised, but a controller that has seen a mark knows that its log is short.
func TestAMarkIsRememberedWhenItsStoreFallsSilent(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		old := map[*box]image{a: a.disk.read(), b: b.disk.read()}
		w.powerCut(c)
		w.mustMakeDurable("W")
		w.powerCut(a, b)
		w.restartOn(a, old[a])
		w.restartOn(b, old[b])
		w.start(c)
		if f := w.fateOf("W"); f != stalled {
			t.Fatalf("with the stores up, the word was %s", f)
		}
		w.kill(w.stores...)
		if f := w.fateOf("W"); f != stalled {
			t.Errorf("with the stores down, the word was %s", f)
		}
	})
}

// Old disks look sound, but empty ones do not: a majority of those may have held the only copies.
func TestAnEmptyMajorityWaitsForTheStores(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c)
		w.mustMakeDurable("W")
		w.powerCut(a, b)
		w.kill(w.stores...)
		w.restartOn(a, image{})
		w.restartOn(b, image{})
		w.start(c)
		if f := w.fateOf("W"); f != stalled {
			t.Errorf("the word was %s", f)
		}
	})
}

// Whoever lets a majority restart without a store that has long been silent must still pass this.
func TestAStoreThatHadLongBeenSilentIsAskedForWhatItConfirmedAfterAnOverrule(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, standard, func(t *testing.T, w *world) {
		a, b, c, _, _ := w.cast()
		w.powerCut(c, w.stores[1])
		time.Sleep(10 * time.Minute)
		w.powerCut(a, w.stores[0])
		w.start(c, w.stores[1])
		w.restartOn(b, image{})
		time.Sleep(ample)
		must(0, b.node.Overrule())
		must(0, c.node.Overrule())
		w.mustMakeDurable("W")
		w.powerCut(b, c, w.stores[1])
		w.start(a, w.stores[0])
		w.restartOn(b, image{})
		if w.fateOf("W") == lost {
			t.Error("W was shown, and is lost")
		}
	})
}
