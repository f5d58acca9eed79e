# Confining a comparison's command

Under a controller without root, as in the package, a command had the controller's user. Landlock kept it from opening the keys, but has no right for modes, so `chmod 666` on a key succeeded (M33).

| Option | Verdict |
|---|---|
| A seccomp filter that makes `chmod` do nothing | [Tried before](bugs/M33-a-comparison-changed-the-controllers-files.md). It got sound builds rolled back. |
| Run the controllers as root, as builders are | It gives far more away than it protects. |
| The builders' namespaces, inside a user namespace | Chosen. |

Every mount is read-only to the command, apart from its `$TMPDIR`, so `chmod` fails elsewhere and works there. The controller's folders, `/tmp` and `/run` are replaced, and it sees no other process.
Some distributions forbid user namespaces. There `apply` refuses a command, and a stored one is not run, until `--trust-comparisons` accepts the old confinement.

It keeps the machine's network, unlike a build. Its purpose is to reach the monitoring, and `pasta` needs a device that the packaged unit hides. So before Linux 6.12 it can still reach abstract Unix sockets, of which the controller has none.

The same probe as before runs in `TestACommandCannotReachTheKeysOfAControllerThatIsNotRoot`, with `chmod`, the list of processes and capabilities added. It has not been run under the packaged unit.
