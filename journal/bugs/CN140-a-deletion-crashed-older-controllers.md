# CN140: a deletion crashed controllers of 0.3.0

**Found by** a tester (a model), in "report-fixes".

**How it showed.** During an upgrade, a service was deleted whose forge failed. Each older controller that was then elected panicked. With a waiting webhook instead, it sent that 3,887 times in 20 s.

**Cause.** The fix of CN54 kept the forge's record while the secrets went, and 0.3.0 takes that record to mean that the token is there.

**Fix.** A deleted service's record, and its webhooks, are in fields of their own.

**Cost.** Two fields.

**Test.** `state.TestADeletedServiceKeepsItsForgesTokenUntilTheForgeHasBeenTold`
