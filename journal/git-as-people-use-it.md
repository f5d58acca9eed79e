# Git, as people use it

The first builder was tested against tidy histories and a repository that always answered. Trying it with careless pulls, bots, shared
repositories and outages gave wrong answers. Each case below has a test with real git in `internal/builder` that failed first. Nothing
here was chosen by speed, so there are no figures.

## Which side of a merge is the branch

While the builders were down, Ann pushed a sound commit. Bob then pulled it into an older clone, and pushed the merge with a bad commit of
his own. The first-parent line runs through Bob's side, so the merge was the only new commit, and its revert took out Ann's work unnamed.

Naming her would have been enough to be honest, but her commit need not go at all. The line now follows, at each merge, the first parent
that contains the last known commit. That replaces the special case for careless pulls, and holds for octopus merges too.

If both parents contain it, git cannot tell which was the branch, and the answer depends on when a builder looked. We had assumed that the
builder could work the line out again for a revert. It then named the merge as conflicting where the controllers knew that change as an
earlier commit, so the wrong author was told. The job now carries the line as the controllers know it.

A merge that brought in a revert and the revert of that revert counted as reverting the culprit. It now counts only the reverts that stand.

## What a refusal is

Three failures in three seconds counted as a refusal, so a short outage ended a revert for good. Git exits alike for both.

| Option | Why not, or why |
|---|---|
| Know refusals by their words | Every hosting service has its own. An unknown one would be retried for ever, and nobody told. |
| A refusal is a failed push while the branch can be read | A server under maintenance may serve reads, and answer 503 to pushes. |
| **That, unless git's own words tell of an outage** | Those words come from git, curl and ssh, and are few. An unknown one, three times in a row, calls a person. |

What the server prints is left out of the match: a hook that "could not resolve a ticket" has refused. After any other failure the builder
reports nothing and pauses for longer than its claim lasts, so that one builder without a route does not keep the job.

## A shared repository

One team could have another's commit reverted, by failing its own build on it. Reverting only the files inside `paths` would leave half a
commit on the branch, which nobody wrote or tested. So the builder compares the tip with the revert, and refuses if any file outside `paths`
differs. Looking at that one difference covers the conflicting commits too. It guards against accidents: a team that may edit its own
service file can widen `paths`, and only the repository's own rules can stop that.

## An empty revert

If somebody has undone the culprit without git's `This reverts commit` line, the revert changes nothing. Refusing it looked tidier. But the
branch is the only record, and without that record the commits in between are never cleared of the culprit. So it is pushed, and says that it
is empty. `paths` used to ignore it, which left nothing to ship. A service now always builds its own reverts.

## The commits that are made to be built

A build without a culprit had the right tree, but `FLEETWAVE_COMMIT` named the original. A build command that downloaded CI's artifact for
that id got the culprit's bytes, and sound commits were reverted. It now gets the id of the commit that was made. A trial's control is made the
same way, even when it is itself left out, so a command that cannot build such commits fails on both sides and convicts nobody.

The commit has a fixed author and its parent's date, so all builders agree on its id. That date says nothing of when it was pushed, and
`ls-remote` shows only names, so the day of the push is in the ref's name. Old refs can then be removed without fetching any.

In a trial the control's output is held back and added to the log at the end, since two compilers' lines cannot be read interleaved.
