# X50: An outage barred a later stage's first build

**Found by** a model, and long listed as a limit.

**How it showed.** No program could start in a stage that had never had a success. After five minutes the build was barred, and taken out of the earlier stages.

**Cause.** A pause stood in for a control, since only a verdict could end the stage's tries.

**Fix.** The release stays at its gate until it is approved by name or overtaken, and nothing is barred or withdrawn. See [a bar needs a control](../undecided.md).

**Cost.** A person must roll a bad build back from the earlier stages, where it runs well.

**Test.** `rollout.TestALongOutageDoesNotBarALaterStagesFirstBuild`.
