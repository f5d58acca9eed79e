# A short manual

## The problem

At 6f79f99f the README, the changelog, the page for contributors and sixteen pages under `docs/` had 78,000 words. Three quarters of the README was a table of 54 rare bugs.
The keys of the service file lay among 4,000 words on blame, and the same limit was often given on three pages. The pages on speed had more earlier runs than present ones.

## What was chosen

Thirteen pages and about 19,000 words, each page for one kind of reader. Nothing was simply deleted:

| What | Where it went | Why |
|---|---|---|
| Keys, commands and metrics | `docs/REFERENCE.md`, generated | The old tests only looked for a name somewhere on a page. They missed the keys of stages and of the access file, and two metrics outside `metrics.go`. |
| Open bugs | One folder each under `knownbugs/` | Closing one took three edits, two of them in files that everybody shares. |
| The lab, its scenarios, each promise's tests, and the tables of attacks | Beside their code, about 11,000 words | Only those who change Fleetwave read them. They are still held to the code by the documents' tests. They were moved, and not shortened. |
| Thresholds of blame, bars and recovery | [rules-in-0.1.1](rules-in-0.1.1.md) | A user cannot act on them, and a rule that needs a contract should be made simpler. |
| Earlier runs, and the list of fixes | [measurements-at-0.1.1](measurements-at-0.1.1.md), [fixes-in-0.1.1](fixes-in-0.1.1.md) | They are history. |

## Where a key's description lives

- **A table of descriptions in a file of its own** would leave the parser alone, but is a second list to keep in step. A section that several keys share, such as a selector, would need a row for each use.
- **A field of each key's entry** would put the text in the binary, and double the length of every line of the parser's tables.
- **A comment above the key** was chosen. The generator reads the source, so a key without one fails a test. The price is that it relies on the tables being literals of the type `fields`.

The reference names each command's flags, and leaves their help to `--help`. With that help it would be longer than any other two pages.

## A newcomer's try

A model that had not seen the project set up a fleet by hand from the manual alone, shipped, found a held commit, rolled back and restored. Every task worked in the end. The guide stopped before
shipping commits, and the page on production assumed the package; both were mended. These messages of the product misled it, and [were mended later](misleading-messages.md):

- `apply` lists changes by the messages' field names, such as `source.build_command`, and not by the file's keys.
- `rollback --to` across two releases names only one as withdrawn.
- After a rollback past a culprit that had shipped with its fix, `status` says that it needs a fix or a revert. Any new commit is enough.
- For a held culprit `status` says "held up" although later commits ship, and `where` says `failed`. A commit that was only rolled back shows as `held`.
- `repository: origin.git`, without `./`, passes `plan` and `apply`, and fails only on the builder.
- `ship --build` of a build that all hosts hold says that all of it had to move.
- After a restore and `keep`, `where` says "which unknown took back". It can also name the newest withdrawn rollout for a commit that shipped in an earlier one.
- A failure on canaries names the host twice, and `logs program --failing` finds no host just after one.

## The second cut, for 0.2.0

Each feature had added its paragraph, and the manual had grown to 28,346 words. The first guess was that much of that was said twice. Only some hundreds of words were.
The rest was true, said once, and of use to few.

| Option | Words | |
|---|--:|---|
| The changelog's smaller changes go to [a list of their own](changes-in-0.2.0.md) | 1,400 | Taken. Every upgrade step stays. |
| Thresholds and rare cases go to [the finer rules](rules-in-0.2.0.md), and repeats are dropped | 1,500 | Taken. What can lose data or open a hole stays. The price is that no test holds those rules to the code. |
| The promises' own text leaves the page of promises | 1,200 | No: a limit means nothing without its promise. |
| The reference loses its commands, which `--help` has | 1,200 | No: it is the only place in which to search all flags. |

A model that had not read the source then played the guide, held a commit, rolled back, pinned a hotfix and drained a host. All of it worked. It stumbled here:

- The guide never showed a held commit, and drains were hidden under load balancers. Both are mended.
- After a rollback and a thaw nothing shipped, since a commit that was already held might have been the fix. The runbook now says so.
- `commits` says "did not build" of the sound commits that wait on top of such a one. That is true of their trees, but only `where` said why. It now names the culprit, if that is among the commits listed.

The guide and the examples of 0.1.1 were played with the new binary. The guide's three `token create` commands are refused, as the changelog says.
The old `demo.sh` fails its last check, since it expects the revert at once. The upgrade steps had not said that a revert now waits ten minutes, and now do.

## What the data of 0.2.0 is made with

`make freeze-data` had not worked since the fixture gained a container: the test's binary chooses its role by its name, which the container's starter does not keep. It now builds a real one.
Only builds of 32 MiB run from memory by default, so one host gets `--build-memory` while the fixture is made. It is opened without that flag, as any user can.
