# CO48. An older supervisor killed a program that was saving

**Found by** a tester (a model), in "core-2".

**How it showed.** Just after an upgrade from 0.2.0, a ship killed a store 30 s into its save.

**Cause.** Supervisors follow their agent only after some minutes, and stop programs by their own rules until then. The same made one of 0.3.0 ignore a newer drain (HO8).

**Fix.** A supervisor says that it has the present rules. Any other is told to hand over before a program with data is stopped, and is killed if it has not after one drain and 5 s, or two minutes. Its successor adopts the program. `fleetwave drain` does the same. Where the program would not outlive the supervisor, the stop goes ahead as before.

**Cost.** The first such switch after an upgrade can take that much longer, and a kill breaks the connections in the old proxy.

**Since then** this code and its test have gone, with the support for supervisors before 0.4.0. See [an upgrade has an end](../an-upgrade-has-an-end.md).
