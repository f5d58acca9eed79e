# Secrets, and settings that roll out by themselves

## The problem

Every member of a fleet can read every goal, so a password in `run.env` was public. And a change to `run` waited for the next
build, so changing one variable meant shipping the same bytes again by hand. The choices below were made on paper: the figures
are estimates, and nothing was measured beyond three hosts.

## How a value reaches a host

| Option | Why not, or why |
|---|---|
| In the goal, encrypted to each host | About 100 bytes for each host and secret: 12 MB at 120,000 hosts, made again for each new host. |
| In the goal, under one key for the service that each host fetches once | No calls when a secret changes. But a host that has left keeps the key, and goals are not secret. The key must change whenever a host has left, which in a large fleet is before nearly every change, and then every host calls anyway. |
| Through relays, in batches | It adds a protocol to three state machines, and the leader still encrypts once for each host. |
| Each host fetches each version from any controller | Chosen. Relays never carry even a ciphertext, and rollouts of builds make no calls at all. |

A version never changes, so a follower can answer from its own copy of the state without a majority. The goal names the
secrets of settings that are about to roll out, and hosts fetch those in turn, by host number, while early waves bake. A
reference has a random id besides its number, because a restored log gives numbers out again while hosts still hold the lost
values.

The host's state machine treats a missing secret like a missing build. Letting the start fail as a host error would have been
less code, but a `stop-first` service would have stopped its old program first.

## Rotation

Encrypting every secret again in the entry that rotates the keys leaves older backups unreadable, and races with `secret set`.
Instead the member list carries the earlier encryption keys, under the new one. The price is that a thief of the old keys can
read the old versions in a later backup, until they are set again. Such a thief had a controller's disk, and so the log too.

## Settings before commits

At first a ready commit carried waiting settings, to save a rollout. But then a mistyped password bars a sound build, and with
`on_culprit: revert` has its commit reverted. Settings now go first and alone, and canaries do not use them until they succeed.

## Scripts that apply and then ship

The danger is a file whose new command exists only in the new build. Rolled out alone, it fails, the verdict withdraws it, and
the ship then gives the new build the old command and gets it barred. Three things prevent that: the leader waits 3 s; a ship
overtakes the rollout and takes the same settings; and if the verdict came first, the next ship by the same operator restores
them. That last rule also gives truly bad settings to that one ship, which is what happened before. In the API the rollout must
be asked for, so that existing callers see no change.
