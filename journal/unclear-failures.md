# Failures that may be the builder's

## The problem

A killed build, a failed `verify`, a full disk and a submodule that cannot be fetched may each be the fault of the commit or of the builder. Builders decided that alone, by silence:
they let the claim lapse, and reported only a second failure of the same commit. On a busy branch no commit is built twice, and a full disk was never reported. So one commit stopped the train for good (TN9, TN10).

## The rule

Every such failure is reported at once, marked as unclear. It makes a suspect, and the builder backs off as before. Only a round blames the commit, and only if the builder has had nothing else to do:

1. A suspect that fails beside its control is built again with all of the builder's slots (TN13).
2. If either failure is unclear, the control's output is removed first, and the control is built again afterwards.
3. While the two run side by side, even an error of the builder's own counts as unclear. One side may have filled the disk while the other's checkout was being made, and the job would otherwise be let go each time.

## Options

| Option | Result |
|---|---|
| Count the claims that lapse | It cannot tell a dead builder from a bad commit, and names no reason. |
| Report unclear failures, and keep the round as it was | The control's output stays on the disk while the suspect is built. On a disk with room for one output, every sound suspect would lose. The test with 40 MB outputs on a disk of 64 MB covers that. |
| Repeat only if another build ran meanwhile | On a busy builder one always has, so a bad commit would cost three builds in a row. |
| Keep the builder for the whole of a second try | A suspect that hangs would keep its fix from that builder for a whole timeout. So a second try lets others in after twice the last build's time. If it then fails before its timeout, it is built once more. |

A builder still remembers that a commit was killed or refused before, and reports the second failure as an ordinary one. That blames nobody. It lets a commit that can have no round, such as a service's first, be shown as failed.
