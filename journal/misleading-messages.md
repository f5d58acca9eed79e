# Messages that misled, and three orders that did the wrong thing

[A newcomer](the-manual.md#a-newcomers-try) met eight misleading messages. Readers of the code found the three orders.

## The messages

| What it said | Why | Now |
|---|---|---|
| `source.build_command` | Changes were described from the protobuf fields. `on_culprit: revert` came out as `culprit-revert`. | One table of spellings, in `fleet/spelling.go`. |
| One release withdrawn, of two | The answer to a rollback is one rollout. | It lists every success with the same stamp of withdrawal. |
| A culprit "needs a fix" after a rollback | It was back in the queue, with its old accusation. | One that a withdrawn rollout had shipped is not listed. |
| "held up", though later commits ship | Any wait for a fix counted as holding the train. | Only one that later commits must not overtake does. |
| `held`, for a commit that was rolled back | The word is older than holds. | The stage is `withdrawn`. |
| `origin.git` fails on the builder | Only `./` and `../` were resolved. | Any relative path is. One that does not exist, such as `github.com/a/b`, is refused. |
| All of a held build "had to move" | A host counts bytes by build, and not by rollout. | The share is left out if an earlier rollout had the build. |
| "unknown took back", and the wrong rollout | `where` named the newest rollout. | It names the one that brought the commit, and "a lost order". |
| The canary twice, and no `--failing` host | The example of an error began with its host. `--failing` knew only rollouts. | Once. The hosts of the last failed run count until its commit ships or is reverted. |

One was right as it was. `where` says `failed` for a held culprit: it will not ship until its author acts, and `where --wait` must end with 3 then. Its second line says that later commits ship.

## `rollback --stop-first` after `keep --recorded` or `--build`

The guess was that only `LastSequence` was too low. It was worse. `status` advised `--rollout ID` for a rollout that the controllers had lost, which was refused. Without `--rollout`,
the order withdrew the release that had just been kept. So a release that `keep` sends hosts away from now goes on record as undone, and the ordinary rules apply.

## A hotfix on a service that is not frozen

| Option | Verdict |
|---|---|
| Refuse `ship` unless the service is frozen | It breaks scripts, at the worst moment. |
| Freeze at the order | A hotfix that fails leaves a freeze. One that succeeds never leaves the first stage, and secrets stop rolling out. |
| Only commits wait, while the hotfix is live | Chosen. `thaw --replace-hotfix` ends it, as does a commit with the same bytes, or `ship --commit`. |

A build that is shipped before the service has seen any commit is no hotfix.

## The state that an order is given in

The dashboard knows what its user saw. The command line does not. It names the state that it finds when it starts, so an order that is retried through a failover cannot end a later pause.
`--if-wave` and `--if-reason` cover the time between reading `status` and typing. `resume` and `thaw` print the reason that they ended. The state is no part of an order's digest, since a repeat with the same key finds another.
