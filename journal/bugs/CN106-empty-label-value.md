# CN106: a label's empty value selected other hosts

**Found by** a tester (a model), in "input-fixes".

**How it showed.** With `hosts: {tier: ""}`, the service ran on every host without that label.

**Cause.** The fix for CN17 allowed it on purpose.

**Fix.** It is refused.

**Cost.** Hosts can no longer be selected by the lack of a label, which no document offered.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
