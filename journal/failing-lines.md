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

## Functions

`build() { make && make test; cp app out; }` shipped when `make` failed. So did `build && cp app out` with two plain lines in the function, because `-e` is off in all that comes before `&&`.

The difficulty was that one function may be called both as a step and as a condition. The answer is to write only rewrites that do nothing where `-e` is off, and to let the shell decide.

- `a && b` becomes `a; (exit $?) && b`. That means the same without `-e`, and with it `a` runs strictly.
- A writer to a pipe clears its trap on its last line, so it signals only if `-e` has ended it. The earlier guess, that a trap cannot tell, was wrong: `$-` cannot, but getting to the next line can.
- It signals the shell that runs the pipeline, and no longer the main one. Otherwise `v=$(version) || v=dev` would end the build.
- `curl "$url" && break` is taken for an `if`, and so is a list that ends in `return`, `continue` or `exit`. Every retry loop is written so, and the first rewrite had broken those outside functions.

One try lost a failure under `2>&1 | tail -0`: the handler's own message met a closed pipe, and status 141 is forgiven.

## The pair that no rule tells apart

    check()    { go vet ./...; go test ./...; };        check    || exit 1
    has_tool() { command -v pigz; command -v gzip; };   has_tool || exit 1

In the first, a failure of the first command must count. In the second it must not. POSIX turns `-e` off in both, and they are left so. The manual says it.
