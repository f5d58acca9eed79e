# Stop-first: programs that must not run twice

**The problem.** Every switch ran the old and the new program together. Redis with `appendfsync always` on one folder
passed every check that way and lost writes: of 20,556 that were acknowledged through ten ships and a rollback, 4,809 were
given a value that another had already been given. With `run.replace: stop-first` it was none of 31,688.

The counter's last value is a poor test of this. In that run it ended at 20,552, only four short, because each new copy
loads a file to which both earlier copies have appended. The test counts repeated answers instead.

## Where the rule lives

- One supervisor order that stops, waits and starts would need no round trip in the pause. But the start would then be
  decided up to a whole `drain` before it happened, and a permit lasts two seconds. Not tried, for that reason.
- Chosen: the state machine refuses to start a release beside any program that still has processes, if either says
  stop-first. Every start goes through that one place, so rollbacks, restarts, fallbacks and a cut-off host need no code of
  their own. It keeps no state: the supervisor's list says what is alive, so an agent may die at any point.

The stop carries the end of the new release's permit, so a supervisor that gets it late stops nothing. It also says how long
clients may be held. The usual 15 s would not do: behind the `tcp` front one open connection makes the drain last half of
`drain`, which is 15 s by default. Both are added fields of the ordinary stop, which an older supervisor obeys as before.

A drain of more than two seconds makes the verification stale, and the build is read again during the pause. That keeps P2
as it is, and costs seconds for a build of many gigabytes.

## When the new program does not come up

With start-first the old program covers for whatever goes wrong. Two rules had relied on that without saying so.

- **Probation.** A host that had given up on the stable build tried it again beside the fallback. Without that, each try
  would stop a healthy program to start one that has failed three times. P4 says that a host does not flip back and forth,
  so it stays on the fallback until the next rollout, or until the fallback is down anyway.
- **Errors of the host's own** are retried for ever and never count against a build. My first version missed this: a
  mistyped `run.user` stopped the old program and left the service down until the rollout's deadline. Giving up would have
  blamed a sound build. So after six such errors the host takes a detour to its fallback, and tries again at doubling
  intervals, since an operator may have mended the host.
