# CL20: a waiting `set` was rejected with the rollout before it

**Found by** a tester (a model).

**How it showed.** A kill switch was set while a colleague's change was rolling out. That failed, and the switch was rejected with it, untried. If it altered one of the failed values, it took the others to every host instead.

**Cause.** The order was stored as a whole file on top of the running change.

**Fix.** A waiting change keeps its edit. When the settings beneath it are rejected, it is made again from those that hosts have, under its own revision. It stays rejected only if it asks for a failed value itself.

**Cost.** None.

**Test.** `state.TestAWaitingVariableOutlastsTheSettingsBeforeIt`
