# OU3: `keys recovery FILE --key K` kept the stolen recovery key

**Found by** a tester (a model).

**How it showed.** With a new `--key` and the file of last time, the command exited with 0 and made no key.

**Cause.** Any `--key` was taken for a repeat, which sends the key that is in the file.

**Fix.** The file names its order, in a PEM header. Only a repeat of that order uses it again, and any other is told to choose a new name.

**Cost.** An order that version 0.5.0 began cannot be repeated with its file.

**Test.** `restore-recovery-key.txtar`, and the script.
