# Statuses and pull requests at the forge

## The problem

A new user's verdict named two things besides [their own builds](builds-from-elsewhere.md). Their main branch is protected, and our advice was to let
Fleetwave past the protection. And engineers look for the news on their commit, where there was none.

## Statuses are reconciled, and not queued

Webhooks have an outbox in the log, and statuses could have used it. But each state of each commit would then be an entry and a call. After an outage
the forge would be sent the whole history in order, with the final states last. And commits change state for reasons that the log never sees, such as a builder's claim.

So the status is a function of what `where` says, and the leader sends the differences. In virtual time, with each commit passing through six states
(`go test ./internal/control/forge -run Busy -v`):

| | Calls in the busiest hour, at 600 and 2,400 commits an hour | Longest wait from live to green |
|---|---|---|
| Every state is sent | 3,603 and 14,406 | 4 s, if the forge allowed it |
| A budget of 3,000, longest waiting first | 3,049 and 3,049 | 69 s, and over an hour |
| The same, final states first, with half of the saved calls kept for them | 3,030 and 3,045 | 3 s and 20 s |

## What a new leader needs

The log has one checksum for each commit whose final status the forge shows, written in batches every 5 s. A single number, "all is sent up to here", would be smaller,
but an old commit can be reverted or withdrawn. With 500 settled commits and two that had changed, a new leader made four calls at most. Two things are not obvious, and
a test fails without each:

- **The checksum is removed before another status is sent.** Otherwise a commit that goes from live to held and back, across a failover, stays yellow for ever.
- **A call that failed can still take effect,** after a later one. No forge has a conditional write for statuses. So a final status that is sent within a minute of such a call,
  or of an election, is sent again after that minute. A call that lingers for longer can still leave a wrong status.

## A proposal is the same revert, on another branch

The branch's name follows from the decision to revert, and the leader asks the forge for that branch's pull request before every step. That is all that "once" needs.

- **Conflicts are found by git.** Each forge has a flag for them, but Gitea's is also false while it is checking. A builder already knows how to take conflicting commits out, so
  it gets the job again whenever the branch moves. It pushes only if the old revert no longer merges, since a push restarts the checks.
- **A squash can lose the message** by which a revert is known. Asking the forge would be enough, but the commit would look like an ordinary fix until the answer came, and might ship
  the culprit as live. So the title is recognised too, in the same entry that records the commit.
- **Gitea's scheduled merge is tried once,** as we read its source, and a lost race for the branch is only logged. So once the checks have passed, the leader also asks for a plain merge.

## The token

Only admins can apply a file, and they can read any other secret by giving it to a program. A token that can merge code should not be had so easily, so its secret is tied to the
first site that it is used for. We first thought of untying it with each new version, so that a forge could move. But the new version would then go to the old site until the file
was applied, or be open to any site if that were prevented. A new name is simpler.

## What it costs

The three client libraries take the stripped binary from 44.6 MB to 55.9: 5.0 for GitLab's and 3.8 for GitHub's. We had guessed that the linker would drop all but the six calls
that we make. It keeps every method, because `html/template`, gRPC's tracing and Prometheus's JSON library can each look methods up by name. Calls written by hand would cost almost
nothing, but with two forges that we cannot run, their own clients are our only check on paths and field names. One transport lies under all three, with the token, the budget and the rate limits.

## Against a real Gitea

The test of forty pull requests (`make test-gitea`) passed seven runs of seven, in 137 to 231 s on a busy machine. In one of them the branch had 44 commits, where 43 were expected. It had
two pull requests for reverts and two reverts, and the test did not yet say what the other commit was. We guess that Gitea was stopped in the middle of a feature's squash, which the test then repeated.
The test now accounts for every commit, and the four runs since have had 43.
