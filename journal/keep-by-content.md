# What `keep` takes from the goal, and what from the record

## The problem

Fifteen finds showed a plain `keep` losing a setting, a secret, a release or a bar, or moving hosts. It emptied every stage, put back the goal's
two releases, and guessed the fate of each change from its revision. Revisions do not order what hosts get: a held change ships after later ones, and a
rollback returns to an earlier one.

## The rule

The record stays, unless the goal shows that a part of it has been undone or replaced. The goal's running rollout goes on. Changes are compared by content.

| A change on record | Becomes |
|---|---|
| The stable release has it | shipped |
| The running release has it | carried by that rollout |
| Hosts have a higher version, or a file that the record does not know | forgotten |
| A secret that is not among the goal's upcoming ones | rejected |
| A file whose release is undone, or that has had its turn to go out | rejected |
| Anything else, and all that was ordered after the restore | as it was |

## Options

- Refusing `keep` while the goal has a running rollout is simpler. But neither `--recorded` nor `--build` can keep a secret that only hosts have.
- Letting `apply` change the stages at once during the wait would leave a running rollout with a stage that does not exist, and lose the first stage's
  releases if it then turned out that nothing was lost. So the new hosts and stages wait in `Loss.placement`.
- The goal now lists 128 bars and the successes among 128 rollouts, which is up to 2.8 KB. At first those were part of the comparison that makes a new
  goal, and `TestALiftedBarChangesNoGoalUntilANewRollout` failed. They now only ride along, so a lifted bar can come back after a restore.

## What cannot be told

A file that waited in the backup, and that hosts lack, may have been rolled back or may have been about to go out. It is shown as rejected, and can be applied again.
A pause, an approval and a policy leave no trace in the goal. A rollout that is taken over has the policy on record, and a new deadline. It is paused unless it has reached all hosts (OR83).
