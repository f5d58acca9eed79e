# HO83. `drain` cut the requests of an older supervisor

**Found by** a tester (a model) that read the fixes for hosts.

**How it showed.** Just after an upgrade, a drain or a reboot broke every request under way of a program with data.

**Cause.** The fix of CO48 killed that supervisor at once.

**Fix.** It is first asked to hand over, as by an agent.

**Cost.** Such a drain can take two minutes longer.

**Since then** this code and its test have gone, with the support for supervisors before 0.4.0. See [an upgrade has an end](../an-upgrade-has-an-end.md).
