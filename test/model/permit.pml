/*
 * Permits (internal/fleet/permit.go, internal/control/rollout): a host activates a release only while the committed goal
 * assigns it, so never after its rollback is committed.
 *
 * Epoch 1 assigns the release, and epoch 2 rolls it back. Leaders follow one another at any moment, and a deposed one
 * does not know. Any message, and any step of anybody's, can be as late as it likes. Time passes in ticks, and the
 * host's clock may miss one in the life of a permit.
 *
 * The release is either a candidate or a good build that is then withdrawn. A permit for a good build may be extended,
 * for a host on a slow link. Anybody may ask for that at any time, so the leader here extends permits as it likes, once a
 * flag in the log allows that. A new leader outwaits extended permits only if it finds the flag set, or may have lost it.
 * The flag makes nine times as many states, so it is always set unless FLAG_CHANGES is defined, and then the host asks once.
 * When a host may do without a permit is in cutoff.pml.
 *
 * Left out: relays, who can only delay or repeat what is signed; and the instant between the host's last look at its
 * clock and exec, which a kernel timer closes.
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#define LEADERS 2 /* as many as controllers() runs */
#ifdef FLAG_CHANGES
#define ASKS 1
#define CLEARS_AFTER EXTENDED_DRAIN
#else
#define ASKS 2
#define CLEARS_AFTER 0
#endif
#define LIFE 2
#define EXTENDED_LIFE 4
#ifdef NO_MARGIN_FOR_DRIFT
#define DRAIN LIFE
#else
#define DRAIN (LIFE + 1)
#endif
#ifdef EXTENDED_PERMITS_DRAIN_AS_OTHERS
#define EXTENDED_DRAIN DRAIN
#else
#define EXTENDED_DRAIN (EXTENDED_LIFE + 1)
#endif

#define BIT(i) (1 << (i))
#define GRANT(nonce, epoch) BIT(2 * (nonce) + (epoch) - 1)

/* The log. Epoch 0 is what is left if epoch 1, not being durable, is lost. */
byte committed = 1, elected;
bool durable, candidate, extending = true, mayHaveLostTheFlag;

/* The network: the goals and the grants that have ever been sent, and the host's present ask, if it has one. */
byte goals, grants, extendedGrants, nonce;

/* The host. It counts down the life of an extended permit, of which an ordinary one gets the first part. */
byte goal, permitLeft;
bool clockSlipped;

/* Each leader's memory. */
byte view[LEADERS], drainLeft[LEADERS], extendedLeft[LEADERS], asked[LEADERS];
bool confirmed[LEADERS], withholding[LEADERS], proposed[LEADERS], allowed[LEADERS];

#ifdef GRANTS_NOT_DURABLE
#define MAY_SHOW true
#else
#define MAY_SHOW durable
#endif

#ifdef EXTENDS_FOR_A_CANDIDATE
#define MAY_EXTEND true
#else
#define MAY_EXTEND !candidate
#endif

/* A deposed leader's controller goes on applying the log, so the flag that it holds may be a later leader's. */
#if defined(EXTENDS_WITHOUT_THE_FLAG)
#define FLAG_ALLOWS true
#elif defined(READS_A_LATER_LEADERS_FLAG)
#define FLAG_ALLOWS (allowed[me] || elected != me && extending)
#else
#define FLAG_ALLOWS allowed[me]
#endif

#ifdef TRUSTS_A_FLAG_THAT_MAY_BE_LOST
#define INHERITS extending
#else
#define INHERITS (extending || mayHaveLostTheFlag)
#endif

#ifdef NO_CONFIRM
#define CONFIRMED true
#else
#define CONFIRMED confirmed[me]
#endif
#define MAY_GRANT (CONFIRMED && asked[me] > 0 && view[me] > 0 && MAY_SHOW && (view[me] == 2 || !withholding[me]))

