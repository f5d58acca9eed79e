# CO4: An overrule outlasted its outage

**Found by** a tester (a model), in "core".

**How it showed.** A leader was overruled in one outage. In a second one of the same term it confirmed a success, which one lost disk turned into a rollback.

**Cause.** Nothing cleared the waiver before the term's end.

**Fix.** The waiver remembers the committed index at which it was given, and ends once a store or one more controller has that entry.

**Cost.** A second outage needs a second `overrule`.

**Test.** `TestALeadersOverruleEndsWithItsOutage`.
