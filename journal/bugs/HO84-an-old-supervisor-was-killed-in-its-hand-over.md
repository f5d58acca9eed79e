# HO84. An older supervisor was killed in the middle of its hand-over

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** With one stream open, a ship just after an upgrade broke the short requests under way.

**Cause.** The fix of CO48 allowed half of a drain, and such a hand-over takes a whole one.

**Fix.** It has one drain and 5 s, but two minutes at most, so that a rollback keeps its deadline.

**Cost.** With a longer drain and a client that stays, the requests of that moment still break.

**Since then** this code and its test have gone, with the support for supervisors before 0.4.0. See [an upgrade has an end](../an-upgrade-has-an-end.md).
