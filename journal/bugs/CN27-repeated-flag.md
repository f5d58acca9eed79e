# CN27: a repeated flag kept only its last value

**Found by** a tester (a model), in "connectors".

**How it showed.** `where --wait 30s -s api -s web` exited with 0 for a commit that had failed in api.

**Cause.** The flag library overwrites.

**Fix.** `checkCommandLine` refuses two different values for a flag, or for a label, that takes one. The packages' units rely on a later `--identity`, `--data` or `--build-user` replacing theirs, so a role still allows that.

**Cost.** A script that overrides a flag by repeating it must give it once.

**Test.** `TestEveryCommandRefusesEmptyAndRepeatedValues`
