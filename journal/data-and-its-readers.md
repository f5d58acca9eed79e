# Data and its readers

The first tests of [data services](data-services.md) left four finds open. A sound commit and a shard had also each come to harm once beside a [tryout](tryouts.md), and the causes were only inferred.
This entry has their mends, and what turned up on the way.

## A program that could not start again

Narrower `hosts`, or a new label, could take data from a host on which its reader stayed. The program went on until its next crash.

| Option | Why not, or why |
|---|---|
| A warning | The harm comes days later. |
| The data follows its readers' hosts | A goal has one selector, and every reader's change would have to wait for the data's permits. |
| Refuse any reader with a host that lacks its data | Hosts enrol later, with any labels, so it cannot be an invariant. Such a host never starts the program, and says why. |
| **Refuse to take data from a host that has it** | It covers files and labels. `apply` sends data that leaves hosts last, so one file can still narrow both. |

A rollback had the same gap, and not only with `--to`: the second of two plain rollbacks also reaches a release that nothing protects. To protect every kept release would forbid a deletion for two days.
So the rollback is refused, if some host lacks data that only the earlier release reads. That check asks about other services, so a dry run now has the real state to ask.

## Two names with the same files

One answer may list all of a program's versions, and a version was the build's id. So a model that the program had loaded confirmed flags with the same bytes.

To count how often the id occurs fails for a program that prints it twice. To rename only on a collision needs a record of who owns the plain name.
The link's target is now always `BUILD.NAME.d`. The suffix keeps `flags` from being part of `flags2`, even in an answer with no separators. A program that echoes the target needs no change.

## Turns that data and code share

`explore --with data` excused every stop for 30 s after any trouble, and so never looked at a rollback. With `shards` it now holds each stop against the shard, and with `tryouts` it has those too.
Two stories and the first few hundred seeds found these.

| Found by | What happened | Mend |
|---|---|---|
| Reading, and then a story | A hurried rollback of data stopped a last replica. The lead blamed other hosts than the reader's. Equal hosts were enough, if the file left `min_healthy` to its default. | The hurry must fit the reader's floors. Data inherits those whenever it has all of the reader's hosts, and counts only those as replicas. |
| Seed 0 | A host had a hurried turn for flags, which change in place. A model took that for a host that was down anyway, and restarted the shard's last program. | A host that has a place still needs its shard to keep enough. |
| Seed 85 | Three services resumed deferred hosts in one step. Each had been admitted before, so its promised turn was taken for one on record, and forgotten. | A deferred host's promise stands. Each track has its own. |
| Seed 12 | A turn was taken back from a host that had used it. It looked steady, and another service gave its neighbour a turn 0.15 s later. | All of them wait until it can have said so. |
| Seed 931079 | Data "serves" while its reader restarts. So the host seemed only unable to check it, got a turn with no deferral, came up and stopped again. | Data is unchecked only where a reader is. |
| Real processes, by a model that checked the promises | Two rollbacks waited for each other. The program had its turn on one host, and could not start on withdrawn data. The data chose another host, again and again. | A service chooses among the hosts that the program has room for, and not the other way round. |
| The same | After `keep`, all replicas left a withdrawn index at once. Data had its readers' bounds only in its last rollout, and `keep` looked at the file. | Without such a rollout it takes the readers' present bounds. That also mends the rollback of data that was shipped before its reader. |
| The same | A rollback's turns ended without a silent replica, since its shard would keep one. It came back, and broke `min_healthy: 2`. | They end only if the shard keeps all that it must. The first mend still overlooked a host that `ignore_silent` had taken out of the count. |
| Reading | An index for each shard cannot count a floor for the whole program, so none of its turns was ever taken back. | It has a bound that limits nothing but has turns taken back, and asks the reader. |

The first mend for seed 931079 was a wrong guess: that the two services' reports were out of step. That can happen too, and its rule stayed.

The tests took more tries than the mends. The hurried rollback passed on the old code at first, because with a deadline of 15 s the early stop fell within a second of the last call.
The deadlock needs three replicas, equal hosts and a program that begins with another host than its data. It showed in 2 of 12 seeds of its story.

## The two inferred causes

**The shard that dipped.** `TestATryoutAndNewDataShareTheirTurns` fails as the real run did, with one replica of two, if the check is given the tryout's track again.

**The commit that was barred.** `TestHostsThatComeBackFromOtherCodeAreNoControl` slows 18 hosts for six reports, and then brings two back from a tryout. Without the mend the verdict has a control, which is what bars.
That shows that the cause suffices. The real run's figures are lost, so it cannot show that there was no other.

Canaries come back to the stable release in the same way, and did the same harm in that test. They are often a last wave's only control, so they were left out only for 30 s after a switch.
**That was taken back.** It also left out canaries that had come back before the rollout began, so a bad build that was shipped just then was not barred, and `TestACommitWhoseRequestsFailIsCaughtOnTheCanaries` failed.
Only those that come back during the wave are [now left out](bugs/LD2-canaries-that-came-back-were-a-control.md).

## Also found

- A host that stood in for canaries was given back by the review of the branch, which came after the step that defers such hosts. It stopped its program with no turn (seed 84110085, with sixteen features).
- Under `min_healthy: 2` of three, a wave and a deferral could each choose a host at the same look. Neither was asked to vouch for the other, so both waited until the deadline. A new leader was enough for that,
  and choosing among the hosts that fit made it common: 2 of 60 seeds. The later host now vouches for the first.
- In a second rollback, a pinned host's own timer still ran to the first one's last call, so it stopped as its shard's last replica (`--with shards,tryouts,pins --seed 951015`). Other hosts had been mended for that.
- A build that crashed in one shard only stalled again and again, because the second opinion came from the failed host's region. If that does well, a replica of its shard now tries too.
