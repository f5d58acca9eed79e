# HO120. A set-up mark from the future hid a store's dump

**Found by** a tester (a model), as a lead from reading.

**How it showed.** By reading, and then in a test. A program starts while the clock is ahead, and the clock is then put right. Its hidden dump passes for a tool's file, so the store is killed if it fails its checks and saves slowly.

**Cause.** The mark was a time, and every hidden file that was older counted as set-up.

**Fix.** The mark lists a digest of each such file's path and time of change. Any later write changes that, whichever way the clock has gone.

**Cost.** A home that has been noted by an earlier build of this version is waited for like one from 0.3.0 that has a dump.

**Test.** `TestASetUpUnderAClockThatWasAheadHidesNoLaterSave` in internal/host/volume.
