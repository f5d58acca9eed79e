/*
 * The exception to permits (internal/host/reconcile/cutoff.go and search.go): a host that has nothing healthy, and can get no
 * permit, starts its last good build.
 *
 * The host's program has just stopped. In each tick it asks once, and gets a permit, an answer that is of no use (empty,
 * or too late), word that the leader is holding permits back for a change of goal, or nothing. Three things must hold:
 *
 *   - whatever it gets, it starts something within LATEST ticks;
 *   - if all that is wrong is a rollback's wait, which here lasts longer than CUT_OFF, it waits for its permit;
 *   - if all that is wrong is that its own relays are frozen, it gets its permit from another region.
 *
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#define SEARCH_AFTER 1
#define CUT_OFF 3
#define SEARCH_TAKES 4
#define ROLLBACK_WAITS 5
#define LATEST 9

mtype = { anything, rollback, frozenRegion, permit, useless, held, nothing };

mtype trouble, answer;
/* Ticks since the program stopped, since the last answer that counted, and since the search of other regions began. */
byte down, silence, searching;
bool searched;

#ifdef NO_SEARCH
#define SEARCHED true
#else
#define SEARCHED searched
#endif
#ifdef DEFERS_FOR_EVER
#define OVERDUE false
#else
#define OVERDUE (down >= LATEST)
#endif

active proctype host() {
	if
	:: trouble = anything
	:: trouble = rollback
	:: trouble = frozenRegion
	fi;
	do
	:: if
		:: trouble == anything -> answer = permit
		:: trouble == anything -> answer = useless
		:: trouble == anything -> answer = held
		:: trouble == anything -> answer = nothing
		:: trouble == rollback -> answer = (down < ROLLBACK_WAITS -> held : permit)
		:: trouble == frozenRegion -> answer = (searched -> permit : nothing)
		fi;
		if
		:: answer == permit -> break
#ifndef IGNORES_THE_HOLD
		:: answer == held -> silence = 0
#endif
		:: else
		fi;
		if
		:: silence >= CUT_OFF && SEARCHED || OVERDUE -> assert(trouble == anything); break
		:: else
		fi;

		down++;
		silence++;
		assert(down <= LATEST);
		if
		:: searching > 0 || silence >= SEARCH_AFTER -> searching++
		:: else
		fi;
		/* The search ends at any time, and at the latest when each relay has had its turn. */
		if
		:: searching > 0 -> searched = true
		:: searching < SEARCH_TAKES
		fi
	od
}
