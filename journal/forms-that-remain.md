# Forms that remain of fixed bugs

The scripts of these bugs no longer show them. Those who fixed them know of these narrower forms, which have no script yet.

| Bug | What remains |
|---|---|
| OP20 | After an emptied `--data`, an installed agent of 0.3.0 starts programs on empty folders if it then fails to upgrade itself. |
| OP61 | After an operator has moved a home's files for a change of user, a rollback starts the former release without them. A store that is named like a log is left behind. That is HO113. |
| HO51 | If `--identity` and `--data` are both mounts, homes are under `--volumes`, and no program with one starts while that disk hangs. |
| OP60 | The home of root does not count as data, nor does any under an agent that is not root. |
| OP71 | Files that root restores are not handed over in an absolute folder of a `run.user`, or if none is among a folder's first 1,000. |
| K1 | systemd still forces a reboot after 30 minutes. |
| K11 | A command that breaks with an exit status from 2 to 125 counts as having no data. |
| K17 | A command, or a rule whose name shows no range, may look back for over 15 minutes. |
| K18 | A binary client that names waves must state its bake. |
| K36 | Copies of a host count as one healthy host until a relay has noticed them, which it must do again after a restart, and then as one missing host, however many they are. |
| CN180 | A retry with `\|\| echo` or `\|\| /bin/sleep` passes when every try fails. So do the cases `flag`, `while` and `status` of its script. |
| CN182 | A change that is undone by hand, under a subject that does not begin with `Revert "` and a message that names neither its commit nor its request, is an ordinary commit. |
| CN188 | A small wave may not move a figure that is selected by `$build`. |
| CN200 | A wall clock that was behind at the baseline, and has been set right, still has the last wave compared with too early a time. |
| CO115 | It remains under an installed launcher of 0.3.0. |
| GE21 | It remains for a goal of 0.3.0, and if no builder has reported the hosts' commit by the time of `keep`. |
| OP50 | It remains if the relays have restarted too. |
| TR140 | Many held commits that return at once no longer stop the train, but take it minutes. |
| TR11 | `where` does not know a merge's commits beyond 5,000. |
| TR68 | It remains for a change only of numbers that is squashed into another. |
| BY26 | Read back from a bucket, chunks that differ from their base's take their full room. |
| CN126 | If the only store with the newer log does not answer, the older is printed. |
| CN129 | A producer that fails by itself looks finished. |
| BY5 | For a minute, the API takes a rollout of a build that its caller has registered and no store has. With the command of 0.3.0, BY1, BY2 and BY4 remain. |
| CN102 | A `rollback` during an upload withdraws the sound release, which is the one that `status` shows. |
| CO70 | A release still passes its gate if its bad setting or secret is the second new value in a row. |
| GE23 | A `ship` of the stable build takes held changes along, if it overtakes a healthy last wave that has a new secret or data folder. |
| SE27 | If no relay has the last goal, the API's Keep takes whichever its caller has found on hosts. |
| K4 | With 9,000 audit records, labels that 0.2.0 gave after the backup are still undone. |
| CN16 | On a terminal that does not mark pastes, one that stalls for over a second after its first line is cut. |
| CN19 | Of a stored password of the form `digits/...`, git may name the digits as a port. |
| CN27 | A role lets a later `--identity`, `--data` or `--build-user` win, since the units need that. |
| CN79 | Tokens that 0.3.0 made outlive their session, and so do those for machines without `--sign-out`. |

## Fixes whose tests are thin

- FL7 has no Go test of its own. The changes to forges ran only against stand-ins. SE27's asking of every host is untested.
- Many new tests were never run without their fix: those of `volume`, of build scripts, and most of those for input. For them the evidence is the tester's script, which showed the bug before and does not now.
- Only the cost of uploading before the order was timed by itself. [cost-of-the-fixes](cost-of-the-fixes.md) times them all together.
- A second reader (a model) found that `lab/play/rollback.go` accepted more refusals than the product's rule gives, and that `explore` allows an unheld file to go out before a held one, as SE44 requires. The first now counts the two minutes to the order, and the second allows that only on the stable build.
