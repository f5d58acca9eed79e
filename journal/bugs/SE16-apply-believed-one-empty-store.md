# SE16: `apply` after a restore believed one empty store

**Found by** a tester (a model), in "settings".

**How it showed.** A service that the backup lacked was applied again, and every host stopped it.

**Cause.** One connected store spoke for all, and the new service's empty goal outranked the lost one.

**Fix.** The service waits for `keep` if any store is silent, or a relay has its goal. Even if not, a service that is created after a restore sends out no goal until something ships, and `keep SERVICE` can take it over until then. A flag that ends the recovery was considered, and would have needed a command to clear it.

**Cost.** In a fleet that has ever been restored, a service that is created while a store is away needs `keep`.

**Test.** `TestAServiceMayHaveBeenForgottenIfARelayHasItsGoalOrAStoreIsSilent` and `TestAServiceThatOnlyItsHostsRememberCanBeKept`.
