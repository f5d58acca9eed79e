# SE25: a new secret never reached a service that the backup lacked

**Found by** a tester (a model), in "settings".

**How it showed.** Hosts kept the old value through later builds.

**Cause.** Without a service there was nowhere to queue it.

**Fix.** The secret notes that it was set after the loss, and `keep` queues it. Version numbers cannot tell it from one that the backup had.

**Cost.** Two new fields.

**Test.** `state.TestASecretThatIsSetForAForgottenServiceRollsOut`
