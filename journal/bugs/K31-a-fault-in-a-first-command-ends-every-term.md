# K31: A fault in a term's first command ends every term

**Found by** reading the journal.

**How it showed.** It has not. With a damaged record, the first command panics under every leader.

**Cause.** That command repairs the state after lost entries, so nothing may be shown before it.

**Fix.** None was built. The leader cannot know what the command would have done. In one history it would have changed nothing, and in the other it would have repeated an ending that was shown. To go on without it is safe only in the first.
That a migration waits for every voter harms nothing today: no migration is later than those of the first command.

**Test.** `knownbugs/run K31`, which is expected to fail.
