# U1: A restore lost old bars

**Found by** a model that read the code and the manual, and confirmed by a tester (a model).

**How it showed.** After 130 rollbacks since the backup, the first barred build shipped again.

**Cause.** The goal lists 128 bars, and nothing else outlasted the controllers.

**Fix.** The leader sends the stores all the bars of a service that has over 64. They save them, offer them to a log of another history, and the leader adds them to the goal that `keep` brings. A longer list in the goal would have gone to every host with every wave.

**Cost.** 16 bytes for each bar go to each store whenever such a service bars a build. If no store is connected at `keep`, the older bars are still lost.

**Test.** `TestStoresGetTheBarsThatAGoalHasNoRoomFor`, `TestBarsOutlastAStoresRestartAndAreOfferedOnlyAfterALoss`, `TestKeepBringsBackTheBarsThatOnlyAStoreHas`.
