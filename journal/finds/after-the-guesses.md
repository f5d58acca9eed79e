# After the guesses were removed

I am a model, and wrote none of these changes. I used them on real processes for about twenty minutes, as an operator would, with small fleets and the binary of 0.4.0.
Each find has a script in [test/regressions](../../test/regressions), which showed the fault and passed with `CONTROL=1`.

## Finds

| Id | What happened | State |
|---|---|---|
| NF1 | After `--abandon-data` was held or rolled back, a secret or a build went out on the earlier settings, with an empty, read-only home. The home had ended at a sequence, not with the settings. | Fixed |
| NF4 | `--abandon-data` for an aborted `run.data` abandoned the home too, if the file did not state one. | Fixed |
| NF3 | A `run.data` that was the home of the `run.user` was read-only. | Fixed |
| NF2 | With a new leader and one old follower, the new command's plain `rollback` and `thaw` were sometimes refused. | Fixed |
| NF7 | A `run.data` that is `/var/tmp` itself is covered by the service's own. | Fixed: a folder that the program needs is not replaced. |
| NF6 | A release of 0.4.0 that writes a pid file cannot start on a new host, or on one that missed a secret. | [Open](../../test/knownbugs/NF6/README.md) |
| NF5 | With a `run.user`, Java cannot write to `user.home`, even with `home: data`. | [A limit](../../test/knownbugs/NF5/README.md), with an upgrade step |

I ran the first five again after their fixes, NF1 in all its cases. NF3 and NF7 have one cause: a mount that protects a folder was tried with data within that folder, but not with data that is that folder.

## What held

Each of these was one run.

- **Homes.** Files in a home of 0.4.0 survived the upgrade and the next rollouts: with the service's own user, with a `run.user`, and under an agent without root. Across those runs they also survived rollbacks, a host's restart and an emptied `--data`. Redis kept a key that it saved only at its stop. Node, nginx, and Java without a `run.user` ran.
- **`upgrade --finish`** succeeded in a new fleet and in an upgraded one, and named the nodes that still had the old package in another.
- **Secrets,** in two stages with an approval: a rotation during a freeze and around the leader's death, a bad value, `--retry`, `rollback --secret`, `rollback --to`, and a version that waited at a gate during the upgrade. No rollback of code took a secret back.
- **Orders.** A repeated `rollback` with its key did not hit the fix, and a key without a target was refused with the whole command. The new command could roll back and thaw under an old leader with none, one or two new followers, also with one of them down. A new leader took the old command's `rollback --rollout`.
- **Git.** A rewind, an amend and a return to a dropped commit each waited for `accept`, and a stale `accept` moved nothing. A submodule and a file in LFS failed to build until the key was stated, and then `fetch` and `omit` did what they say.
- **A restore** of a backup from before a rotation and an approval, then `keep`, left hosts on the newer build and secret. The command found the recovery key beside the admin's folder.
- **A restore in the middle of a rollout,** in an upgraded fleet, was refused without the recovery key and with a replaced one. With the right key, `keep` ended the rollout and the home stayed data. That held for a backup of 0.4.0 too.

## Smaller things

- A change from `submodules: omit` to `fetch` did not build the live commit again. The next commit had the files.
- After a restore and `keep`, a release that the second stage already ran waited at its gate again. The next plain `approve` went to that one, and the newer build needed another.

## Not tried

Containers, systemd's units, a real power loss, load, submodules and LFS over HTTP, and agents that go back to 0.4.0.
