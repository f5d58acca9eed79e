# Holding a commit that only waves reject

## The problem

A fault that needs real traffic passes every canary. The train's search named its commit, but a hold takes a lost round, and rounds were made on canaries. So every later commit waited for a person,
and each got a rollout that put the first wave's hosts on the fault again.

## The design

The end of that search is a round already. The parent's rollout has succeeded, and the commit's has been rejected by a verdict, beside hosts that ran the parent. It is now recorded as one (`judge/waves.go`).

- **It takes a second rejection,** of a later tree with the commit. One outage can bar a sound build, and that commit must still ship with the next. The later tree is also the try of the newest commits as a fix.
- **It never leads to a revert,** since neither side was built anew. Nor does it count as one of the two losses in a row.
- **Canaries cannot clear it.** Their pass only frees it for another rollout. That comes at once with a commit that needs it, or if the bar is lifted, and otherwise every 20 minutes.
  If that rollout is rejected, the commit is held again without a search.

## Options

| When it returns | For | Against |
|---|---|---|
| At its next pass on canaries, as other held commits do | No new rule | It passes at once, so every other rollout would fail |
| Only with a dependant or on an order | No host runs the fault again | A sound commit that met two outages would be held for good, and a fix that git does not link to it would never be tried |
| After a pause that doubles | Few failed rollouts in a long hold | A fix could wait for hours |
| **Every 20 minutes** | Bounded both ways | Each try costs the train a rollout and a build |

None was timed. The histories are in `rollout/heldbywaves_test.go`.

## What is left

A service without canaries still only names such a commit. Its held commits get no rounds on hosts, so nothing would bring one back.
