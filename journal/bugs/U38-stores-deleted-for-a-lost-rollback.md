# U38: Stores deleted a build for a rollback that was then lost

**Found by** a model that read the code and the manual.

**How it showed.** It was not played on real processes. Its other half is [OT14](OT14-new-disks-lost-forgotten-builds.md).

**Cause.** A minimum quorum that cannot make a rollback durable still sends the catalogue without the withdrawn build.

**Fix.** While its log is stuck, the leader says so in each message, and stores begin their grace period anew.

**Cost.** Stores free no room meanwhile.

**Test.** `TestNoBuildIsRemovedForADecisionThatMayBeLost`.
