# LD2: Canaries that came back after a slow time got a sound build barred

**Found by** a model, in a test on real processes.

**How it showed.** The whole fleet was slow for some seconds of a last wave. Canaries returned from a run just as that ended, and seemed to have been spared.

**Cause.** A control counted however little of the wave's time it had seen.

**Fix.** A relay leaves out a canary that came to the stable build over 5 s after half of the wave's hosts came to the new one. An earlier try left out every canary for 30 s after a switch, and so also spared a bad build that was shipped just then.

**Cost.** Where canaries are always busy, a last wave has a control less often. A relay that has canaries and no host of the wave cannot tell, and counts them.

**Test.** `aggregate.TestCanariesThatComeBackDuringAWaveAreNoControl`.
