# X-goals. A host whose goals added up to more than 8 MiB got none of them

## How it showed

By reading, and then in a test. A goal repeats its service's settings for each release that it names, so large settings add up over a host's services.

## Cause

A relay put all of a host's goals in one message, and a host refuses a message of over 8 MiB.

## Fix

A relay stops adding goals at half that size, and sends the rest in further messages. One service's goal must still fit by itself, so `apply` refuses
settings that are too large for the number of stages: with nine, more than 200 KB.

## Cost

None for goals of ordinary size. Hosts of 0.1.0 take goals in any number of messages.

## Tests

`aggregate.TestGoalsThatDoNotFitInOneMessageGoInSeveral`, `fleet.TestSettingsThatWouldNotFitInAGoalAreRefused`.
