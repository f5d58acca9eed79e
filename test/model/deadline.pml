/*
 * A rollout's deadline through restarts on the stores' word (beginTerm in internal/control/state, outOfTime in
 * internal/control/rollout, and bounds.go in internal/control/consensus). It has the clocks that guard.pml leaves out.
 *
 * The rollout was accepted at time 0. A leader may show its rollback although that is not durable. A restart keeps either the
 * log that is durable or the one that is committed. The next leader must charge the rollout with the time that its clock lacks.
 * It goes by a ceiling on the last leader's clock, if a controller that has stayed up has one. Otherwise it goes by its wall
 * clock, which may be fast. Until its charge is durable, it trusts only the floor that comes with the ceiling. Three things must hold:
 *
 *   - a rollout whose rollback has been shown does not go on;
 *   - the first leader that charges the rollout ends it early only by the error of what it goes by;
 *   - a ceiling charges no time twice.
 *
 * FENCE is a design that has not been adopted, in which the stores' fence carries the charge (journal/bugs/N1-*.md). It is
 * never late, and is excused from the second rule.
 *
 * That is the rule after an operator's word. SLOW_CLOCKS has that after the stores' word, when a leader gives the rollout up if there is
 * no ceiling. It is excused from the second rule then, and its wall clock may be slow. Two stores can stand for the controller that stays up.
 *
 * Left out: drift, for which a ceiling that is a tick too high stands in.
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#define ALLOWED 4
#define LAST_TICK 5
#ifndef LAST_TERM
#define LAST_TERM 3
#endif
#define FAST 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log has the time of its last entry, the time that has been charged, and the term of its last command. */
typedef Log { byte at, lost, term; bool ended };
Log durable, committed;

byte now, term, clock, surelyBehind;
bool leads = true, shown;
/* Whether a wall clock has ever been fast, or a ceiling too high. */
bool everFast;
/* What a follower that has stayed up takes the leader's clock to be at least and at most, and an answer on its way to it. */
byte floor, ceiling, ceilingTerm, answerFloor, answer, answerTerm;
/* The charge in the stores' fence. */
byte fenced;

inline copy(to, from) { to.at = from.at; to.lost = from.lost; to.term = from.term; to.ended = from.ended }

inline dropAnswer() { answerFloor = 0; answer = 0; answerTerm = 0 }

#define SETTLED (durable.term == term)
#if defined(FENCE) || defined(TRUSTS_ANY_CHARGE)
#define TRUSTED committed.lost
#else
#define TRUSTED (SETTLED -> committed.lost : surelyBehind)
#endif
#define MAY_SHOW (clock + TRUSTED >= ALLOWED)

#if defined(FENCE)
#define HAS_CEILING false
#elif defined(CEILING_OF_ANY_TERM)
#define HAS_CEILING (ceilingTerm > 0)
#else
#define HAS_CEILING (ceilingTerm == committed.term)
#endif

inline fence(charge) {
#if defined(FENCE) && defined(A_LATER_FENCE_REPLACES_THE_CHARGE)
	fenced = charge
#elif defined(FENCE)
	fenced = MAX(fenced, charge)
#else
	skip
#endif
}

inline begin(skew) {
	everFast = everFast || skew > 0;
	term++; leads = true; clock = committed.at;
	charge = MAX(clock, (HAS_CEILING -> ceiling : now + skew)) - clock;
#ifdef TRUSTS_THE_CEILING
	surelyBehind = (HAS_CEILING -> charge : 0);
#else
	surelyBehind = (HAS_CEILING -> MAX(clock, floor) - clock : 0);
#endif
#ifdef THE_WINNER_HAS_NOT_READ_THE_FENCE
	committed.ended = committed.ended || clock + charge + committed.lost >= ALLOWED;
#else
	committed.ended = committed.ended || clock + charge + MAX(committed.lost, fenced) >= ALLOWED;
#endif
#if defined(SLOW_CLOCKS) && !defined(BELIEVES_THE_WALL_CLOCK)
	committed.ended = committed.ended || !HAS_CEILING;
#endif
	assert(!shown || committed.ended);
#if defined(SLOW_CLOCKS)
	assert(term > 2 || !committed.ended || !HAS_CEILING || now + 1 >= ALLOWED);
#elif !defined(FENCE) || defined(NEVER_EARLY)
	assert(term > 2 || !committed.ended || now + (HAS_CEILING -> 1 : skew) >= ALLOWED || fenced > 0 && everFast);
#endif
	fence(charge);
	committed.lost = (HAS_CEILING -> committed.lost + charge : MAX(committed.lost, charge));
	assert(everFast || clock + committed.lost <= now || !HAS_CEILING);
	committed.term = term;
#ifdef NEVER_LATE
	assert(clock + TRUSTED >= now);
#endif
	charge = 0
}

active proctype fleet() {
	byte charge;
	d_step { term = 1; durable.term = 1; committed.term = 1 }
	do
	:: d_step {
		now < LAST_TICK ->
		now++; clock = (leads -> clock + 1 : 0);
		floor = (ceilingTerm > 0 -> floor + 1 : 0); ceiling = (ceilingTerm > 0 -> ceiling + 1 : 0);
#ifndef CEILING_COUNTS_FROM_ARRIVAL
		answer = (answerTerm > 0 -> answer + 1 : 0)
#endif
	}
	:: d_step { leads -> committed.at = clock }
	:: d_step { leads -> copy(durable, committed); fenced = 0 }
	:: d_step { leads && MAY_SHOW -> committed.ended = true; shown = true }
#ifndef FENCE
	:: d_step { leads && SETTLED && answerTerm == 0 -> answerFloor = clock; answer = clock; answerTerm = term }
	:: d_step { leads && SETTLED && answerTerm == 0 -> answerFloor = clock; answer = clock + 1; answerTerm = term; everFast = true }
	:: d_step { answerTerm > 0 -> floor = answerFloor; ceiling = answer; ceilingTerm = answerTerm; dropAnswer() }
	:: d_step { floor = 0; ceiling = 0; ceilingTerm = 0; dropAnswer() } /* The follower restarts too. */
#endif
	:: d_step { leads && term < LAST_TERM -> term++; clock = committed.at; surelyBehind = 0; committed.term = term } /* A failover. */
	:: d_step { leads = false; clock = 0; surelyBehind = 0 }
	:: d_step { !leads -> copy(committed, durable) }
	:: d_step { !leads -> fence(now - committed.at) } /* A controller fences the stores, and another is elected, or none. */
	:: d_step { !leads && term < LAST_TERM -> begin(0) }
	:: d_step { !leads && term < LAST_TERM -> begin(FAST) }
#ifdef SLOW_CLOCKS
	:: d_step { !leads && term < LAST_TERM -> begin(-FAST) }
#endif
	od
}
