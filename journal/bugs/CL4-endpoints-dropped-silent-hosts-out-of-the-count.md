# CL4: `dns` and `endpoints` dropped silent hosts that were out of the count

**Found by** a model tester, on real processes.

**How it showed.** A shard's only host was pinned, and the relays went down. The shard's name then had no address, although its program was serving.

**Cause.** Silent hosts were kept as doubtful only if they counted towards a success, which says nothing about who serves.

**Fix.** Every silent member that is not drained is doubtful.

**Cost.** Dead hosts that are excluded are now listed as doubtful too.

**Test.** `rollout.TestALoadBalancerKeepsSilentHostsThatAreOutOfTheCount`.
