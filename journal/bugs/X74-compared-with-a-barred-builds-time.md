# X74. A bad build passes a comparison with the barred build before it

Open. A fix was tried, and was worse. By reading, version 0.1.0 has it too.

## How it showed

In the leader's test rig, during the attack on [X71](X71-an-outage-fails-a-comparison.md). A build was barred by a comparison in its last wave. The next commit had the same fault, was rolled out at once, and succeeded.

## Cause

A last wave is compared with how its hosts did when the rollout began. A query that selects by hosts, and not by build, then still shows the barred build.

## What was tried

`beforeStalls` was made to look back past verdicts too. That barred the second build. But a lasting outage is then never in the past while commits keep coming.
With a commit every minute, nothing shipped in 20 minutes and 13 sound builds were barred, against one without the change. So it was undone.

Not tried: to hold every rollout for five minutes after such a verdict, which would delay the fix too.

`knownbugs/run X74` shows it. A query that selects by `$build` avoids it.
