# X-goals. A host whose goals added up to more than 8 MiB got none of them

## How it showed

By reading, and then in a test. A goal repeats its service's settings for each release that it names, so large settings add up over a host's services.

## Cause

A relay put all of a host's goals in one message, and a host refuses a message of over 8 MiB.

## Fix

A relay stops adding goals at half that size, and sends the rest in further messages. One service's goal must still fit by itself, so `apply` refuses
settings that are too large for the number of stages: with nine, more than 180 KB.

## Cost

None for goals of ordinary size. Hosts of 0.1.0 take goals in any number of messages.

## Tests

`aggregate.TestGoalsThatDoNotFitInOneMessageGoInSeveral`, `fleet.TestSettingsThatWouldNotFitInAGoalAreRefused`.

## Attacked

Somebody else broke it in three ways.

- The leader still sent a relay the goals and statuses of all services in one message, and a relay refuses one of over 64 MiB. A thousand services with goals of 67 KB, or ten with the largest settings,
  would have left every relay without a leader from the next election on. They now go 4 MiB at a time, and a relay already kept a permit back until it had its goal: `leaderdriver.TestARelayGetsTheLatestOfAThousandLargeServicesInMessagesThatItCanRead`.
- Each group of canaries repeats the settings too, so 24 groups with 200 KB of them made a goal that no host could read. A service with large settings now has fewer and larger groups: `rollout.TestManyCanariesWithLargeSettingsStillHaveAGoalThatAHostCanRead`.
- The limit overlooked the hosts that wait for their turn, and a borrowed host. It now counts them, and so refuses 250 KB with seven stages, which the first test had allowed.
  `state.TestTheGoalOfTheLargestSettingsFitsInAMessageWith120000Hosts` measures a goal at the limit.

A goal could still be too large if one `apply` added stages and shrank the settings, since the earlier releases kept theirs. That is now refused until those have been replaced: `state.TestStagesCannotBeAddedWhileEarlierSettingsAreTooLargeForThem`.

A third person read what a relay does with half of the goals, in this version and in 0.1.0, and found no fault. Each goal stands alone, a service ends only by a goal that says so, and the statuses that a first message leaves out are kept.
An ask or a challenge about a service whose goal has yet to come gets nothing. A file that 0.1.0 took is refused only if its `run` section has over 53 KB with 16 stages, or over 250 KB with three. Its service runs on meanwhile.
The changed test was read, and is stricter but for seven stages, which a measured goal now covers.
Another person read the last mend, and found no fault. Its test fails without it.
