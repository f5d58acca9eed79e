# A wave passes only on evidence about its own hosts

## The problem

Twelve wrong answers had one cause: a comparison could pass on figures that were not those of the wave's hosts since their switch.

| What was guessed | How a bad build passed |
|---|---|
| The moment in the past with which a last wave is compared | A restore (CO222), a clock that was set right (CN200) or short retention (TR106) moved that moment, or emptied it. |
| How far a query looks back, by regular expressions | A hidden range showed the build before (K17, M20). |
| That a sample is recent | With a scrape each minute and a bake of 10 s, both waves passed on samples from before the switch (PR37). |
| That `$hosts` stands alone in its pattern | `"$hosts:8080"` became `a\|b\|c:8080`, and measured one host (PR19). |
| That missing data on the old side is harmless | A counter of errors has no series until the first error, so the old hosts had no figure (PR20). |
| That `$build` tells the two sides apart | New settings run on the same build (CN188). |
| That any other exit status means no data | A syntax error exits with 2 (K11). |
| That a bake of zero is meant | A binary client that left it out got none (K18). |
| That an undecided wave is fine | One host that failed a fifth of its requests was too little for a verdict, so the next wave opened (US2). |

## What was chosen

**The stable release's figure goes into the log, with the first wave.** The last wave is compared with that number, so no query has a time, and the code that reconciled three clocks is gone.

| When to take it | Why, or why not |
|---|---|
| Every minute, while the release runs alone | It writes to the log for ever, and is up to a minute old. Not built. |
| From the stable release's own last bake | It may be days old. Not built. |
| Just before the first wave | Chosen. After a success the release has been alone for a bake already, so on a busy branch it costs one query. |

The first idea was to always measure anew, and to delete the rules for old baselines. Reading their tests showed why not: harm outlasts the build that did it, and a retry five seconds later would be compared with its own
aftermath. So a rollout that closely follows a bad one inherits its figures, and the pause that brings a fresh baseline stays. Less code went than was hoped.

"Without a number the first wave waits" would have stranded two kinds of rollout. The fix for a stable release that is down has no old figure, and is now treated as a first rollout. Under `if_missing: pass`, a server's
answer that it has no data is recorded as that. A new figure beyond the tolerance then stalls the rollout, without a bar, since a metric may simply be new.

**Prometheus's own parser reads the query.** VictoriaMetrics' `metricsql` has fewer dependencies, and was tried first. It refused `histogram_count`, which the product's own error message recommends.
The parser added under 2 MB to an 88 MB binary. A query that it cannot parse is accepted with `looks_back`. One guess remains, and only as a reason to ask: a name with a colon or a duration may be a recording rule's.

**A fixed range is shortened where that keeps its meaning.** The first version waited every range out. It was right, and an old script with `[5m]` then timed out after 150 s: most real queries would have added five minutes to each wave.
A rate or an average has the same unit over any range, so it is asked for the time since the switch. That is noisier, and the user's limits were chosen for the longer range, so a bad result takes both forms of the query.
`increase`, sums, counts, subqueries and offsets are still waited out, and `apply` refuses what the deadline has no room for.

**Prometheus is asked how old the samples are.** Rewriting a gauge as `last_over_time` needs no second query, but a host that has not been scraped then vanishes from the answer, and `if_missing: pass` lets the wave through.
`time() - timestamp(series)` needs no clock of ours. With a real Prometheus that scraped every 20 s and a bake of 2 s, 0.4.0 shipped a build whose gauge was 50 times as high. Now it was barred on one host after 21 s, and a sound build took 38 s.

**A lone failing host gets a second.** Lowering the threshold for one host would bar builds for a sick host. The wave takes another host of that region, and bakes again. On nine real hosts, a build that failed 20% of its requests was barred after 16.6 s, on two of them.

**`no_bake` is a field of the request.** Making `bake_ms` optional is tidier, but stored zeros would need a migration, and the old command line sends the same bytes for `bake: 0` either way.

## What remains

- A recording rule with a plain name, and a false `looks_back`, cannot be seen. Nor can a host that Prometheus does not scrape.
- A command is still told a moment, and fetches its own figure. That moment is never from before a withdrawn release, but it is by the leader's wall clock.
- Canaries wait out no look-back, and pass on late samples, since a run has about a minute. The waves follow.
- CN174: a mended query counts only from the next rollout. Ending a rollout early when the file has changed was considered again. It is the wrong answer of TR133 by another road, since the retry would take a query that was meant for the next build.
  `abort` is the order that says which was meant. A misspelt ratio now holds the rollout before it has touched a host.
