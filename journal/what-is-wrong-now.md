# What is wrong now

## The problem

A new user took every host of a service down and opened the dashboard. The outage was the ninth of ten items, in amber, below a rollback
that had been over for 22 minutes. One silent host filled three rows. A frozen store and a frozen controller were on no page, though
`doctor` named both. There were three lists of trouble, in `status`, in `doctor` and in the dashboard's JavaScript, and each knew
different things.

None of them could say that a service was down, because the status had no such figure. Its counts are about one build, so "0 healthy"
is also how every rollout begins.

## The options

| Where the list is made | For | Against |
|---|---|---|
| By the leader, and sent to relays with the status | No further call. | It cannot say that there is no leader. It would need a list for each set of services that somebody may view. |
| In each client, as before | Nothing to change. | The copies had already drifted apart. |
| **In one Go package that every client uses** | It works without a majority, and sees only what its user may view. | It must ask the controllers. |

Only the third was built. `operator/diagnosis` takes the statuses and a survey of the controllers, and returns problems in order. The
dashboard's server runs it once for each audience, and sends the result down the status stream. The leader adds two facts to each
status: the service's health on any release, and whether the train is waiting for a fix.

The survey costs `status` 2 s while a controller is frozen, and nothing noticeable otherwise. `status --json` makes none.

## The rules

- A problem is present, or it is not listed. A rollback ends the trouble that caused it.
- A cause hides its effects. No relay hides the silent hosts, an outage takes in its incident, and silent hosts are one row for all
  services. A problem names the services whose wait it explains, and the wait is then not shown again.
- Hosts count as trouble only if a rollout could not do without them. At 120,000 hosts some are always down.

## What was weighed and left

A success that reads "431 of 432 hosts healthy" looked like a fault. Waiting for the last host would have added its delay to every
rollout, which is what the 99.5% is there to avoid. So the ending now says that the slowest hosts are not waited for.
