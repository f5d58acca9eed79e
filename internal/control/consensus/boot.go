package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/witness"
)

const (
	// fenceGrace is how long a booting node waits for its last peers before it fences the others, which forces an
	// election.
	fenceGrace = time.Second
	// witnessGrace is how long it waits for enough peers before it relies on the witnesses, which can lose entries that
	// are committed but not durable.
	witnessGrace = 3 * time.Second

	// GreetingGrace is how long a running relay or store may need to find a controller that has started, and to show it the member
	// list. A controller with an old copy of its identity folder has no other way to learn of the fleet's past.
	GreetingGrace = 3 * time.Second

	// eraTerms is the length of an era. An election adds only one to the term, so a jump to a later era passes every
	// term that absent controllers can have reached.
	eraTerms = 1_000_000
	// overrideOffset is the least distance from the start of its era at which an operator's term begins. The witnesses' term begins
	// at the very start, so whichever controller is elected can tell from its term who vouched for the log.
	overrideOffset = eraTerms / 8
	// Controllers whose disks may all be old could elect a leader in a term that they have forgotten. So each skips a random
	// number of terms, up to maxTermsSkipped.
	maxTermsSkipped = 1000
)

func era(term uint64) uint64 { return term / eraTerms }

// nextEra returns the first term of the first era that begins at least half an era after term.
func nextEra(term uint64) uint64 { return (era(term+eraTerms/2) + 1) * eraTerms }

// A position identifies a log entry. Positions are ordered as Raft orders candidates' logs: by term, and then by index.
type position struct{ term, index uint64 }

// genesis is the position of the first entry: the initial configuration, which every founding controller writes
// identically.
var genesis = position{1, 1}

func (p position) below(q position) bool {
	return cmp.Or(cmp.Compare(p.term, q.term), cmp.Compare(p.index, q.index)) < 0
}

func (p position) String() string { return fmt.Sprintf("entry %d of term %d", p.index, p.term) }

func lastOf(s *api.Standing) position { return position{s.GetLastTerm(), s.GetLastIndex()} }
func markOf(m *api.Mark) position     { return position{m.GetTerm(), m.GetIndex()} }

// evidence is what a booting controller has learnt from the other servers. All of it was said after it booted.
type evidence struct {
	self        string
	memberList  *api.MemberList
	controllers map[string]*api.Standing     // by name: the controllers that answered, and this one
	stores      map[string]witness.Testimony // by name: the stores that answered
	marked      *api.Mark                    // the highest mark that any store has reported, even one that is now silent
	hasHeard    func(store string) bool      // whether a store has answered at some time, and so counts towards marked
	fleetAge    time.Duration                // since the fleet's keys were created
	whole       bool                         // its own disk agrees with its bootRecord
	waited      time.Duration                // for how long a grace period has been the only reason to wait
}

// A voucher says who vouched for a controller.
type voucher string

const (
	byFounders  voucher = "every founder, all of them empty"
	byEveryPeer voucher = "every other controller"
	byMostPeers voucher = "a majority of the controllers"
	byWitnesses voucher = "the stores"
	byItsRecord voucher = "itself, since only its process has restarted"
	byItself    voucher = "itself, having neither peers nor stores"
	byOperator  voucher = "an operator"
)

// A bootDecision says whether a controller may start Raft. If so, the controller must assume that it has voted in every
// term up to term, and acknowledged every entry up to catchUpTo.
type bootDecision struct {
	by        voucher
	catchUpTo position
	term      uint64
	// whyWait is set if the controller may not start yet. inGrace is set too if it is only waiting out a grace period.
	whyWait string
	inGrace bool
	// mayHaveForgotten means that a majority may have gone through terms of which no disk that was asked knows.
	mayHaveForgotten bool
	// peersSlowness is about how long the others took to write a fence, if that was unusually long.
	peersSlowness time.Duration
}

