# NF6: A release of 0.4.0 got a read-only home on a new host

**Found by** a tester (a model).

**How it showed.** A program that writes a pid file to its home could not start on a host that joined after the upgrade, or that was off while a secret rolled out.

**Cause.** Only a host's own memory said which releases were from before the upgrade.

**Fix.** The migration from 0.4.0 stores that, and goals carry it. Later releases inherit the home. See [homes-from-0.4.0](../homes-from-0.4.0.md).

**Cost.** Each service gets one new goal at the migration. A fleet that 0.5.0 has migrated already lacks the fact, so its new hosts are as before.

**Test.** `TestAGoalNamesAFormerHomeUntilHostsRunSettingsWithoutOne`, `TestAHostWithoutAMemoryLearnsOfAFormerHomeFromTheGoal`, and the script.
