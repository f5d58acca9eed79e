# GE2: after a restore, a rejected secret was not shown as one

**Found by** `fleetwave-lab explore --days`, in virtual time, with seed 27.

**How it showed.** A bad secret was rolling out when an older backup was restored. After `keep` it failed. Another bad value failed too, and was shown as a rejected setting.

**Cause.** The new version got the lost one's number, so the settings went on naming the lost one.

**Fix.** A new version's number is above every one that the service names.

**Cost.** None.

**Test.** `state.TestAVersionThatARestoreHasLostKeepsItsNumber`
