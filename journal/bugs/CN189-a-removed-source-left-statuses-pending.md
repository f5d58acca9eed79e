# CN189: removing `source` left the forge's statuses pending

**Found by** a tester (a model), in "connectors-5".

**How it showed.** `where` said `dropped`, and the forge "waiting for its turn", for good.

**Cause.** Only a deletion wound a forge up.

**Fix.** A file without a source does so too. The former source and its token are kept until then. Removing only `forge` still ends all calls at once: its commits go on, so nothing true could be said of them.

**Cost.** None.

**Test.** `state.TestAForgeIsToldOfTheCommitsThatARemovedSourceDrops`
