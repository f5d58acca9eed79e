# TK12: a tryout started after its author had been taken out of `try.by`

**Found by** a tester (a model).

**How it showed.** It waited for its hosts, and then ran with the service's secrets.

**Cause.** The list was read only when the order was given.

**Fix.** A tryout records that its right came from the list, and ends when its author leaves that.

**Cost.** None.

**Test.** `state.TestATryoutEndsWithItsAuthorsRight`
