# CN182. A revert by a forge's button did not stop a release at its gate

**Found by** a tester (a model), in "connectors-5".

**How it showed.** A merge soaked at a gate, and was reverted with the message "This reverts merge request !42". The bad release then passed its gate, and `where` called the commit live when no host had it.

**Cause.** Only git's "This reverts commit ID" was read.

**Fix.** A commit whose subject begins with `Revert "`, and that names no id, is taken to name the newest earlier commit with that request's number, or else with that title. The trees must then show that nothing of it is left, as for git's line.

To compare every commit's change with all earlier ones would need no message. But it would take a value that is set back on purpose for a revert, and cost a diff for each waiting commit. It was not built.

**Cost.** One `git log` of up to 10,000 commits for each such revert. It was not timed.

**What remains.** A change that is undone by hand, under any other subject, is an ordinary commit. The forges' messages were written from knowledge of them, and not taken from a real one.

**Test.** `TestARevertByAForgesButtonCountsIfItLeavesNothing`.