proctype leader(byte me) {
	d_step {
		elected == me -> view[me] = committed;
		extending = INHERITS;
		allowed[me] = extending;
		extendedLeft[me] = (extending -> CLEARS_AFTER : 0);
#if defined(NEW_LEADER_ASSUMES_NO_EXTENSION)
		drainLeft[me] = DRAIN
#elif !defined(NEW_LEADER_ASSUMES_NO_GRANTS)
		drainLeft[me] = (candidate || !extending -> DRAIN : EXTENDED_DRAIN)
#endif
	}
	do
	:: d_step { view[me] > 0 && MAY_SHOW -> goals = goals | BIT(view[me]) }

	/* An ask arrives, the majority is confirmed, and some time later the grant is made. */
	:: d_step {
		nonce > asked[me] -> asked[me] = nonce;
#ifndef CONFIRMS_BEFORE_THE_ASK
		confirmed[me] = false
#endif
	}
	:: d_step { elected == me -> confirmed[me] = true }
	:: d_step {
		MAY_GRANT -> grants = grants | GRANT(asked[me], view[me]);
#ifdef LAST_GRANT_SETS_THE_WAIT
		drainLeft[me] = DRAIN
#else
		drainLeft[me] = (drainLeft[me] > DRAIN -> drainLeft[me] : DRAIN)
#endif
	}
	:: d_step {
		MAY_GRANT && MAY_EXTEND && FLAG_ALLOWS -> extendedGrants = extendedGrants | GRANT(asked[me], view[me]);
		drainLeft[me] = EXTENDED_DRAIN;
		extendedLeft[me] = CLEARS_AFTER
	}

#ifdef FLAG_CHANGES
	/* The flag is set at any time. To clear it, a leader waits for extended permits to expire, and then stops granting them. */
	:: d_step { elected == me -> extending = true; allowed[me] = true }
	:: d_step {
#ifndef CLEARS_THE_FLAG_EARLY
		extendedLeft[me] == 0 &&
#endif
		allowed[me] -> allowed[me] = false
	}
	:: d_step { elected == me && !allowed[me] -> extending = false }
#endif

	/* A rollback: stop granting, in memory only; wait; propose; and learn later, or never, that it was committed. */
	:: d_step { view[me] == 1 -> withholding[me] = true }
	:: d_step {
#ifndef NO_DRAIN
		drainLeft[me] == 0 &&
#endif
		withholding[me] -> proposed[me] = true
	}
	:: d_step { elected == me && proposed[me] && committed == 1 -> committed = 2 }
	:: d_step { elected == me && committed == 2 -> view[me] = 2 }
	/* A rollback that is no longer wanted is dropped, unless it may be in the log. */
	:: d_step {
#ifndef GRANTS_WHILE_IN_DOUBT
		!proposed[me] &&
#endif
		withholding[me] -> withholding[me] = false
	}
	od
}

active proctype controllers() {
	atomic {
		if
		:: candidate = true
		:: skip
		fi;
		run leader(0);
		run leader(1)
	}
	do
	:: d_step { committed > 0 -> durable = true }
	/* An election may commit what its predecessor proposed, or lose what is not durable. */
	:: d_step { elected < LEADERS - 1 -> elected++ }
	:: d_step { elected < LEADERS - 1 && proposed[elected] && committed == 1 -> elected++; committed = 2 }
	:: d_step { elected < LEADERS - 1 && !durable -> elected++; committed = 0 }
#ifdef FLAG_CHANGES
	:: d_step { elected < LEADERS - 1 -> elected++; extending = false; mayHaveLostTheFlag = true }
#endif
	od
}

#ifdef IGNORES_THE_NONCE
#define ANSWERED(epoch) (grants & (GRANT(1, epoch) | GRANT(2, epoch)))
#else
#define ANSWERED(epoch) (grants & GRANT(nonce, epoch))
#endif
#ifdef IGNORES_THE_EPOCH
#define PERMITTED (ANSWERED(1) || ANSWERED(2))
#else
#define PERMITTED ANSWERED(goal)
#endif

#ifdef HOST_EXTENDS_ITS_OWN_PERMIT
#define ORDINARY_LIFE_LEFT (permitLeft > 0)
#else
#define ORDINARY_LIFE_LEFT (permitLeft > EXTENDED_LIFE - LIFE)
#endif

active proctype host() {
	do
	:: d_step { goal < 1 && goals & BIT(1) -> goal = 1 }
	:: d_step { goal < 2 && goals & BIT(2) -> goal = 2 }
	:: d_step { goal == 1 && nonce < ASKS -> nonce++; permitLeft = EXTENDED_LIFE; clockSlipped = false }
#ifdef COUNTS_FROM_ARRIVAL
	:: d_step { goal == 1 && nonce > 0 && PERMITTED -> permitLeft = EXTENDED_LIFE }
#endif
	:: d_step { goal == 1 && ORDINARY_LIFE_LEFT && PERMITTED -> assert(committed == 1) }
	:: d_step { goal == 1 && permitLeft > 0 && extendedGrants & GRANT(nonce, goal) -> assert(committed == 1) }
	od
}

inline tick() {
	for (i : 0 .. LEADERS - 1) {
		drainLeft[i] = (drainLeft[i] > 0 -> drainLeft[i] - 1 : 0);
		extendedLeft[i] = (extendedLeft[i] > 0 -> extendedLeft[i] - 1 : 0)
	}
	i = 0
}

active proctype time() {
	byte i;
	do
	:: d_step { tick(); permitLeft = (permitLeft > 0 -> permitLeft - 1 : 0) }
	:: d_step { !clockSlipped -> clockSlipped = true; tick() }
	od
}
