# Forms that remain of fixed bugs

The scripts of these bugs no longer show them. Those who fixed them know of these narrower forms, which have no script yet.

| Bug | What remains |
|---|---|
| HO1 | An absolute `run.data` whose disk is missing at an upgraded agent's first start goes unnoticed. |
| HO8 | A supervisor of 0.3.0 ignores a newer `drain` until it is replaced. |
| K1 | systemd still forces a reboot after 30 minutes. |
| CO12 | A bare majority still waits if the service changed within 0.5 s of the loss. |
| OP8 | A controller that was removed after the backup can still restore it. |
| BY5 | For a minute, the API takes a rollout of a build that its caller has registered and no store has. With the command of 0.3.0, BY1, BY2 and BY4 remain. |
| CN102, ME5 | The command checks for later orders, and not atomically. A `rollback` during an upload withdraws the sound release. The newer of two ships is refused if the older orders while it is hashing. |
| CN14, CN39 | In JSON, `"services": []` means all services, and `"ttlMs": 0` an hour. |
| CN16 | A paste that stalls for over a second after its first line is cut. |
| CN19 | A stored password of the form `digits/...` is shown. |
| CN27 | A role lets a later `--identity`, `--data` or `--build-user` win, since the units need that. |
| CN79 | Tokens that 0.3.0 made outlive their session, and so do those for machines without `--sign-out`. |

## Fixes whose tests are thin

- FL7, OR9, OR31, OR48, SE35, CN31 and CN32 have no Go test of their own.
- Many new tests were never run without their fix: those of `volume`, of build scripts, and most of those for input. For them the evidence is the tester's script, which showed the bug before and does not now.
- Only the cost of uploading before the order was timed.
- A second reader (a model) found that `lab/play/rollback.go` accepted more refusals than the product's rule gives, and that `explore` allows an unheld file to go out before a held one, as SE44 requires.
