# A bar needs a control

## The problem

Where no host ran the stable build beside the new one, the first bad finding only stalled a rollout, and a later one barred the build. The stable build had done well in between, and two outages seemed too unlikely.
But two outages give just the same reports, and each of these had a test that barred a sound build and named its commit.

| Bug | What looked like a bad build |
|---|---|
| T3 | A short outage in each of two rollouts, which ended the new programs |
| T11 | An outage of the traffic in each of two last waves |
| X71 | Two outages that failed a comparison, or one that a query kept seeing |
| X50 | One long outage in a stage that had never had a success |
| X5 | Two power cuts in one rack |

The other way round, a bad build whose bakes left no time to watch the stable build alone was tried for ever (LC8).

## Options

| When a build does badly again, without a control | Verdict |
|---|---|
| Bar it | The old rule. It claims a cause that the evidence does not show. |
| Stall it again, with longer pauses | Each try harms clients, without end. |
| Freeze the service | That also holds back the fix, and a service that is shipped by hand would need a thaw after each such build. It was built for later stages first. There 2 of 20 seeds of the explorer never converged, since each thaw let the same bad release in again. Such a release now stays at its gate, as other doubtful ones do. |
| Leave the build to a person after any two undecided tries | One outage of some minutes spans two tries, and would then need a person in every service that was rolling out. Not built. |
| Leave it to a person wherever the old rule barred it | Chosen. A try during which the stable build fails too, or is failing when it is watched alone, shows an outage and does not count. |

So the train behaves as it did after a bar. It bisects the older commits, and tries each newer one. But no commit is named or held, the earlier stages keep the release, and `ship` takes the build without `unbar`.

One ground of a verdict is enough if it has a control (`rollout/undecided.go`). A rollout of settings alone, and a tryout, keep their verdicts, since those bar no build.

## What it costs

- A bad commit whose fault shows only without a control is no longer named, so a person must find it. Until then each later commit gets a try that may reach every host.
- A build that reboots its hosts gets two rollouts in place of one, each on its first hosts.
- If the deadline leaves no time to watch the stable build alone, an outage that spans three tries leaves a sound build to a person. It used to ship by itself afterwards.

## What is left

A host's own control is the stable build, started afresh just after the new one has failed there. That is the same place, but not the same time. So two separate accidents on each of two hosts still bar a sound build (X5), and two such bars can have its commit held (LC5).
To close that, the stable build would have to be started afresh on other hosts during each wave. That has not been tried.
