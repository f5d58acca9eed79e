# TK17: `apply --retry` lifted an operator's bar after a secret had been set

**Found by** a tester (a model).

**How it showed.** After a new secret, `apply --retry` of the unchanged file lifted every bar, and the build that an operator had rolled back returned.

**Cause.** Bars were compared by a digest that had the versions of secrets, and whoever had made them.

**Fix.** A bar keeps a digest of the file alone, and `--retry` lifts only the bars of verdicts.

**Cost.** An operator's bar always needs `unbar`.

**Test.** `state.TestARetryLiftsOnlyVerdictsUnderAnotherFile`
