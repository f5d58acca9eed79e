# PR44: secrets that went out together could only go back one by one

**Found by** a tester (a model).

**How it showed.** The rollback of a certificate sent all hosts to the old certificate with the new key, and no program could start.

**Cause.** The order swapped one version.

**Fix.** It takes back all versions that succeeded in the same rollout, unless it is given `--only`.

**Cost.** An unrelated secret that was set within the same 3 s goes back too. `--dry-run` shows it.

**Test.** `state.TestSecretsThatWentOutTogetherGoBackTogether`