// decideBoot finds an upper bound on what this controller may have promised before it booted. There are four ways.
//
// Every peer answers. Whoever received a promise has a term and a log at least as high as it, so the highest answer is
// a bound, and no election is needed.
//
// A majority answers, not counting this node. It overlaps every majority that included this node, so it has every
// committed entry. Once it has been fenced by one term, no absent leader or candidate can complete a majority with a
// forgotten promise.
//
// Its disk agrees with its bootRecord, so it has forgotten nothing. That would be wrong if the controller had run on another
// machine meanwhile, so the peers are preferred, and a mark beyond the logs still makes it wait.
//
// Every witness answers. The marks bound only the durable entries and say nothing about terms, so the term must jump to
// a new era. That is not enough while an intent is open (see intent.go).
//
// Each way assumes that the other disks are not old too. whyDisksMayBeOld checks that for all of them.
func decideBoot(e evidence) bootDecision {
	newest, term := e.newest()
	mark := e.highestMark()
	v := bootDecision{catchUpTo: lastOf(newest), term: term}
	wait := func(format string, args ...any) bootDecision {
		v.whyWait = fmt.Sprintf(format, args...)
		return v
	}
	if v.catchUpTo.below(markOf(mark)) {
		v.catchUpTo = markOf(mark)
	}
	if v.catchUpTo.below(markOf(e.marked)) {
		v.catchUpTo = markOf(e.marked)
	}
	if !genesis.below(lastOf(newest)) {
		absent := e.absent(names(e.memberList, api.Role_ROLE_CONTROLLER))
		switch past := e.memberList.GetVersion() > 0 || mark != nil; {
		case past && len(absent) == 0:
			return wait("this fleet has run before, but every controller's data is empty: " +
				"bring back a data folder, or restore a backup")
		case past:
			return wait("this controller's data is empty, and %s, which may have it, gave no answer", list(absent))
		case len(absent) > 0:
			return wait("a new fleet forms once all of its controllers are up, and %s gave no answer", list(absent))
		case e.waited < min(GreetingGrace, e.fleetAge-e.waited): // Keys that were made a moment ago can have no past.
			v.inGrace = true
			return wait("giving relays and stores a moment to say whether this fleet has run before")
		}
		v.by = byFounders
		return v
	}

	voters, stores := newest.Voters, names(e.memberList, api.Role_ROLE_STORE)
	members := slices.Concat(voters, newest.Learners)
	if !slices.Contains(members, e.self) {
		return wait("it has no vote: give it one with `fleetwave controllers promote %s`", e.self)
	}
	absent := e.absent(members)
	alone := slices.Equal(voters, []string{e.self})
	var writable, writablePeers int // voters that can write, and so be fenced: with and without this node
	// A follower may believe in a leader that is long gone, so hasLeader must never be what makes a start safe.
	hasLeader, peersCaughtUp := false, true
	for name, s := range e.controllers {
		if !s.Stuck && slices.Contains(voters, name) {
			writable++
			if name != e.self {
				writablePeers++
			}
		}
		hasLeader = hasLeader || s.Led
		peersCaughtUp = peersCaughtUp && (s.Sound || name == e.self)
	}
	if newest.LastTerm < e.memberList.GetRestoredTerm() && !hasLeader {
		return wait("an operator has restored the fleet, and no controller that answers has its log since then: start one that has")
	}
	if lastOf(newest).below(v.catchUpTo) && !hasLeader {
		return wait("a store has marked %v, which no controller that answers has: start the one that has it, "+
			"or restore a backup", v.catchUpTo)
	}
	grace := time.Duration(0)
	switch {
	case alone && len(stores) == 0:
		v.by = byItself
	case !alone && len(absent) == 0:
		v.by = byEveryPeer
	case writablePeers > len(voters)/2:
		v.by, grace = byMostPeers, fenceGrace
	case writable <= len(voters)/2:
		return wait("no majority: %d of %d controllers answer and can write", writable, len(voters))
	case e.whole:
		if v.by = byItsRecord; !alone || len(e.stores) < len(stores) {
			grace = fenceGrace
		}
	case hasLeader:
		return wait("the others go on without this controller, which must hear from %s", list(absent))
	default:
		why := e.whyWitnessesCannotVouch(stores)
		// The only controller of a fleet shows no ending under an intent until that is durable, so the marks cover it.
		if single := alone && len(names(e.memberList, api.Role_ROLE_CONTROLLER)) == 1; why == "" && newest.OpenIntent && !single {
			why = "they cannot tell how a rollout ended that was about to succeed"
		}
		// Within an era no committed entry is lost, so a later log is at least as long as the marked one.
		if why == "" && era(newest.LastTerm) == era(mark.Term) && newest.LastIndex < mark.Index {
			why = fmt.Sprintf("they have marked %v, which belongs to another log", markOf(mark))
		}
		if why != "" && alone {
			return wait("only the stores can vouch for this controller's disk, and %s", why)
		} else if why != "" {
			return wait("without %s only the stores can vouch for this controller's disk, and %s", list(absent), why)
		}
		v.by = byWitnesses
		for _, t := range e.stores {
			v.term = max(v.term, t.Fence)
		}
		if !alone {
			grace = witnessGrace
		}
	}
	if why := e.whyDisksMayBeOld(stores); why != "" {
		return wait("%s", why)
	}
	v.mayHaveForgotten = e.rebootedMajority() > 0
	// A store's mark may show a loss that the rules above rule out only on trust, so give the stores time to answer.
	if !peersCaughtUp && len(e.stores) < len(stores) {
		grace = witnessGrace
	}
	if e.waited < grace {
		v.inGrace = true
		return wait("giving the other controllers and the stores a moment to answer")
	}
	return v
}

