# A host that cannot keep services apart

## The problem

Without root or cgroup v2, programs ran with no filter on ports, and only the log and `doctor` said so. With both, four errors on the way to a filter were logged and passed over.

## Options

| Option | Why not, or why |
|---|---|
| Refuse to start programs | After an upgrade, such a host would go down at its next restart, long after anybody was looking. |
| Refuse only a second service | The first can still take the agent's port, or without root read its keys. |
| **Refuse to start the agent without `--trust-programs`** | The person who starts it sees the error, and running programs go on. Builders do the same. |

An agent that `upgrade` brings gets the flags of the installed one, which may not know this flag. It is let through if the host has never had a table of ports.
A host that had one and has lost it refuses.

A first version would have refused on a full or read-only disk, since the table's folder is on it. That would turn a disk's fault into an outage, so the table then goes into the run folder, in memory.
The only loss is that claims do not outlive a reboot. Once the agent has a table, a program that cannot be given its filter is not started, and the host is blamed.
