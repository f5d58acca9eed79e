# CO49. Secrets were not saved again after `--data` was emptied

**Found by** a tester (a model), in "core".

**How it showed.** The host recovered. After a restart of its agent with the controllers down, it could not start its program.

**Cause.** A secret was written once, when it was fetched.

**Fix.** The agent keeps the ciphertexts, and at each start of a program writes those whose files have gone.

**Cost.** One `stat` for each secret and start.

**Test.** `TestASecretIsSavedAgainAfterTheFolderWasEmptied` in internal/host/agent.
