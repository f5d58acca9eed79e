# X44. A host that was frozen during a rollback stopped its healthy program first

## How it showed

In seed 105004862 of `explore`, a host was frozen for a minute just as it started the earlier build. After the thaw it stopped the rolled-back program, which was serving well, before it started the other. That breaks P3.

## Cause

A rolled-back program is stopped first if another has failed to start beside it, and half of the rollback's deadline has passed. The start whose permit had run out counted as such a failure, and the freeze supplied the time.

## Fix

Beside a healthy program, the first start whose permit runs out shows nothing. The second counts, since a program that has used up the host's threads has that effect too.

## Cost

One more try, which follows at once. Two such accidents beside one program still get it stopped first.

## Tests

The transcript `reconcile/testdata/crowding-and-a-freeze.txt` fails without the fix. The seed passes with it.

## An attack on the fix

Someone who did not write the fix tried to break it. Its transcript fails without it.

160 cases ran on one host with a fake clock, with and without the fix: threads, ports and locks held, deadlines from 10 s to 10 minutes, stop-first, a restart of the agent, an incident, and the last healthy host.
Each start failed within 5 s, and the rolled-back program went at the same time either way. With deadlines of 10 s and 30 s, some cases were late either way, by up to 6.3 s.

- **One fault.** A start can fail slowly. If the old program leaves no threads for the health command, the new one fails only at its `start_timeout`, and the host is blamed. That too was taken for an accident,
  and cost a second timeout. With the default of 60 s and a deadline of 90 s, the old program went after 120 s, and without the fix after 60 s.
  Now only a start whose permit ran out is passed over. The transcript `crowding-and-a-slow-failure.txt` fails without this.

A third person read that mend, and found no fault. A freeze that fails a start in another way still counts against the old program, as it did before.
