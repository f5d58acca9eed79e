/*
 * What a leader may show and publish, even as one of a bare majority that reaches no store (durability.go in
 * internal/control/rollout and in internal/control/consensus). The rule:
 *
 *   People are shown only what every later leader would show. That is what is durable and, once the deadline has surely passed, the
 *   final ending of a rollout whose acceptance is durable. Hosts are sent what is durable, and any committed rollback.
 *
 * So a rollout that anybody has seen never vanishes, its ending never changes, and no host is sent a candidate whose rollback has
 * been shown. Only what an operator has overruled is excused, and only for that outage, unless it took a vote away.
 *
 * There is one rollout and one log. An entry is committed in one step, and elections are left to guard.pml. A restart empties one
 * disk, and keeps the longest log of any majority. A step that is not taken stands for a node that is down or cut off.
 * Store 1 may be retired. With MEMBERS instead, controller 3 gets a vote, and controller 2 then loses its own.
 *
 * Left out: how the bounds on the time are found (deadline.pml), permits (permit.pml), and a single controller.
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifdef MEMBERS
#define N 4
#else
#define N 3
#endif

#define HAS(set, c) ((set) >> (c) & 1)
#define COUNT(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define WITHIN(at, index) ((at) > 0 && (at) <= (index))

mtype = { succeeded, ordered, unconfirmed };

/* The committed log: its length, the index of each kind of entry or zero, and the final ending. */
byte length, accepted, rollback, intent, ended, retired, joined, left;
mtype ending;
/* How much of it each controller holds and each store has marked, and how much is known to be durable. */
byte holds[4], mark[2], durable;
/* The controllers that have saved the member list without store 1, and whether store 0 has been marked under that list. */
byte saved;
bool markedSince;
/* The length at which an operator declared committed entries durable, or zero. */
byte waivedAt;
/* Whether the deadline has passed, and whether the leader's lower bound on the time says so. */
bool late, surelyLate;
byte restarts;
/* The emptied controller, as a set, until it has caught up. No other loses its disk meanwhile. */
byte lacking;

/* History: what people and hosts have seen. */
bool seen;
mtype shown;
/* Whether the outage that was overruled still lasts, its last entry, and whether a controller lost its vote in it. */
bool outage, removedInOutage;
byte lastOfOutage;
#define EXCUSED (durable < lastOfOutage || removedInOutage)

#define VOTERS_AT(index) (WITHIN(left, index) -> 11 : (WITHIN(joined, index) -> 15 : 7))
#define VOTERS VOTERS_AT(length)
#define MAJORITY(voters) (COUNT(voters) / 2 + 1)
#define MOST_HAVE_SAVED (COUNT(saved & VOTERS) >= MAJORITY(VOTERS))
#define DURABLE(at) WITHIN(at, (waivedAt > 0 -> length : durable))

#ifdef SHOWS_WITHOUT_A_DURABLE_ACCEPTANCE
#define MAY_SHOW_ENDING (DURABLE(ended) || ended && surelyLate)
#else
#define MAY_SHOW_ENDING (DURABLE(ended) || ended && surelyLate && DURABLE(accepted))
#endif
#ifdef PUBLISHES_ANY_COMMITTED_GOAL
#define MAY_PUBLISH accepted
#else
#define MAY_PUBLISH (DURABLE(accepted) || ROLLED_BACK)
#endif
#define ROLLED_BACK (rollback || ending == unconfirmed)

#ifdef ENDS_WITHOUT_AN_INTENT
#define MAY_END DURABLE(accepted)
#else
#define MAY_END DURABLE(intent)
#endif

#ifdef CHANGES_MEMBERS_TWICE_AT_ONCE
#define MAY_CHANGE_AGAIN joined
#else
#define MAY_CHANGE_AGAIN DURABLE(joined)
#endif

inline noteDurable(index) {
	durable = MAX(durable, index);
	outage = outage && durable < waivedAt;
	lastOfOutage = (durable < lastOfOutage -> lastOfOutage : 0);
#ifndef AN_OVERRULE_NEVER_ENDS
	waivedAt = (durable < waivedAt -> waivedAt : 0)
#endif
}

/* The controllers of a set store one more entry. */
inline commit(at, set) {
	length++; at = length; lacking = lacking & ~set;
	lastOfOutage = (outage -> length : lastOfOutage);
	for (c : 0 .. N - 1) { holds[c] = (HAS(set, c) -> length : holds[c]) }
	c = 0
}

inline cut(at) { at = (at <= length -> at : 0) }

#define HELD(c) (HAS(set, c) && c != emptied -> holds[c] : 0)

/* The log goes back to what a set of controllers holds, without the emptied one. */
inline restart() {
	restarts++; length = longest; holds[emptied] = 0; lacking = 1 << emptied; waivedAt = 0;
	for (c : 0 .. N - 1) { holds[c] = MIN(holds[c], length) }
	c = 0; mark[0] = MIN(mark[0], length); mark[1] = MIN(mark[1], length); durable = MIN(durable, length);
	cut(accepted); cut(rollback); cut(intent); cut(ended); cut(retired); cut(joined); cut(left);
	ending = (ended -> ending : 0);
	outage = false; lastOfOutage = MIN(lastOfOutage, length); surelyLate = false
}

