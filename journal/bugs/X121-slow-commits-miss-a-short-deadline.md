# X121. Slow commits make an ending miss a short deadline

Open. It breaks D1 of [the promises](../../test/check/PROMISED.md). The ending is late, and not wrong.

## How it showed

In seed 11217 of `chaos`, an ending was shown 1.3 s after a deadline of 20 s. The majority was up, and the leader stayed and gave up on time, but the ending's two entries took 3.1 and 2.7 s.

## Cause

A rollout is given up a tenth of its deadline early, but from 5 s to a minute. That margin has to hold the wait for permits and every entry of the ending, however slow the log is.

## Why it is open

No fix was built. Any fixed margin is too small for some log, and a larger one takes the time from sound rollouts. Nor can the leader give up sooner when it sees slow commits: that moment is a rule of the
replicated state (`state.GiveUpAt`), by which a later leader repeats an ending that was shown and lost. And in 11217 the log became slow only at the end.

A deadline of ten minutes or more has the full minute.

## Tests

`knownbugs/run X121`, in virtual time. Each entry takes 3 s to commit and 3 s more to become durable, and the ending of a rollout with 20 s is shown after 33 s.

## The two histories

Both are the same up to the moment of giving up. In one the log stays quick, and a success a moment earlier is in time. In the other each entry then takes longer than the margin. No earlier moment suits both.
To give up sooner on a log that is already slow would narrow the bug, but would roll back sound rollouts after one slow entry. It was not built.
