# K48. A route cut a host off from a network in 240.0.0.0/4

**Found by** a model that read the journal. [K35](K35-remote-clients-seemed-local.md) has the fix and the test. The route now covers a range that no network has.