// rebootedMajority returns how many voters cannot vouch for their own disks, if there are several, and if they and the absent ones are
// a majority. That majority may have made a decision which no disk that answers has. Otherwise it returns zero.
func (e evidence) rebootedMajority() (rebooted int) {
	newest, _ := e.newest()
	if newest.JustRestored { // The operator has given up whatever the others had.
		return 0
	}
	for _, name := range newest.Voters {
		if s := e.controllers[name]; s != nil && !s.Sound && !s.Whole {
			rebooted++
		}
	}
	if rebooted < 2 || rebooted+len(e.absent(slices.Clone(newest.Voters))) <= len(newest.Voters)/2 {
		return 0
	}
	return rebooted
}

// whyDisksMayBeOld explains why a witness of the last decision may not have been heard. It returns "" if this controller need not wait.
//
// After a power cut an old disk looks like any other. One store's mark is enough to make a decision durable, so every store must have answered.
// If one has lost its mark, an absent voter may be the only witness left. A fleet without stores waits for that voter only if it sees that
// disks are empty.
func (e evidence) whyDisksMayBeOld(stores []string) string {
	rebooted := e.rebootedMajority()
	if rebooted == 0 || e.whole || e.justOverruled() {
		return ""
	}
	newest, _ := e.newest()
	away := e.absent(slices.Clone(newest.Voters))
	silent := slices.DeleteFunc(slices.Clone(stores), e.hasHeard)
	if len(silent) > 0 {
		return fmt.Sprintf("%d controllers have rebooted, so only the stores can tell whether their disks are old: start store %s",
			rebooted, list(silent))
	}
	if why := e.whyWitnessesCannotVouch(stores); why != "" && len(away) > 0 && (len(stores) > 0 || e.emptyVoters()+len(away) > len(newest.Voters)/2) {
		return fmt.Sprintf("%d controllers have rebooted, so without %s only the stores can tell whether their disks are old, and %s",
			rebooted, list(away), why)
	}
	return ""
}

func (e evidence) emptyVoters() (empty int) {
	newest, _ := e.newest()
	for _, name := range newest.Voters {
		if s := e.controllers[name]; s != nil && !genesis.below(lastOf(s)) {
			empty++
		}
	}
	return empty
}

// justOverruled reports whether an operator has ended some controller's wait since the last election. That does for all who wait for the
// stores, since it has fenced them, and the next leader will know that entries may be lost.
func (e evidence) justOverruled() bool {
	newest, _ := e.newest()
	for _, s := range e.controllers {
		if s.JustOverruled && newest.LastTerm < s.Term {
			return true
		}
	}
	return false
}

// whyWitnessesCannotVouch explains why the stores' marks may not cover every durable entry. It returns "" if they do.
func (e evidence) whyWitnessesCannotVouch(stores []string) string {
	if len(stores) == 0 {
		return "the fleet has none"
	}
	for _, name := range stores {
		switch t, ok := e.stores[name]; {
		case !ok:
			return fmt.Sprintf("store %s gave no answer", name)
		case t.Mark == nil:
			return fmt.Sprintf("store %s is new or has lost its disk", name)
		}
	}
	for _, name := range e.highestMark().Witnesses {
		if !slices.Contains(stores, name) {
			return fmt.Sprintf("store %s, now retired, may have had the last mark", name)
		}
	}
	if e.highestMark().StoreRetirements < e.memberList.GetStoreRetirements() {
		return "a store that has been retired since the others were last marked may have had the last mark"
	}
	return ""
}

// newest returns the standing of the controller with the most up-to-date log, and the highest term of any.
func (e evidence) newest() (newest *api.Standing, term uint64) {
	newest = e.controllers[e.self]
	for _, name := range slices.Sorted(maps.Keys(e.controllers)) {
		s := e.controllers[name]
		if lastOf(newest).below(lastOf(s)) {
			newest = s
		}
		term = max(term, s.Term)
	}
	return newest, term
}

// hasLeaderAt reports whether some controller that has a leader has reached a position, and has this one as a member.
func (e evidence) hasLeaderAt(p position) bool {
	for _, s := range e.controllers {
		if s.Led && !lastOf(s).below(p) && slices.Contains(slices.Concat(s.Voters, s.Learners), e.self) {
			return true
		}
	}
	return false
}

func (e evidence) highestMark() (highest *api.Mark) {
	for _, name := range slices.Sorted(maps.Keys(e.stores)) {
		if m := e.stores[name].Mark; markOf(highest).below(markOf(m)) {
			highest = m
		}
	}
	return highest
}

func (e evidence) absent(controllers []string) []string {
	return slices.DeleteFunc(controllers, func(name string) bool { return e.controllers[name] != nil })
}

// names returns, in order, those of the member list's servers that have a role. A store that has been revoked is no witness.
func names(memberList *api.MemberList, role api.Role) (names []string) {
	for _, server := range memberList.GetServers() {
		if server.Role == role && (role != api.Role_ROLE_STORE || !fleet.ListRevokes(memberList, server)) {
			names = append(names, server.Name)
		}
	}
	slices.Sort(names)
	return names
}

func list(names []string) string { return strings.Join(names, " and ") }
