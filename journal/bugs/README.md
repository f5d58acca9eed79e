# Bugs

One file for each bug that independent checks found in version 0.1.0, or in a fix since: how it showed, what caused it, how it was
fixed, what that cost, and which test shows it. One that is still open, wholly or in part, says so under its title, and is among the [known issues](../../test/knownbugs).
A file's name begins with the bug's ids. A bug that was reported twice has two.

## Suspicions about builders and commands

These were first only read in the code. Each has been tried since.

| Suspicion | What came of it |
|---|---|
| Without git's hooks, a revert or a proposal is a plain force push. | Reproduced and fixed: X-lease. |
| A force push back to a commit that was dropped and merged in again gives the next commit the wrong predecessor. | Tried after the fix of O16, which rules it out. Its test has the case. |
| Gitea's 404 for a hidden repository closes a proposal. | Reproduced against a stand-in, and fixed: X-gitea. |
| `publish`, `access apply` and `leave` exit with 1 after their order. | Fixed with O13, and then tried with failing calls. `publish --wait` still did: X-exit. |
| Submodules ship as empty folders. | Reproduced and fixed: O4. |

## Suspicions about hosts

These came from reading the code of version 0.1.0.

| Suspicion | What came of trying it |
|---|---|
| A hand-over of `run.data` that stops half way leaves files with the new user | True, and fixed: X-handover |
| A purge deletes programs' homes, and an absolute `run.data` | True, and fixed: X-purge |
| An image's numeric `STOPSIGNAL` becomes SIGTERM | True, and fixed: X-stopsignal |
| A silent name server gets the supervisor killed | True, and fixed: X-lookup |
| A service that is deleted while its host is off keeps its ports there | True, and fixed: X-claim |
| The next supervisor erases the panic of the last | Not tried. Since H3 the file is kept as `supervisor.log.1`. |
| A truncated `roster.pem` keeps the agent from starting | True, and kept. The file is replaced atomically, so only damage to the disk does this. Without it a host knows neither the relays nor the revoked keys. The error names the file, and any other node's copy mends it. |
| A shortage of the host's memory counts against the build | Tried on two hosts, with room for one program and for none. Each kill counts as a failure, but no build was barred. Where the kernel killed the new program, it killed the stable one's fresh start too, which is an incident. A build that needs more than the stable one, and more than there is, should still be barred. |
| So does `ulimit -u` | Tried on two hosts, and no build was barred. A program that cannot be executed is the host's fault. Where it ran and got too few threads, so did the stable one, which is an incident. |

## Suspicions about stores

The checks also listed what they had only read, or seen once. Each was looked at afterwards.

| Suspicion | What came of it |
|---|---|
| One failed read of a link's head destroys it | Reproduced and fixed: X-head. |
| A stolen host can have every link assembled | Reproduced. It can no longer fill the disk: X-room. |
| An offer reserves room before any byte has come | Reproduced and fixed: X-room. |
| A store confirms a guess at another team's chunk | Reproduced and fixed: X-guess. |
| A published build counts as lost from its registration | Reproduced and fixed: X-lost. |
| `doctor` says ok during an outage of the bucket | True by reading, and fixed: X-bucket. |
| A failed removal from S3 is not tried again | Tried on versitygw. The fix of A3 had mended it. |
| An offer of a part that does not exist holds its place for ever | Not tried. The fix of S14 refuses such an offer. |

## Suspicions about security

| Suspicion | What came of it |
|---|---|
| A deployer confirms a guess at another team's chunk | Reproduced and fixed: X-guess. |
| One offer makes a store refuse all other builds | Reproduced and fixed: X-room. A deployer can still fill a store, as SECURITY.md says. |
| A commit outside a service's `paths` marks its culprit as reverted | The fix of T17 had ruled out git's own message. Fleetwave's message, and a proposal's title, still did it. Reproduced and fixed: X-mimic. |
| A stolen store makes a build ready with one true copy | Reproduced, and open: X7. |

## Suspicions about the deciding code

| Suspicion | What came of it |
|---|---|
| An ignored host moves to another stage, and counts again. | Reproduced and fixed: X-ignored. One that is made a canary by its labels leaves the count for good, by reading. |
| A new leader exceeds `max_unavailable`. | Reproduced and fixed: X-turns. |
| A culprit over `max_reverts_per_hour` is reverted an hour later. | Reproduced and fixed: X-limit. |
| A new leader forgets the failures of a soak. | Reproduced and fixed: X-soak. |
| A new leader forgets a comparison's one bad result. | Not tried. By reading, the wave still needs a good result after its bake, so this only delays a verdict, unless `pass_if_missing` is set and the data then stops. |
