# PR39: A reload's signal killed the shell, and sound data was barred

**Found by** a tester (a model).

**How it showed.** With the manual's own example, every reader died at each new version of its data, and that data was barred.

**Cause.** A command with a variable runs under `/bin/sh -c`, and dash stays as the parent. The signal went to that shell.

**Fix.** A signal for the command's own process passes over a shell that has no trap for it (`contain.PastShells`). That holds for wrapper scripts and stored services, which a check in `apply` could not have reached. And a program that dies of its reload's own signal is started again on the new data, with nothing held against either.

**Cost.** A few reads of `/proc` for each signal. A shell is known by its program's name.

**Test.** `TestAReloadsSignalGoesPastAShellThatHasNoTrapForIt`, `TestADeathByTheReloadsOwnSignalIsNotTheDatasFault`, and the script PR39.
