# A build ends at its first failing line

## The problem

`source.build` ran under `sh -c`, so only its last line counted. With the tests on the first line, a commit that failed them went live on every host.

## Options

| | `a; b` | `a && b` on a line before the last | `a \| tee log` | Cost |
|---|---|---|---|---|
| Refuse several lines without `set -e` | if it is set | missed | missed | Every such file must change. |
| `sh -e` | caught | missed | missed | None. This was the first plan. |
| `bash -e -o pipefail` | caught | missed | caught | Builders need bash, whose `echo` differs. `git tag \| head -1` fails at random with status 141, and a random failure can get a commit blamed. |
| Run each line by itself | caught | caught | missed | `cd`, variables, loops and here-documents break. |
| **`sh -e`, and a rewrite by a shell parser** | caught | caught | caught | A library, and 100 lines. |

`make && make test`, followed by a line that copies the output, is a very common block. Under plain `-e` it ships when `make` fails, so `-e` alone would have mended the example and not its kind.

The rewrite adds `(exit $?)` after an `&&` list or a `!`. That is a command at which `-e` stops, and it honours `set +e`. A command that writes to a pipe signals the shell
if it fails, unless its status is 141. A command that needs neither, or that the parser cannot read, is passed on untouched.

The first version wrote `command || signal`. That turns `-e` off inside the command, so `{ make; make test; } | tee log` still lost the failure of `make`. A trap on the exit of its process does not.
The rewrite was also run over 601 shell scripts of a Debian system. It changed 88, and `sh -n` still read them all.

## What is left alone

- A line that begins with `[` or `test` and goes on with `&&`. That is how people write a short `if`, and it works in files today.
- Conditions, the left of `||`, background jobs, functions and `$(...)`, where a failure is often meant. Scripts that the command calls have their own rules.

`grep x file | wc -l` now fails if there is no match, as it does under `pipefail`. It fails loudly, and for the parent too, so no commit is blamed.

## What a review found

`[ -d web ] && make && make test` went on when `make` failed, since the whole line was taken for an `if`. What follows the last test is now a block of its own, and is rewritten like any other.

On a real builder, `yes | head -1` and `seq 1000000 | grep -q 5` still pass, so the sandbox does not leave SIGPIPE ignored. Functions are still left alone, and the manual now says so:
a pipeline's trap cannot tell whether its function was called as a condition.
