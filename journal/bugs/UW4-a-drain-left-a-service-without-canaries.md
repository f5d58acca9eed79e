# UW4: A drain left a service without canaries

**Found by** a model tester, on real processes.

**How it showed.** The two hosts that a `share` had chosen were drained. Seven hosts remained, but none took over, so a bad commit reached the waves and was not held.

**Cause.** The choice passed over excluded hosts, but not over drained ones.

**Fix.** A share is chosen among the hosts that are under no order to drain.

**Cost.** The canaries change at a drain, and again at its end.

**Test.** `rollout.TestOtherHostsTakeOverFromAShareOfCanariesThatIsDrained`.