/* A leader that may have lost entries ends the rollout, unless its upper bound on the time is before the deadline. */
inline giveUpIf(mayBeLate) {
	if
	:: accepted && !ended && (mayBeLate) ->
		commit(ended, set); ending = unconfirmed;
#ifdef TRUSTS_A_FAST_WALL_CLOCK
		surelyLate = true
#endif
	:: else
	fi
}

#define RUNNING (accepted && !ended)
#define IS_MOST_OF(voters) ((set & ~(voters)) == 0 && COUNT(set) >= MAJORITY(voters))
#define MAY_COMMIT (length < ENTRIES && IS_MOST_OF(VOTERS))
#define LEAST(c) (HAS(set, c) -> holds[c] : length)

/* What a leader does with a set of controllers. */
proctype lead(byte set) {
	byte c;
	do
	:: d_step { MAY_COMMIT && !accepted && restarts == 0 -> commit(accepted, set) }
	:: d_step { MAY_COMMIT && RUNNING && !rollback -> commit(rollback, set) }
	:: d_step { MAY_COMMIT && RUNNING && !intent -> commit(intent, set) }
	:: d_step { MAY_COMMIT && RUNNING && MAY_END -> commit(ended, set); ending = (rollback -> ordered : succeeded) }
	:: d_step { MAY_COMMIT && RUNNING && surelyLate -> commit(ended, set); ending = unconfirmed }
#ifdef MEMBERS
	:: d_step { length < ENTRIES && !joined && IS_MOST_OF(15) -> commit(joined, set) }
	:: d_step { length < ENTRIES && MAY_CHANGE_AGAIN && !left && IS_MOST_OF(11) -> commit(left, set); removedInOutage = outage }
#else
	:: d_step { MAY_COMMIT && !retired && !saved -> commit(retired, set) }
#endif
#ifdef COUNTS_THE_FIRST_VOTERS
	:: d_step { COUNT(set) > MAJORITY(7) ->
#else
	:: d_step { IS_MOST_OF(VOTERS) && COUNT(set) > MAJORITY(VOTERS) ->
#endif
		c = MIN(LEAST(0), LEAST(1)); c = MIN(c, LEAST(2)); c = MIN(c, LEAST(3));
		noteDurable(c); c = 0
	}
	od
}

#ifdef FORGETS_A_RETIRED_STORE
#define MARKS_ARE_HELD (mark[0] <= longest && (saved & set || mark[1] <= longest))
#else
#define MARKS_ARE_HELD (mark[0] <= longest && (saved & set -> markedSince : mark[1] <= longest))
#endif
#define INTENT_IS_OPEN (WITHIN(intent, longest) && !WITHIN(ended, durable))
#define ARE_MOST IS_MOST_OF(VOTERS_AT(longest))
#define STORES_VOUCH (ARE_MOST && MARKS_ARE_HELD && !INTENT_IS_OPEN)

inline check() { assert((!seen || accepted) && (shown == 0 || shown == ending)) }

/* A set of controllers restarts, one of them with an empty disk. */
proctype boot(byte set, emptied) {
	byte c, longest;
	do
	:: atomic {
		restarts < RESTARTS && seen && (lacking & ~(1 << emptied)) == 0 ->
		longest = MAX(HELD(0), HELD(1)); longest = MAX(longest, HELD(2)); longest = MAX(longest, HELD(3));
		if
		:: d_step { STORES_VOUCH -> restart(); giveUpIf(late); check() } /* Somebody has kept the time. */
#ifdef TRUSTS_A_SLOW_WALL_CLOCK
		:: d_step { STORES_VOUCH -> restart(); check() }
#else
		:: d_step { STORES_VOUCH -> restart(); giveUpIf(true); check() }
#endif
		:: d_step { /* An operator gives up what is lost. */
			ARE_MOST -> restart(); seen = seen && WITHIN(accepted, durable); shown = (WITHIN(ended, durable) -> shown : 0)
		}
		:: true
		fi;
		longest = 0
	}
	od
}

inline tell(what) {
	assert(shown == 0 || shown == what);
	seen = seen || !EXCUSED; shown = (EXCUSED -> shown : what)
}

proctype world() {
	do
	:: late = true
	:: surelyLate = late
	:: d_step { mark[0] = length; markedSince = markedSince || MOST_HAVE_SAVED; noteDurable(length) }
	:: d_step { !markedSince -> mark[1] = length; noteDurable(length) }
	:: d_step { DURABLE(retired) -> saved = saved | 3 }
	:: d_step { DURABLE(retired) -> saved = 15 }
	:: d_step { durable < length && waivedAt == 0 -> waivedAt = length; outage = true; lastOfOutage = length }

	:: d_step { MAY_SHOW_ENDING -> tell(ending) }
#ifdef CONFIRMS_A_COMMITTED_ROLLBACK
	:: d_step { rollback && !ended && DURABLE(accepted) -> tell(ordered) }
#endif
	:: d_step { MAY_PUBLISH && !ROLLED_BACK -> assert(shown == 0 || shown == succeeded); seen = seen || !EXCUSED }
	od
}

init {
	byte set, c;
	atomic {
		run world();
		for (set : 3 .. (1 << N) - 1) {
			if
			:: COUNT(set) > 1 ->
				run lead(set);
				for (c : 0 .. N - 1) {
					if
					:: HAS(set, c) -> run boot(set, c)
					:: else
					fi
				}
			:: else
			fi
		}
	}
}
