/*
 * Permits (internal/fleet/permit.go, internal/rollout): a host activates a release only while the committed goal
 * assigns it, so never after its rollback is committed.
 *
 * Epoch 1 assigns the release, and epoch 2 rolls it back. Leaders follow one another at any moment, and a deposed one
 * does not know. Any message, and any step of anybody's, can be as late as it likes. Time passes in ticks, and the
 * host's clock may miss one in the life of a permit.
 *
 * Left out: relays, who can only delay or repeat what is signed; and the instant between the host's last look at its
 * clock and exec, which a kernel timer closes.
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#define LEADERS 2
#define ASKS 2
#define LIFE 2
#ifdef NO_MARGIN_FOR_DRIFT
#define DRAIN LIFE
#else
#define DRAIN (LIFE + 1)
#endif

#define BIT(i) (1 << (i))
#define GRANT(nonce, epoch) BIT(2 * (nonce) + (epoch) - 1)

/* The log. Epoch 0 is what is left if epoch 1, being unsecured, is lost. */
byte committed = 1, elected;
bool secured;

/* The network: the goals and the grants that have ever been sent, and the host's present ask, if it has one. */
byte goals, grants, nonce;

/* The host. */
byte goal, permitLeft;
bool clockSlipped;

/* Each leader's memory. */
byte view[LEADERS], drainLeft[LEADERS], asked[LEADERS];
bool confirmed[LEADERS], withholding[LEADERS], proposed[LEADERS];

#ifdef GRANTS_UNSECURED
#define MAY_SHOW true
#else
#define MAY_SHOW secured
#endif

active [LEADERS] proctype leader() {
	byte me = _pid;
	d_step {
		elected == me -> view[me] = committed;
#ifndef NEW_LEADER_ASSUMES_NO_GRANTS
		drainLeft[me] = DRAIN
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
#ifndef NO_CONFIRM
		confirmed[me] &&
#endif
		asked[me] > 0 && view[me] > 0 && MAY_SHOW && (view[me] == 2 || !withholding[me]) ->
		grants = grants | GRANT(asked[me], view[me]);
		drainLeft[me] = DRAIN
	}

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
	do
	:: d_step { committed > 0 -> secured = true }
	/* An election may commit what its predecessor proposed, or lose what is not secured. */
	:: d_step { elected < LEADERS - 1 -> elected++ }
	:: d_step { elected < LEADERS - 1 && proposed[elected] && committed == 1 -> elected++; committed = 2 }
	:: d_step { elected < LEADERS - 1 && !secured -> elected++; committed = 0 }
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

active proctype host() {
	do
	:: d_step { goal < 1 && goals & BIT(1) -> goal = 1 }
	:: d_step { goal < 2 && goals & BIT(2) -> goal = 2 }
	:: d_step { goal == 1 && nonce < ASKS -> nonce++; permitLeft = LIFE; clockSlipped = false }
#ifdef COUNTS_FROM_ARRIVAL
	:: d_step { goal == 1 && nonce > 0 && PERMITTED -> permitLeft = LIFE }
#endif
	:: d_step { goal == 1 && permitLeft > 0 && PERMITTED -> assert(committed == 1) }
	od
}

inline tick() {
	for (i : 0 .. LEADERS - 1) { drainLeft[i] = (drainLeft[i] > 0 -> drainLeft[i] - 1 : 0) }
	i = 0
}

active proctype time() {
	byte i;
	do
	:: d_step { tick(); permitLeft = (permitLeft > 0 -> permitLeft - 1 : 0) }
	:: d_step { !clockSlipped -> clockSlipped = true; tick() }
	od
}
