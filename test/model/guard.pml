/*
 * The boot guard and the witnesses (internal/control/consensus), on top of Raft.
 *
 * Controller 0 loses its disk, at any moment, and is vouched for one answer at a time. Nothing is ever down or cut: a
 * step that is not taken stands for both. A message is counted in the step in which it is answered, and stays counted,
 * which is how a promise outlives the memory of it.
 *
 * Each leader writes one entry, named by its term. So a log is a set of terms, and its position is its highest member.
 *
 * With ENDINGS, a leader's entry may also open an intent, close it, or end the one rollout that is running. A leader that
 * writes several such entries is one that is elected again at once. Any leader may find a success or a rollback due, whatever
 * the others' clocks say, and every ending is shown as soon as it is committed, whether or not it is durable. So the deadline
 * passes when a rollback is first committed. Only a leader that may have lost entries is trusted to see that, by its wall clock.
 *
 * Left out: changes of membership and of the member list, snapshots, and a store whose disk is old rather than empty.
 * Defining one of the names in model_test.go's table of flaws breaks a rule.
 */

#ifndef N
#define N 3
#endif
#ifndef STORES
#define STORES 1
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 3
#endif
#ifndef CANDIDATES
#define CANDIDATES N /* only the highest-numbered controllers campaign */
#endif
#ifndef WIPES
#define WIPES 1
#endif
#ifndef STORE_WIPES
#define STORE_WIPES 0
#endif

#define MAJORITY (N / 2 + 1)
#define ERA (CAMPAIGNS + WIPES + 1) /* longer than elections and fences can fill */
#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define RUNS(i) (i != 0 || phase == running)
#define FLOOR(i) (i == 0 -> floor : 0)

mtype = { follower, candidate, leader, running, asking, fencingPeers, leapingStores, leapingPeers, rereading };

/* On a controller's disk. */
byte term[N], last[N];
int entries[N];
bool voted[N];
/* In its memory: who has voted for it, or holds its entry; and which wiped stores it has been confirmed for. */
mtype role[N] = follower;
byte backers[N], confirmed[N];

byte mark[STORES], fence[STORES];
bool knows[STORES] = true;

/* Controller 0's guard. */
mtype phase = running;
byte floor, known, peersHeard, storesHeard;

/*
 * History, as sets of terms. An entry is skipped if a later leader was elected without it. A leader commits, and makes
 * durable, only its own entry: those before it come along, as a term has one leader.
 */
int led, committed, durable, skipped, skippedInItsEra;
byte campaigns, wipes, storeWipes;

/* The terms whose logs end with an open intent, with a success and with a rollback, and those whose entries have been chosen. */
int intent, succeeded, rolledBack, chosen;
/* The entry before a leader's own, and whether that leader wrote it too, in the term before. */
byte before[N];
bool goesOn[N];

inline follow(i) { role[i] = follower; backers[i] = 0; confirmed[i] = 0; before[i] = 0; goesOn[i] = false }

inline raise(i, to) {
	if
	:: term[i] < to -> term[i] = to; voted[i] = false; follow(i)
	:: else
	fi
}

inline check() {
	assert((durable & skipped) == 0);          /* Nothing shown is lost. */
	assert((committed & skippedInItsEra) == 0); /* A term that loses anything else knows that it may have lost entries. */
	assert((committed & succeeded) == 0 || (committed & rolledBack) == 0) /* An ending never changes. */
}

#define HAS(set, t) ((set) >> (t) & 1)
#define PAST_DEADLINE ((committed & rolledBack) != 0)

/* A new leader's log says what the entry before its own said. One that may have lost entries minds the deadline. */
inline inherit(i) {
#ifdef ENDINGS
	before[i] = last[i];
	intent = intent | HAS(intent, last[i]) << term[i];
	succeeded = succeeded | HAS(succeeded, last[i]) << term[i];
	rolledBack = rolledBack | HAS(rolledBack, last[i]) << term[i];
#ifndef IGNORES_THE_WALL_CLOCK
	rolledBack = rolledBack | (term[i] / ERA > last[i] / ERA && PAST_DEADLINE && !HAS(succeeded, last[i]) -> BIT(term[i]) : 0);
#endif
#endif
	skip
}

#define REACHED(i, t) (i < N && RUNS(i) && term[i % N] >= t -> 1 : 0)
#define WITHIN(i, t) (i < N && RUNS(i) && term[i % N] <= t -> 1 : 0)
#define MOST(f, t) (f(0, t) + f(1, t) + f(2, t) + f(3, t) + f(4, t) >= MAJORITY)

