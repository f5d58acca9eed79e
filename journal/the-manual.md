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
| Thresholds of blame, bars and recovery | [rules-in-0.2.0](rules-in-0.2.0.md) | A user cannot act on them, and a rule that needs a contract should be made simpler. |
| Earlier runs, and the list of fixes | [measurements-at-0.2.0](measurements-at-0.2.0.md), [fixes-in-0.2.0](fixes-in-0.2.0.md) | They are history. |

## Where a key's description lives

- **A table of descriptions in a file of its own** would leave the parser alone, but is a second list to keep in step. A section that several keys share, such as a selector, would need a row for each use.
- **A field of each key's entry** would put the text in the binary, and double the length of every line of the parser's tables.
- **A comment above the key** was chosen. The generator reads the source, so a key without one fails a test. The price is that it relies on the tables being literals of the type `fields`.

The reference names each command's flags, and leaves their help to `--help`. With that help it would be longer than any other two pages.

## A newcomer's try

A model that had not seen the project set up a fleet by hand from the manual alone, shipped, found a held commit, rolled back and restored. Every task worked in the end. The guide stopped before
shipping commits, and the page on production assumed the package; both were mended. These messages of the product misled it, and are **not mended yet**:

- `apply` lists changes by the messages' field names, such as `source.build_command`, and not by the file's keys.
- `rollback --to` across two releases names only one as withdrawn.
- After a rollback past a culprit that had shipped with its fix, `status` says that it needs a fix or a revert. Any new commit is enough.
- For a held culprit `status` says "held up" although later commits ship, and `where` says `failed`. A commit that was only rolled back shows as `held`.
- `repository: origin.git`, without `./`, passes `plan` and `apply`, and fails only on the builder.
- `ship --build` of a build that all hosts hold says that all of it had to move.
- After a restore and `keep`, `where` says "which unknown took back". It can also name the newest withdrawn rollout for a commit that shipped in an earlier one.
- A failure on canaries names the host twice, and `logs program --failing` finds no host just after one.

## Rewriting for a first reading

The short manual had become hard to read. Conditions were stacked in one sentence, pronouns were far from their nouns, and each fixed bug had left a clause. The changelog had grown to 10,700 words, half of them fixes.

| Choice | Other option | Why |
|---|---|---|
| Each promise is an example, then its text in short sentences, then its limits. | Keeping the texts word for word, under a plainer summary. | A summary is a second promise, and would drift. The old and new texts were compared clause by clause, by the model that wrote the new ones. `test/check/PROMISES.md` keeps the wording that the checks were written from. |
| *Outcome* and *minimum quorum* replace *ending* and *bare majority*. | Also *blocklist* for *bar*, and *request* for *order*. | `unbar` is a command, and *request* already means a client's. The API's `ending` and some messages keep the old words, and the terms say so. |
| The lists of fixes moved to [fixes-in-0.4.0](fixes-in-0.4.0.md) and [changes-in-0.3.0](changes-in-0.3.0.md). | Deleting them. | Some rules stood nowhere else. Those that a user can act on went into the manual first. |
| Every upgrade step of older releases stays. | Keeping only the newest release's. | A fleet must be upgraded one release at a time, so its owner needs them all. |

The aim was also to be shorter, and that held only for the changelog. Splitting a stacked sentence and adding an example take words, so the pages on promises and architecture grew by about 1,000 and 1,400.
The runbook said that controllers elect no leader if a write takes over 5 s, where the promises said 20 s. That is what a fact on two pages costs.
