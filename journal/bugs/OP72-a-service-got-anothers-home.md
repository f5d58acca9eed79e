# OP72. A host that was set up anew gave a service another's home

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Two names hashed to one block of ids. After `--identity` and `--data` were emptied, the second service got the first one's user and home.

**Cause.** The homes outlived both folders that said whose they were.

**Fix.** The claims have a third copy, beside the homes, which is read first.

**Cost.** None.

**Test.** `TestAHostThatIsSetUpAnewGivesEachServiceItsOwnHome` in internal/host/volume.
