# SE45: `keep` took an unapproved build to a later stage

**Found by** a tester (a model), in "settings".

**How it showed.** A region that had left the first stage started its build.

**Cause.** Only the stages' names were compared.

**Fix.** `keep` is refused if a host would change its stage and its release by it. The refusal names the host.

**Cost.** `keep` looks at each host's labels once.

**Test.** `state.TestKeepMovesNoHostIntoAnotherStage`
