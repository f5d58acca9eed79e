# X9. A late report hides that the parent started after the suspect's last failure

Open. It is what [X-order](X-order-a-new-leader-counted-an-unfair-round.md) has left.

## How it showed

In `explore`, seeds 93500017 and 93500151 of a run of 300, the parent was started 38 ms and 190 ms after the suspect's last crash, and the round counted. Both commits were bad.

## Cause

The leader knows the order of the two only from the hosts' reports. It gives the suspect no benefit of the doubt if both arrive in one step, and cannot see that a report is late.

## Fix

None has been tried. To start the parent first in every round would prove the order. But the suspect would then always start later, and an outage that began in between would count against it,
which may well be the likelier accident. The other way is to date starts and failures on the hosts, with a bound on each report's delay.

## Tests

`TestBugX9ALateReportHidesThatTheParentStartedTooLate`, in `knownbugs`.