#ifdef PREVOTE_KEEPS_TERM
#define PREVOTED(i) true
#else
#define PREVOTED(i) MOST(REACHED, term[i])
#endif
#ifdef NO_FLOOR
#define COVERS(i, j) true
#else
#define COVERS(i, j) (last[i] >= FLOOR(j))
#endif

#ifdef ENDINGS
#define MAY_STAND(i) true
#else
#define MAY_STAND(i) (role[i] != leader)
#endif

proctype campaign(byte i) {
	do
	:: d_step {
		RUNS(i) && campaigns < CAMPAIGNS && MAY_STAND(i) && COVERS(i, i) && PREVOTED(i) ->
#ifdef ENDINGS
		goesOn[i] = (role[i] == leader);
#endif
		campaigns++; term[i]++; voted[i] = true; role[i] = candidate; backers[i] = BIT(i)
	}
	od
}

/* What i asks of j. */
proctype link(byte i, j) {
	do
	:: d_step {
		role[i] == candidate && RUNS(j) && (term[j] < term[i] || term[j] == term[i] && !voted[j]) ->
		raise(j, term[i]);
		if
		:: last[i] >= last[j] && COVERS(i, j) -> voted[j] = true; backers[i] = backers[i] | BIT(j)
		:: else
		fi;
		if
		:: COUNT(backers[i]) >= MAJORITY ->
			assert((led & BIT(term[i])) == 0); /* A term has one leader. */
			led = led | BIT(term[i]);
			skipped = skipped | (BIT(term[i]) - 1) & ~entries[i];
			skippedInItsEra = skippedInItsEra | (BIT(term[i]) - BIT(term[i] / ERA * ERA)) & ~entries[i];
			inherit(i);
			role[i] = leader; backers[i] = BIT(i); last[i] = term[i]; entries[i] = entries[i] | BIT(term[i]);
			check()
		:: else
		fi
	}
	:: d_step {
		role[i] == leader && RUNS(j) && term[j] <= term[i] && last[j] != last[i] ->
		raise(j, term[i]); follow(j);
		last[j] = last[i]; entries[j] = entries[i]; backers[i] = backers[i] | BIT(j);
		committed = committed | (COUNT(backers[i]) >= MAJORITY -> BIT(term[i]) : 0);
#ifdef MAJORITY_IS_ENOUGH
		durable = committed;
#endif
		durable = durable | (COUNT(backers[i]) > MAJORITY -> BIT(term[i]) : 0);
		check()
	}
	od
}

#define CHOOSES(i) (role[i] == leader && backers[i] == BIT(i) && !HAS(chosen, term[i]))
#define RUNNING(i) !HAS(succeeded | rolledBack, term[i])
#define GOES_ON_FROM_DURABLE(i) (goesOn[i] && HAS(durable, before[i]))

#if defined(NO_INTENT)
#define MAY_SUCCEED(i) true
#elif defined(INTENT_IS_NOT_DURABLE)
#define MAY_SUCCEED(i) (HAS(intent, before[i]) && goesOn[i])
#elif defined(TRUSTS_AN_INHERITED_INTENT)
#define MAY_SUCCEED(i) (HAS(intent, before[i]) && HAS(durable, before[i]))
#else
#define MAY_SUCCEED(i) (HAS(intent, before[i]) && GOES_ON_FROM_DURABLE(i))
#endif

inline choose(i, set) { chosen = chosen | BIT(term[i]); set = set ^ BIT(term[i]) }

/* What leader i puts in its entry, before any other controller has it. */
proctype decide(byte i) {
	do
	:: d_step { CHOOSES(i) && RUNNING(i) && !HAS(intent, term[i]) -> choose(i, intent) }
	:: d_step { CHOOSES(i) && HAS(intent, term[i]) && GOES_ON_FROM_DURABLE(i) -> choose(i, intent) }
	:: d_step { CHOOSES(i) && RUNNING(i) && MAY_SUCCEED(i) -> choose(i, succeeded) }
	:: d_step { CHOOSES(i) && RUNNING(i) -> choose(i, rolledBack) }
	od
}

/* What leader i tells store s. */
proctype marker(byte i, s) {
	do
	:: d_step {
		role[i] == leader && COUNT(backers[i]) >= MAJORITY && term[i] >= fence[s] && mark[s] < term[i] &&
#ifndef ANY_LEADER_RENEWS_A_STORE
		(knows[s] || confirmed[i] & BIT(s)) &&
#endif
		true ->
		mark[s] = term[i]; fence[s] = term[i]; knows[s] = true;
		durable = durable | BIT(term[i]);
		check()
	}
	:: d_step {
		role[i] == leader && !knows[s] && !(confirmed[i] & BIT(s)) && MOST(WITHIN, term[i]) ->
		confirmed[i] = confirmed[i] | BIT(s)
	}
	od
}

