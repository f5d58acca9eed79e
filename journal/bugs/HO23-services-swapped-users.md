# HO23. A service got another's user when `--data` was emptied

**Found by** a tester (a model), in "hosts".

**How it showed.** Two names hashed to one block of ids. Afterwards the second service read the first one's files.

**Cause.** The claims on ids were only in `--data`. So were the homes.

**Fix.** Claims are kept beside the identity too, and put back before any start. Homes are beside it as well. They were first put under `--volumes`, which caused HO51 and HO52.

**Cost.** `$HOME` has another path. The old one is a link to it.

**Test.** `TestUsersAndHomesOutliveTheAgentsDataFolder` in internal/host/volume.
