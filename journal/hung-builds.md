# Builds that hang, and a first commit that is bad

## A build that hangs

One commit made the build hang, as a deadlocked test does (ST1). The commits on top hung too, and took every builder. Its fix waited for `source.timeout`. With reverts on, the next sound commit waited for three timeouts:
one for the first try, and two for the round, which repeats a failure alone.

| Option | Verdict |
|---|---|
| Lower the timeout to a multiple of the usual time | A commit that upgrades a compiler would lose its rounds, and be reverted. That weakens the evidence. |
| Let every overdue job give way to newer ones | If all builds have become slow, a busy branch never finishes one. |
| Stop the first overdue tree, and let the others give way, but for one | Chosen. |

A job is overdue after three times the median build, and half as long again as the longest of the last twenty, but not before a minute, or a fifth of the timeout. The leader stops it, so old builders and the simulator need no change.
That only makes a suspect. It does not count among the two failures that show a commit as failed, and its round has the whole timeout.

The round's first try is cut short once it has taken three times as long as its control, since it would be repeated alone anyway. Leaving the repeat out was rejected: a deadlock that the control caused would outlast the control.
A round that hangs is also ended when a commit comes that needs the suspect, which is how a fix usually looks. That happens three times at most.

Real processes, one run each. The figures before are those of the report.

| | Before | After |
|---|--:|--:|
| The fix is live, with a timeout of 60 s | 50 s | 5 s |
| The next sound commit is live, with reverts and a timeout of 40 s | 3.05 timeouts | 1.32 timeouts |

A hold still takes one whole timeout, and so does a fix that git can apply without the suspect. If an outage hangs the control too, later commits wait for that round. A fleet with a single job for builds has none that could give way.

## A first commit that is bad

A suspect is a commit that fails where the tree before it does not, and a service's first commit has none before it. In `first-commit-bad`, three sound commits had not shipped after two and a half hours.

Reporting the first commit's parent too would give it a control, but the train could then ship a commit from before the service existed. Instead its control is a later tree without it.
The danger is a fault that is older, or a first commit that all others need: no such tree ever passes, and the fix would be left out for ever. So the next commit is first tried as a fix, and the suspicion lapses if the first tree without it fails.

The first version predicted whether such a tree could pass, and a test stuck at once: it counted on a tree that the line would never build. The judge now walks the branch, looks at the result, and walks it again without the suspicion.
The second mistake was to apply the rule only while there was no stable release. The scenario has one, shipped by hand. The third showed only on real processes: the commit was held, but its revert named no earlier commit, and failed in git.

In the simulator the three commits are now live after 274 s at the median and 569 s at worst, with builds of 120 s, and the first is reverted.
