# M33. A comparison's command could change the controller's files

**Found by** a model that read the documents.

**How it showed.** Under Landlock, `chmod 666` on a key that the command could not open succeeded.

**Cause.** Landlock has no right for modes, and before Linux 6.2 none for truncating.

**Fix.** A seccomp filter answers the calls that do those by path. `chmod` succeeds and does nothing: a refusal would make some sound tools exit with 1, which bars a build.
The library that was read, go-seccomp-bpf, cannot give that answer, and lets 32-bit calls through. A user namespace would hide more, but some distributions forbid it.

**Cost.** `chmod +x` does nothing, and 32-bit programs do not run.

**Test.** `TestACommandChangesNothingOfAFileThatItCannotOpen` in internal/support/sandbox.

**What is left.** Where Landlock is too old to stop them, signals to the controller and its user's Unix sockets. A filter sees neither whose a thread is, nor a socket's path. Only an admin can set such a command. See `knownbugs/M33`.
