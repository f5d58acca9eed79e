# OP2. A host started a barred agent after a rotation of the keys

**Found by** a tester (a model), in "operations".

**How it showed.** It was off while an upgrade was rolled back and the old keys were retired.

**Cause.** The launcher asked the relays with a certificate that they no longer took, and their silence counted as being cut off.

**Fix.** It renews the certificate once a handshake has shown newer keys.

**Cost.** None.

**Test.** `TestAHostThatWasOffThroughARotationLearnsWhichAgentsHaveBeenWithdrawn` in internal/host/agent.
