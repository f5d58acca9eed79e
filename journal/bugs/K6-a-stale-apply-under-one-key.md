# K6: a stale `apply` under one key took back a change

**Found by** a tester (a model).

**How it showed.** Two people shared a key file. One applied an older copy, and hosts lost the other's change.

**Cause.** The guard knew operators by their names.

**Fix.** A change is now known to an operator's copy of the file, which the command names by a digest of its machine, user and path. A `set` is known to no copy until one has been applied since.
An operator's other copies may take a change back only with `--take-back` or `--if-version`, or if it has been rejected.

This had been left open, because two histories send the same requests: a job that applies `small`, `large` and, after a revert, `small` from fresh machines, and two people of whom one has an older copy.
One of the two has to pay, and a refusal that names its flag is cheaper than a lost change. To refuse every return to an earlier value was the other option. It would also have refused somebody who edits one file back and forth.

An older file that is copied over the very path that was applied last looks like an edit, and is taken for one.

**Cost.** Such a job needs a flag for its reverts. So does a person who switches between two files, as several of the project's own scripts did.

**Test.** `state.TestAnOlderCopyUnderTheSameKeyTakesNoChangeBack`
