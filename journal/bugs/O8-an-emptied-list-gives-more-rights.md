# O8. Emptying a list in the access file gave more rights

## How it showed

Commenting out the last entry under `services:` let the grant's group deploy every service. Removing the last of `users` from a grant that also had `claims` gave its role,
perhaps admin, to everybody with that claim. `services: !x` made `access apply` panic, and `groups: [0123]` became "83".

## Cause

The access file was decoded into Go structs, in which a key with no value is the same as a missing key. A missing key means "any".

## Fix

The access file is read by the service file's reader, which refuses a key with no value, an empty list, a tag and a second document, each with its line.
An empty `claims` is refused too. In a service file, `hosts:` with nothing under it meant every host in the same way. It is refused, and `hosts: {}` says that on purpose.
A file with no providers or no grants is still accepted, since it gives nothing.

## Cost

An access file that uses YAML anchors, or a service file with an empty `hosts:`, must be edited before it is applied again. Grants that were applied earlier stay as they were understood then: read `fleetwave access` once.

## Tests

`servicefile.TestAGrantIsNotWidenedByEmptyingAList`, `TestAGroupIsReadAsItWasWritten`, `TestAServiceIsNotPutOnEveryHostByEmptyingItsSelector` and `TestAnAccessFileMayGiveNothing`.

## Attacked

22 further ways of emptying `users`, `claims` or `services` were tried: nulls, tags, empty texts, anchors, merges and repeated keys. Each is refused, but for an empty text as a user or a claim's value, which widens nothing.
