# UW15: `apply` stored the `***` of a hidden login

**Found by** a tester (a model).

**How it showed.** An admin applied a copy that `config` had printed for a viewer. The repository's login was gone, and `apply` did not name that change.

**Cause.** `***` was taken for a login, and changes were listed from addresses whose logins were hidden.

**Fix.** The stored login is kept if the rest of the address is the same, for the repository and for comparisons. In any other address the placeholder is refused, so a login never goes to another site. `apply` and `plan` name a new login of the repository.

**Cost.** None.

**Test.** `state.TestAHiddenLoginIsNeverStored`
