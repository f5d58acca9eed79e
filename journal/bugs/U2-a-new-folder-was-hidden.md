# U2: An earlier release hides what was written to a new folder

**Found by** a model that read the documents and the journal.

**How it showed.** A host that had written to a newly added `run.data` got a release without it, after a verdict, an abort or two changes of its labels.

**Cause.** The check of labels looked only at the service's present hosts. And a rollback returns to settings that lack the folder.

**Fix.** While a later stage lacks the folder, the record has the hosts that have been in a stage with it. None of them may return to such a stage.

**Cost.** One set of hosts in the record, for that time.

**Test.** `TestAHostThatHasLeftReturnsToNoStageThatLacksItsFolder`.

**Still open** for a verdict and an abort. No fix was built for those, since two histories look the same to the system:

- The earlier program would use `$DATA` if it were set, and the files there are the only copy of confirmed writes.
- The earlier program would use it too, but has its real files elsewhere. The new folder was empty by mistake, and that is why the rollout failed.

To give it the folder is right in the first, and hides all of the service's data in the second. An earlier program that does not know `$DATA` cannot be shown the files at all, and to keep the bad one breaks the promise of a rollback.
To add folders only in rollouts of their own would make this rarer, but that rollout can fail too, and a command that needs the new build could no longer be shipped with it.
