# CT7: the tryout of a deleted service stayed pending in the forge

**Found by** a tester (a model), with a played GitHub.

**How it showed.** After `delete`, or a file without `source`, the tried commit showed "Running on 1 host" for good.

**Cause.** What a deletion has to tell the forge listed commits and proposed reverts, and no tryouts. With neither of those, the token was dropped at once.

**Fix.** The forge's record is kept if the service has tryouts, and the deletion is wound up only once their final statuses stand. A first draft copied the tryouts into that record, which was needless, since a deleted service keeps them.

**Cost.** A deletion sends each remembered tryout's status again.

**Test.** `TestAForgeIsToldOfTheTryoutsOfAServiceThatLeavesIt`, `TestATryoutsStatusEndsWithItsService`, and the script in both cases.
