# CO42: A reboot just after an overrule skipped the freeze

**Found by** a tester (a model), in "core".

**How it showed.** A single controller with an old disk came back unfrozen, and sent hosts to a barred build.

**Cause.** That of [CO15](CO15-a-reboot-hid-a-restore.md).

**Fix.** As there.

**Cost.** As there.

**Test.** `TestARebootJustAfterARestoreDoesNotHideIt`.
