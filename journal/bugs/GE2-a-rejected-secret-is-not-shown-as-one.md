# GE2: after a restore, a rejected secret is not shown as one

**Found by** `fleetwave-lab explore --days`, with seed 27, in virtual time only.

**How it showed.** A bad secret is rolling out when a backup from before it is restored. After `keep` it fails. Another bad value is set, and fails too. The pending settings list its variable as rejected, but no rejected secret.

**The cause,** from reading: the new version gets the lost one's number, and `setSecret` calls `pinLostSecrets` before it queues the new one. So the service's settings go on naming the lost version.

**Not fixed,** and no fix has been tried. The test is in `knownbugs/GE2`.
