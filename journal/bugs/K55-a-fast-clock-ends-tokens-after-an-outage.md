# K55: A fast wall clock ends live tokens after every controller has been down

**Found by** reading the journal.

**How it showed.** With a clock that is days ahead, a token that was made a minute before the outage has expired.

**Cause.** Only the wall clock says how long the controllers were down.

**Fix.** None. In one history every machine was off for a month, and the token must not work. In the other they were off for a minute, and the clock is a month fast. The leader sees the same in both, and takes the side on which no stolen token comes back.
Stores that stay up could narrow this, as they do for [F9](F9-wrong-clock-at-a-restart.md). That has not been built.

**Cost.** An admin must make new tokens.

**Test.** `knownbugs/run K55`, which is expected to fail.
