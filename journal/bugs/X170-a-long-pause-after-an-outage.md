# X170. After an outage, a program that crashed once was not restarted for 15 s

The lab reported it under P3: a request timed out.

## How it showed

In seed 12213 of `chaos --mixed`, an outage failed many starts on a host. After it the fallback served for 18 s, and was then killed. The host served nothing for 15 s.

## Cause

The pause between tries doubles up to 15 s, and failures are forgotten only after five minutes. The whole pause came after each failure, however long the program had run.

## Fix

The time for which the program ran counts as part of the pause, of which at least a second is left. A host that lacks its fallback keeps the whole pause, since it fetches that only while it has given up.

## Cost

A program that keeps crashing some seconds after its start is restarted sooner. Once the pause is at its longest, that is still at most once in 15 s.

## Tests

`reconcile.TestAProgramThatHasRunSinceAnOutageIsSoonRestarted` fails without the fix. No transcript has changed.

## Attacked

Somebody else confirmed that both cases fail without the fix, and played 120 histories of ten minutes on one host's state machine, with and without it. Every program crashed or fell sick after 0.3 to 30 s,
and in half of them starts later failed outright. They had one build, a fallback or a candidate, with and without `stop-first`. The fix held.

- **It makes nothing spin.** A lone build was started at most 44 times by its own failures, with the fix or without. The largest rise was from 23 starts to 40, for a program that runs for 14 s.
- **It accuses no sooner.** In the 40 histories with a candidate, the host reported at the same moment that the fallback starts. By reading, only the pause after giving up has changed, and a build that has then run has failed twice already.
  A candidate with no fallback was not played.
- **One more cost.** In an outage that lets programs run for a while, a host counts its 20 failures of the stable build up to about twice as fast. That is a condition of [X180](X180-an-outage-before-the-stable-build-is-back.md).

One history did spin, with the fix and without: [X172](X172-no-pause-when-neither-build-can-start.md), which is open.
