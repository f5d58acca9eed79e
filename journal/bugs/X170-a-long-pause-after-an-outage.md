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

`reconcile.TestAProgramThatHasRunSinceAnOutageIsSoonRestarted` fails without the fix. No transcript has changed. Nobody else has attacked the fix.
