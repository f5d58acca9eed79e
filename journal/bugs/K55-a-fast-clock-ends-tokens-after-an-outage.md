# K55: A fast wall clock ends live tokens after every controller has been down

**Found by** reading the journal.

**How it showed.** With a clock that is days ahead, a token that was made a minute before the outage has expired.

**Cause.** Only the wall clock says how long the controllers were down.

**Fix.** None in full. In one history every machine was off for a month, and the token must not work. In the other they were off for a minute, and the clock is a month fast. The leader sees the same in both, and takes the side on which no stolen token comes back.
That holds only if the stores have restarted too. Two that stay up now bound the outage, as they do for [F9](F9-wrong-clock-at-a-restart.md), and tokens age by the higher bound. No wall clock is asked then,
so an outage of under a day no longer gives a token its time back either. A stolen store can end tokens after such an outage, and cannot prolong one.

**Cost.** An admin must make new tokens.

**Test.** `TestTwoStoresThatStayUpSayHowLongEveryControllerWasDown` and `TestTokensAgeByTheStoresTimeWhateverTheWallClockSays`. What is left has `knownbugs/run K55`, which is expected to fail.
