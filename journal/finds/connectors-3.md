# Build scripts, orders, sign-in, images and fronts, from f01be174 to cfd4abda

## Leads

Seen once:

- The `http` front adds `Cache-Control: no-cache` beside `Pragma: no-cache`, in both directions. It says "100 Continue" before the program can refuse, and answers 502 if `Upgrade` offers two protocols.
- `output: .` ships `.git`, so an empty commit makes another build, and restarts every host.
- A late `publish --failed` names a live commit as a culprit.
- An absolute link from the output into the builder's `$HOME` ships, as in CN5.
- A new `source.verify` does not check commits that are built and waiting, so one that it would refuse ships.
- `whoami` says that a revoked key has the role admin.
- An image whose entry point drops root cannot read its `secret_file`.
- `apply` takes a blank `build` and `output`, and a branch with a space. The file from `init` still says that `sh` runs the build.

Only in the rewriter: a failure is missed in `<(...)` that outlasts its reader, in an alias with `&&`, and in `if ./tests >log && grep FAILED log`.

Only read:

- The API's page says that `Fleetwave-Fate: refused` means "never", without the exception for an earlier try that CN115 needs.
