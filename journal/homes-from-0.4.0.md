# A service from 0.4.0 keeps the home that it had

**The problem.** Only a host's memory said that a service had had a lasting home unasked, and only for its releases of that time. So a host without that memory started the program on another folder (OU4, NF6).
A later release lost what it saved at its stop (U3). And a `run.user` had two homes, one for each version of the agent (OU9, NF5).

**The rule.** The migration from 0.4.0 stores the service's last sequence and its user, and goals carry both until every stage states a home that keeps nothing. A host without a memory takes them from there.
If the home becomes data, it is that same folder on every host. Later releases that state no home inherit it.

**How a later release inherits it.** The first attempt simply left the home writable for every release. The scripts passed, and the transcript `home-saved-at-stop` showed a new loss.
A successor that had started beside its predecessor did not see what that one saved as it stopped, and later replaced the file with its own empty state.

| Option | Result |
|---|---|
| Read-only for later releases, as in 0.5.0. | The predecessor's save is kept, and every later one is lost. |
| Writable for all, as in 0.4.0. | Built. The predecessor's save is lost. |
| Make every such home data. | Nothing is lost, and every switch of every service from 0.4.0 is a pause. |
| Writable for all, and kill a successor that started too soon. | The files may be the successor's own, and it would be killed without its time to save. |
| **Read-only until the predecessor has ended, and then writable if it has no files.** | Chosen. There is one writer at a time, so any file is the predecessor's, and the existing rule starts the successor again with it. |

The supervisor makes that change in the program's own view, with one `mount_setattr`.

**What it costs.** A program that must write to its home as it starts still fails in a rollout, as in 0.5.0. What a successor holds only in memory when it is started again is lost, also as in 0.5.0.
Without views the home stays read-only. A fleet that 0.5.0 has migrated already has no stored fact, so there only the hosts that remember 0.4.0 follow this rule.
