# Pins

An operator who wanted one host left alone had to freeze the whole service: an excluded host is out of the count, but still follows every
rollout. `fleetwave pin` keeps some hosts on their release while the train goes on.

## What a pin is

| Option | For | Against |
|---|---|---|
| A second `Track`, with its own good releases and rollouts | The same waves and verdicts would carry a secret to pinned hosts. | A pin has no release of its own to try. The leader, the status and the restore would all have to learn of a second running rollout. |
| A stage that no release enters | Stages have hosts and permit groups already. | Stages come from the file, go by labels, and are in a line: a release that cannot enter one reaches none behind it. |
| **A set of hosts and one release, without rollouts** | It needs only assignments, recalls and turns, which exist. | Its hosts take a secret, or the stable release, without waves. |

We chose the last. Whatever pinned hosts switch to has succeeded on the others of their stage, and so they are limited to half of the service.
`Track.Holdings` lists the stages and the pins alike, for the code that asks what hosts run between rollouts. Trying a pull request does need a second
running rollout: see [tryouts](tryouts.md).

## When it takes hold

To move a host into another permit group waits for permits to run out. If the command that ends a rollout also settled its pins, a rollback
would wait for the permits of the stable release. So a pin on hosts in an open wave waits, and takes hold with the command that moves hosts between
stages, which already comes before every departure. An order to ship can come first, so it settles waiting pins itself.

Unpinned hosts, and those that get a secret, switch only while no rollout is running and no others take turns. That is how `max_unavailable` holds for all together, with the one
set of turns that a service has. They use the turns of a rollback, with a rollout's time and no recall, so nobody is called overdue for leaving a sound release.

## What was left out

- **A fallback.** It would need the same care for reverted commits and replaced secrets as a stage's, and a host that changes its release by itself is not what its operator asked for.
- **Canaries.** They run the first stage's release whatever their own stage, so a pin could have sent one backwards.
- **An end to the pin when a rollback overrides it.** The host would then take the next release in the middle of whatever it was pinned for.

## Checks

`explore --with pins` pins and unpins hosts in its storms, and demands that the fleet converges around them and then with them. `explore --days --with pins` holds
the same against what operators were told, through restores. Neither draws pins unasked, since that would change what every recorded seed plays.

The first 40 storms found one fault. A verdict in a later stage can leave an earlier one with no release at all, and the pins there were dropped. They now wait for
the next success.

## What a second model found

It used `pin` on real processes, with stages, canaries, secrets, rollbacks and a leader's death, and no host ran the wrong release. These messages were wrong or unclear, and have been mended:

- A repeat of a pin with its `--key`, after `unpin`, said "Pinned the hosts below", and none were pinned. It now says that it is a repeat.
- Pins and exclusions together can leave no host to count. `ship` then advised enrolling some, and now names `include` and `unpin`.
- `history` called pinned hosts excluded. An ending has one list for both, so it now says "excluded or pinned".
- A pin by label left a canary out without saying so. The command now warns of that, and the audit record names the canaries.
- `hosts include` with a label counted hosts that were never excluded. The audit record now has both numbers.
