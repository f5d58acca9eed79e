# Upgrades: what an old program does with new bytes

This entry is about rolling upgrades of Fleetwave itself. The [restructuring](restructuring.md) was a deliberate
exception: nodes from before and after it cannot work together.

## The problem

Nodes are upgraded one at a time, so for a while old ones meet what new ones write. Each format was read with that in mind.

| What | Its version | An old reader |
|---|---|---|
| the six streams | in the ALPN name | fails the handshake, and says to compare versions |
| the API | `fleetwave.v1` | the leader refuses an order with a field that it does not know |
| log entries | none | stops, and asks to be upgraded |
| snapshots, backups | a number, a mark | refuses them, as it does a snapshot with an unknown field |
| manifests, a host's memory | a first line | does not use them |
| the supervisor's socket | `SupervisorState.version` | is the supervisor, so the agent must speak every earlier version |
| a cache's records, a witness's mark, build logs | the data folder's | does not start |

## What was wrong

A log command from a newer version was not refused. Protobuf skips a field that it does not know, so the command had no kind,
and a command with no kind is a tick of the clock. An old follower would have gone on without it, in silence, and might
later have led. The replicated state did have a message for unknown commands, but nothing could reach it.

Now a controller stops at any unknown field or value, however deep. That alone would be a way to stop the fleet, because
clients' requests go into the log whole: one stray field from a builder, and every controller stops at that entry for ever.
So the leader makes the same check first, and refuses.

Several files in a data folder have no version, and are taken for damaged if they do not parse. Rather than give each a
header, a node marks its folder with an empty file, now `format-2`, and will not start beside a higher number. Format 1 had no
mark. It is recognised by the folders that the roles made, so that a stray file such as `lost+found` does not stop a new node.

## What is not covered

A new version that gives an old command a new meaning is not noticed: it must add a field. Messages between the other roles
still skip unknown fields, so a host that is too old ignores a new key of `run`.

`TestUpgradeOneNodeAtATimeUnderLoad` replaces the binary and restarts twelve nodes in turn. Its second binary differs only
in its version string, because there is no earlier release yet. [The first release](first-release.md) has the checks that keep old data readable.
