# H14. A bad build that used up its host blocked its own rollback

## How it showed

A build leaked threads and then failed its check. The good build could not start beside it, so it was never stopped, and answered 500 for good.
The ending called that an incident, and did not bar the build.

## Cause

Only under stop-first was a serving program stopped before its successor was ready.

## Fix

Once a start beside it has failed, a program that is unhealthy or rolled back is replaced as under stop-first (`reconcile/crowding.go`).

| The old program | Is stopped |
|---|---|
| unhealthy, and not of a good release | at once. The failed start is not counted, so the fallback is judged alone, and the build is barred. |
| unhealthy, of a good release | after 20 s, or after 5 minutes if new programs run and only fail their checks |
| healthy, and rolled back | at half of `rollback_deadline`, unless the service has an incident |

A host cannot tell a leak from an outage except by trying. The last column weighs that: the likelier an outage, and the more the old program is
still worth, the longer it stays. An incident is the leader's word that sound programs fail too.

## Cost

By reasoning. The requests that an unhealthy program still answered are lost. In an outage of starts that is not known as an incident, a
host with a healthy rolled-back program serves nothing from half of the deadline until the outage ends. A host on an unhealthy candidate shows an outage one start
and one drain later. Goals have two new fields, `rollback_deadline_ms` and `incident`, so the beginning and the end of an incident each make a new goal.

## Tests

`reconcile/testdata/crowding.txt`.

`explore` called every stop of a serving program a violation of P3, except under stop-first. It now also allows one that is unhealthy or rolled back,
if it has itself seen a start fail beside that program.
