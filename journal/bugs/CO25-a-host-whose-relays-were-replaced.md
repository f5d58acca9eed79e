# CO25: A host that reached the controllers started a barred build

**Found by** a tester (a model), in "core".

**How it showed.** A host was off while a build was rolled back and its relay replaced. Six seconds after its boot it started the barred build.

**Cause.** The search before a cut-off took the relays once, from the old member list. The controllers were asked only after every dial had timed out, and for 2 s in all.

**Fix.** Half a second into a search, a host that hears no leader asks the controllers, for up to 10 s. A relay that is new or has moved goes first in line, and the search is not over until it has had its turn.
The cut-off does not wait for the answer, since every host that is truly cut off would pay for that. So there is time to pass over two silent controllers.

**Cost.** While there is no leader, each host with nothing healthy calls the controllers once in 30 s.

**Test.** `TestASearchAsksTheControllersForRelaysAndTriesThose`.
