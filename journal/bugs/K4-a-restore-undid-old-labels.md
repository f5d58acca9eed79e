# K4: a restore undid labels that 0.2.0 had given

**Found by** reading the code (a model), and shown by a tester (a model), in "settings".

**How it showed.** The host stopped the service that it had joined.

**Cause.** Its certificate had no version by which to tell its labels from former ones.

**Fix.** The audit record names each host's former labels. A certificate with any others is newer. Comparing its date with the backup's was considered, but a wrong clock would then give a host its former secrets back.

**Cost.** With 9,000 records the audit record may have been cut, and proves nothing. The record then wins, as before.

**Test.** `state.TestLostLabelsWithoutAVersionAreToldFromFormerOnes`
