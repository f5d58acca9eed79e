# X71: Outages that failed a comparison barred a sound build

**Found by** a model, and long listed as a limit.

**How it showed.** Two outages each failed a last wave's comparison. One was enough if the query looked back further than it said.

**Cause.** A fresh baseline was taken for a control, although it is from another time.

**Fix.** Such a build is left to a person, and is not barred. See [a bar needs a control](../undecided.md).

**Cost.** A bad build that shows only in this way is no longer barred, and its commit is not named.

**Test.** `rollout.TestTwoOutagesThatFailAComparisonBarNothing` and `TestAnOutageBarsNothingThoughTheQueryLooksFarBack`.
