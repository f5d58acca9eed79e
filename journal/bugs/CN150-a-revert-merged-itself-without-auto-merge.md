# CN150. A revert still merged itself after `auto_merge` had gone

**Found by** a tester (a model), in "connectors-4".

**How it showed.** Its pull request stayed set to merge, even in a freeze. With `forge` removed or changed, nobody looked after it at all.

**Cause.** Only the present file said whether there was anything to cancel.

**Fix.** Removing `auto_merge` puts an open proposal back to "pushed", from where the leader cancels the merge once. A file that leaves the forge is refused while a pull request is open there, unless that forge is in trouble.

**Cost.** That refusal.

**Test.** `TestAutoMergeIsTurnedOffOnceTheFileLacksIt`, `TestAForgeIsNotLeftWithAnOpenProposalWhileItAnswers`.
