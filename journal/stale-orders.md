# Orders from an old page or an old file, and answers that were out of date

## An order names the state that it was given in

"Promote to wave 2", confirmed after wave 2 had opened by itself, cut that wave's bake short. Closing the dialog when the status changes was considered, but the page is
always a little behind. So the request names the wave, and the replicated state refuses it in any other. `resume` and `thaw` had the same fault: they could end a later pause
or freeze, made for a graver reason. A rollback is not refused when its rollout has just succeeded, since that is when it is needed most. Its dialog says what happens then.

An order that has been sent cannot be cancelled. The dialog now says so, and the page follows the order to its end.

## An apply from an older copy

Two admins start from one file, and the second takes the first one's change back.

| Option | Verdict |
|---|---|
| Name each changed key | Done, but it only tells afterwards. |
| A version that `plan` shows and `apply --if-version` checks | Done. It is exact, and few will type it. |
| A version in the file, or remembered beside it | The file is in git, and a pipeline has no memory. |
| Refuse any return to an earlier value | Turning a flag on and off again would need a flag. |
| Refuse a return to the value before *another* operator's change, if the caller has applied nothing since | Done, as the default. |

The state keeps two checksums for each of the last 64 changes, for a week. A pipeline is one identity, so a revert in git is never refused. People who share one key
are one identity too, and have only the first two. The API asks for the check, since a program that reads a service before it writes has `if_file_version`.

## Durations across an outage

The fleet's clock stands still while every controller is down: 77 s from merge to healthy showed as 25 s. The first fix took the larger of the two clocks' differences. But
then a failover to a leader whose wall clock is hours ahead adds those hours to every duration. So a stamp names the *run* of the fleet's clock. A controller adopts the
run once it has seen the clock tick, and one that has only replayed its disk begins a new one. Wall clocks count only between two runs. An outage and a wrong clock together still give a wrong duration.

The table of commits did its own sums, which disagreed with `where`. It now shows the leader's.

## "Nothing is broken or stuck"

The diagnosis looked at a service's members, and a rollout counts the hosts that it began with. One that had left was in neither list of trouble. Adding that case would have left the next:
a comparison without data, a build in one store, a host that never finishes its fetch. So any rollout is stuck once nothing has moved for a minute more than a start and a drain may take,
unless it waits for something that ends by itself.

Ending an exclusion when the host returns was considered. A host that flaps would come back into the count, and P6 gives that to an order. It is a standing warning, with a button.