#define ASKS_PEERS (phase == asking || phase == fencingPeers || phase == leapingPeers)
#ifdef REREADS_WHILE_FENCING_PEERS
#define ASKS_STORES (phase == asking || phase == leapingStores || phase == leapingPeers)
#else
#define ASKS_STORES (phase == asking || phase == leapingStores || phase == rereading)
#endif

/* What controller 0 asks of peer j. */
proctype probe(byte j) {
	do
	:: d_step {
		ASKS_PEERS && !(peersHeard & BIT(j)) ->
		if
		:: phase != asking -> raise(j, known)
		:: else
		fi;
		peersHeard = peersHeard | BIT(j); floor = MAX(floor, last[j]);
		known = (phase == asking -> MAX(known, term[j]) : known)
	}
	od
}

/* What it asks of store s, and the loss of that store's disk. */
proctype witness(byte s) {
	do
	:: d_step {
		ASKS_STORES && !(storesHeard & BIT(s)) && knows[s] ->
		storesHeard = storesHeard | BIT(s); floor = MAX(floor, mark[s]);
		known = (phase == asking -> MAX(known, fence[s]) : known);
#ifndef NO_STORE_FENCE
		fence[s] = (phase != asking -> MAX(fence[s], known) : fence[s])
#endif
	}
	:: d_step {
		storeWipes < STORE_WIPES ->
		storeWipes++; mark[s] = 0; fence[s] = 0;
#ifndef WIPED_STORE_SAYS_ZERO
		knows[s] = false
#endif
	}
	od
}

inline next(p) { phase = p; peersHeard = 0; storesHeard = 0 }

/* It starts in the highest term that it knows of, as though it had voted there. */
inline start() {
	term[0] = known; known = 0; next(running);
#ifndef VOTES_AGAIN
	voted[0] = true
#endif
}

#ifdef ONE_STORE_IS_ENOUGH
#define STORES_HEARD (storesHeard != 0)
#else
#define STORES_HEARD (storesHeard == BIT(STORES) - 1)
#endif

#ifdef VOUCHES_UNDER_AN_INTENT
#define NO_OPEN_INTENT true
#else
#define NO_OPEN_INTENT !HAS(intent, floor)
#endif

proctype guard() {
	do
	:: d_step {
		wipes < WIPES && phase == running && term[0] > 0 ->
		wipes++; term[0] = 0; last[0] = 0; entries[0] = 0; voted[0] = false; floor = 0; follow(0);
#ifndef NO_GUARD
		phase = asking
#endif
	}
	:: d_step { phase == asking && COUNT(peersHeard) == N - 1 -> start() }
	:: d_step {
		phase == asking && COUNT(peersHeard) >= MAJORITY && COUNT(peersHeard) < N - 1 ->
#ifdef NO_PEER_FENCE
		start()
#else
		known++; next(fencingPeers)
#endif
	}
	:: d_step { phase == fencingPeers && COUNT(peersHeard) >= MAJORITY -> start() }
#ifndef NO_WITNESSES
	:: d_step {
		phase == asking && COUNT(peersHeard) == MAJORITY - 1 && STORES_HEARD ->
#ifdef NO_LEAP
		known++;
#else
		known = (known / ERA + 1) * ERA;
#endif
		next(leapingStores)
	}
	:: d_step { phase == leapingStores && STORES_HEARD -> next(leapingPeers) }
#ifdef REREADS_WHILE_FENCING_PEERS
	:: d_step { phase == leapingPeers && COUNT(peersHeard) >= MAJORITY - 1 && STORES_HEARD -> start() }
#else
	:: d_step { phase == leapingPeers && COUNT(peersHeard) >= MAJORITY - 1 -> next(rereading) }
	:: d_step { phase == rereading && STORES_HEARD && NO_OPEN_INTENT -> start() }
#endif
#endif
	od
}

init {
	byte i, j;
	atomic {
		for (i : N - CANDIDATES .. N - 1) {
			run campaign(i);
#ifdef ENDINGS
			run decide(i);
#endif
			for (j : 0 .. N - 1) {
				if
				:: i != j -> run link(i, j)
				:: else
				fi
			}
#ifndef NO_WITNESSES
			for (j : 0 .. STORES - 1) { run marker(i, j) }
#endif
		}
		for (j : 1 .. N - 1) { run probe(j) }
#ifndef NO_WITNESSES
		for (j : 0 .. STORES - 1) { run witness(j) }
#endif
		run guard()
	}
}
