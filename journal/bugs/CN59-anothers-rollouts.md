# CN59: a viewer of one service learnt of another's rollouts

**Found by** a tester (a model), in "connectors".

**How it showed.** GetRollout's refusal confirmed a guessed prefix, and named the service.

**Cause.** It searched all services.

**Fix.** It searches those that the caller may view.

**Cost.** None.

**Test.** `TestALimitedRoleCannotSearchAnotherServicesBuilds`
