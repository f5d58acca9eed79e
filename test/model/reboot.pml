/*
 * The wait for the stores after most controllers have rebooted (decideBoot in internal/control/consensus).
 *
 * Unlike in guard.pml, any number of controllers may come back with old disks. There is one decision, which a disk or a mark has or lacks.
 * The rule is that no leader lacks a durable decision, unless a controller has started while no store in the member list had it, and no
 * controller that was up. That exception is the limit that the guarantees state.
 *
 * A probe is one step, and reaches every node that is up. Partitions, terms, fences and the start of a bare majority are in guard.pml.
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#ifndef N
#define N 3
#endif
#define STORES 2
#define MAJORITY (N / 2 + 1)
#define BIT(i) (1 << (i))
#define ALL (BIT(N) - 1)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define NOBODY N

/* Sets of controllers. One that is behind has been vouched for, and knows that it lacks the decision. */
byte up = ALL, running = ALL, whole = ALL, behind, holders;
byte leader = 0;
/* Sets of stores: those in the member list, those that are up, those that have any mark, and those whose mark has the decision. */
byte listed = 3, storesUp = 3, marked = 3, witnesses;
bool proposed, durable, misled, over;

#define SOUND (running & ~behind)
#define UNSURE COUNT(up & ~SOUND & ~whole)
#define AWAY (N - COUNT(up))
#define ANSWERING (storesUp & listed)

#ifdef AWAITS_A_RETIRED_STORE
#define AWAITED 3
#else
#define AWAITED listed
#endif
#if defined(ONE_MARK_IS_ENOUGH)
#define STORES_HEARD ((ANSWERING & marked) != 0 || ANSWERING == AWAITED)
#elif defined(AN_EMPTY_STORE_IS_ENOUGH)
#define STORES_HEARD ((ANSWERING & ~marked) != 0 || ANSWERING == AWAITED)
#else
#define STORES_HEARD (ANSWERING == AWAITED)
#endif
#ifdef BELIEVES_A_FOLLOWER /* The disk of the last controller hangs, so it never finds out that its leader is gone. */
#define MAY_HIDE (UNSURE > 1 && UNSURE + AWAY >= MAJORITY && !(running & BIT(N - 1)))
#else
#define MAY_HIDE (UNSURE > 1 && UNSURE + AWAY >= MAJORITY)
#endif
#define MAY_BE_OLD(i) (MAY_HIDE && !(whole & BIT(i)) && (!STORES_HEARD || AWAY > 0 && (AWAITED & ~marked) != 0))

#ifdef EVERY_PEER_IS_ENOUGH /* An absent learner that hides the wait has the same effect. */
#define WAITS(i) (MAY_BE_OLD(i) && AWAY > 0)
#else
#define WAITS(i) MAY_BE_OLD(i)
#endif
#define HEARS_ENOUGH(i) (COUNT(up) > MAJORITY || whole & BIT(i) && COUNT(up) >= MAJORITY)
#define IS_KNOWN ((holders & up) != 0 || (witnesses & ANSWERING) != 0)

inline stop(i) {
	up = up & ~BIT(i); running = running & ~BIT(i); behind = behind & ~BIT(i);
	leader = (leader == i || COUNT(running) < MAJORITY -> NOBODY : leader)
}

proctype controller(byte i) {
	end: do
	:: d_step { !over && up & BIT(i) -> stop(i) }
	:: d_step { !over && !(up & BIT(i)) && whole & BIT(i) -> whole = whole & ~BIT(i) }                      /* Its machine reboots. */
	:: d_step { !over && !((up | whole) & BIT(i)) && holders & BIT(i) -> holders = holders & ~BIT(i) }      /* Its disk goes back. */
	:: d_step { !over && !(up & BIT(i)) -> up = up | BIT(i) }
	:: d_step {
		!over && up & ~running & BIT(i) && HEARS_ENOUGH(i) && !WAITS(i) ->
		misled = misled || durable && !IS_KNOWN && !(whole & BIT(i)) && (witnesses & listed) == 0;
		running = running | BIT(i);
		if
		:: IS_KNOWN && !(holders & BIT(i)) -> behind = behind | BIT(i); whole = whole & ~BIT(i)
		:: else -> whole = whole | BIT(i)
		fi
	}
	:: d_step {
		/* Nobody waits once all controllers and every store in the member list are up. */
		!over && up == ALL && ANSWERING == listed && !(running & BIT(i)) -> assert(!WAITS(i))
	}
	:: d_step {
		!over && leader == NOBODY && SOUND & BIT(i) && COUNT((holders & BIT(i) -> running : SOUND & ~holders)) >= MAJORITY ->
		leader = i;
		assert(holders & BIT(i) || !durable || misled);
		over = proposed && !(holders & BIT(i))
	}
	:: d_step { !over && leader == i && !proposed -> proposed = true; holders = BIT(i) }
	:: d_step {
		!over && leader != NOBODY && holders & BIT(leader) && running & ~holders & BIT(i) ->
		holders = holders | BIT(i); behind = behind & ~BIT(i); whole = whole | BIT(i);
		durable = durable || COUNT(holders & running) > MAJORITY
	}
	od
}

proctype store(byte s) {
	end: do
	:: d_step { !over -> storesUp = storesUp ^ BIT(s) }
	:: d_step { !over && marked & BIT(s) -> marked = marked & ~BIT(s); witnesses = witnesses & ~BIT(s) } /* Its disk is lost. */
	:: d_step { !over && leader != NOBODY && listed & BIT(s) -> listed = listed & ~BIT(s) }              /* It is retired. */
	:: d_step {
		!over && leader != NOBODY && holders & BIT(leader) && COUNT(holders & running) >= MAJORITY && ANSWERING & ~witnesses & BIT(s) ->
		marked = marked | BIT(s); witnesses = witnesses | BIT(s); durable = true
	}
	od
}

init {
	byte i;
	atomic {
		for (i : 0 .. N - 1) { run controller(i) }
		for (i : 0 .. STORES - 1) { run store(i) }
	}
}
