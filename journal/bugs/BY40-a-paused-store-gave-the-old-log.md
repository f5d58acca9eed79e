# BY40: a paused store gave everybody the old log

**Found by** a tester (a model), in "host-fixes".

**How it showed.** Only by reading: `logs build` could print an earlier build's failure. The tester's script never showed it.

**Cause.** The first fix of CN126 went by a store's last write, and a store that is resumed writes the old log last.

**Fix.** The builder stamps the log with the time at which the build began.

**Cost.** Builders' clocks must differ by less than the time between two builds of a commit, or the earlier log may be printed.

**Test.** `store.TestALogThatArrivesLateIsAsOldAsItsBuild`
