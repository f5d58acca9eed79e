# CN79: a token outlived the session that made it

**Found by** a tester (a model), in "connectors".

**How it showed.** An admin whose grant had been taken away enrolled an admin's key with it.

**Cause.** Ending the sessions left tokens alone.

**Fix.** It revokes the tokens for operators that were made in a session, and with `--sign-out` those for machines too. Always revoking those would stop autoscaling whenever somebody left.

**Cost.** A new stored field. Tokens that 0.3.0 made lack it, and live on.

**Test.** `TestTokensEndWithTheSessionsThatMadeThem`
