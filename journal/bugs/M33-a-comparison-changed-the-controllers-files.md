# M33. A comparison's command could change the controller's files

**Found by** a model that read the documents.

**How it showed.** Under Landlock, `chmod 666` on a key that the command could not open succeeded.

**Cause.** Landlock has no right for modes, and before Linux 6.2 none for truncating.

**A fix that was undone.** A seccomp filter answered the calls that do those by path. `chmod` succeeds and does nothing: a refusal would make some sound tools exit with 1, which bars a build.
The library that was read, go-seccomp-bpf, cannot give that answer, and lets 32-bit calls through. A user namespace would hide more, but some distributions forbid it.

A tester (a model) then wrote a sound command with `chmod +x`, which gets sound builds rolled back under that filter (HO104). That is worse than the hole, since only an admin can set such a command, and a filter cannot tell one path from another. See `knownbugs/M33`.
