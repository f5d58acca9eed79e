# CO15: A reboot just after a restore skipped the freeze

**Found by** a tester (a model), in "core".

**How it showed.** A controller was restored from its stale log, and lost power at once. It came back unfrozen, and sent hosts to a barred build.

**Cause.** Who had vouched was read from the present term's number, and after the reboot that was the stores'.

**Fix.** It is read from the terms of all entries since the last command.

**Cost.** A few reads of the log in a term that has lost entries.

**Test.** `TestARebootJustAfterARestoreDoesNotHideIt`.
