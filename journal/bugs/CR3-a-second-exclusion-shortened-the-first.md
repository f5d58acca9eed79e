# CR3: A second exclusion shortened the first

**Found by** a model tester, on real processes.

**How it showed.** A host was excluded with `--until-included`. A plain `hosts exclude HOST` replaced that, and the host counted again after a reboot.

**Cause.** A host had room for one exclusion, and an order by name overwrote it.

**Fix.** Each operator's exclusion is stored, and ends in its own way. `hosts include` ends the caller's own, and `--all` ends everybody's.

**Cost.** Ending the exclusion of a host that two others have excluded needs `--all`.

**Test.** `rollout.TestASecondExclusionNeverShortensTheFirst` and `TestAHostThatTwoHaveExcludedStaysOutUntilBothAreDone`.
