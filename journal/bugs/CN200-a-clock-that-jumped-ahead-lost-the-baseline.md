# CN200. A clock that jumped ahead lost the baseline

**Found by** a tester (a model), in "connectors-6".

**How it showed.** The wall clock jumped an hour ahead during a last wave. Prometheus was asked about an hour before the rollout, and a bad build passed under `if_missing: pass`.

**Cause.** The baseline's stamp was made by a right clock, and was corrected by the present clock's error.

**Fix.** The time is also counted back by fleet time on Prometheus's clock. If that agrees with the stamp, the stamp needs no correction.

**What is left.** A clock that was behind and has been set right looks like fleet time that has stood still. The earlier time is then asked for, since the later may show the new build. So it is if a clock jumps and fleet time stands still in one rollout.

**Cost.** None.

**Test.** `analysis.TestABaselineIsFoundWhateverHasBecomeOfTheClocks`
