# Build scripts, the command line, service files, the API and connectors, at a4cc6e51

## K10. A failing test in a function, a substitution or a background job ships

Wrong answer: wrong code on hosts. Plain use.
`check() { ./tests | tee log; }`. The other cases are `&&` in a function, `$(...)`, `x=$(./tests | tail -n 1)`, `./tests & wait`, and `./tests &>log` under dash.
Expected a failed build. The commit went live.
Breaks E32. Cause: builder/script.go:49-56.

## Leads

- By reading, `--key ""` makes a repeat run twice.
- By reading, `ship --image out/img` asks a public registry if that folder is missing, and would ship what it gets.
- By reading, a webhook whose rollout has left the history is sent with nothing but its type.
- `for i in 1 2 3; do fetch && break; done` and `command -v x && x` end a rewritten script at the first failure. That was seen only in the rewriter.
- `apply --if-version -2` is applied without a check. An unknown flag or command before `--json` gives no error object.
- A token that a session has made outlives `--sign-out`.
