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

## Bash and checks

That imitation of `pipefail` let failing tests ship in five ways (CN1 to CN4, K10), and has gone. Bash runs the script with `-e`, `pipefail` and `inherit_errexit`.

| Option | Why not |
|---|---|
| Bash alone | It misses `a && b`, `echo $(a)`, `a & wait` and `f \|\| exit 1`, and fails `yes \| head`. |
| Bash, and refuse all of those | `make && make test` and `-X v=$(git describe)` are in most scripts. |
| A `DEBUG` or `ERR` trap | It cannot tell a handled failure from another, and a script's own trap replaces it. |
| A signal from a failing substitution | It cannot be handled by `\|\| true`. A file carries the failure instead. |
| **Bash, with checks inserted, and a refusal for the rest** | |

Only the last was built. The script is no longer printed anew: its bytes and line numbers stay. Status 141 is excused only if the pipe has no reader, which `read -t 0` can ask of its writing end.
A program that ignores SIGPIPE and exits with 1, as Python does, cannot be told from failing tests, and fails. `echo` still treats backslashes as the builder's `sh` does.

Of 316 shell scripts of a Debian system, 310 were accepted, and `bash -n` read them all with their checks. Three had a group in a condition, one a job without `wait`, one nested backquotes, and one did not parse.

Still unseen: a failure inside `eval`, a trap or another script, in `>(...)` after its command has ended, and in a job that is still running when a script that has a `kill` ends, or calls `exit`.

Taking the checks out was weighed again. Plain bash would have to refuse `make && make test` before a further line, any `$(...)` in an argument, and `| head`, all of which the manual of 0.3.0 allows. Stored services would stop building. So they stay.

A `<(...)` that is killed, or that exits with an error on a closed pipe, looks like tests that crashed or failed. It fails the build, and `|| true` inside it says that it may.

## The checks stay, and the promise goes

A spike replaced the 1,181 lines by 37: bash's three options, and nothing inserted. Of eight failing builds that the checks catch, it caught three. So the checks stay.
But each new case has bred a narrower bug, so none is added. The manual no longer says that a failure counts wherever it is. It lists what is caught and what is missed.

## `echo`

An escape anywhere in a script switched every `echo` to the rules of dash, and one in an `echo` did so for all its words. Either changed the backslashes in data (CN136).

| Option | |
|---|---|
| Bash's `echo` everywhere | The simplest, but `echo "a\tb" >file` is common, and would ship other bytes with no error. |
| Refuse such an `echo` | Stored services would stop building. |
| Expand, in any `echo`, the texts that the script has as literals | A script with `sep='\n'` would again change every `\n` in its data. |
| **Mark the backslashes that are written in the `echo` itself, and expand only those** | Built. It needs no guess about where a value came from. |

`T="a\tb"; echo "$T"` now prints the backslash, as it does in bash. That is the price, and an upgrade step.
