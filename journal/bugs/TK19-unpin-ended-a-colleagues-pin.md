# TK19: a plain `unpin` ended a colleague's pin of the same host

**Found by** a tester (a model).

**How it showed.** Two operators pinned one host. The first ran `unpin`, and the host left its release in the middle of the other's job.

**Cause.** A host that was pinned already was skipped, so the second order was not on record.

**Fix.** A pin keeps one claim for each operator, and a host leaves when none has it. An order ends the caller's own claims. A colleague's ends without `--all` only if it is named, and no second operator has pinned those hosts.

**Cost.** `--all` is needed in more cases.

**Test.** `state.TestTwoOperatorsPinsOfOneHostBothStand`
