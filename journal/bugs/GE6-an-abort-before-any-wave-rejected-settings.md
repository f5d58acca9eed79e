# GE6: an abort before any wave rejected settings

**Found by** `fleetwave-lab explore --days`, in virtual time, with seed 184.

**How it showed.** A ship whose bytes never came overtook new settings. Its `abort` rejected them.

**Cause.** Every abort counted as an objection to the settings that its rollout carried.

**Fix.** The abort of a new build that no host has run rejects nothing. That of a rollout of mere settings still does, since it can mean nothing else.

**Cost.** Settings that were not held then roll out by themselves, and need an abort of their own.

**Test.** `state.TestTheAbortOfABuildThatNoHostHasRunRejectsNoSettings`
