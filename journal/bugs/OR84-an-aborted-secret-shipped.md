# OR84: an aborted secret shipped with the next build

**Found by** a second reader (a model), by reading the fix of OR80.

**How it showed.** In a test of the state only. An operator aborted a held secret's one try, and the next build took it to every host.

**Cause.** That fix held the secret again, whoever had ended its try.

**Fix.** An operator's order rejects it, as it does any other secret.

**Cost.** None.

**Test.** `state.TestASecretWhoseOneTryIsAbortedDoesNotShipWithTheNextBuild`
