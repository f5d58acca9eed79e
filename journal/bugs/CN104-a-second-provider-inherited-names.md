# CN104: removing the first provider gave two people one name

**Found by** a tester (a model), in "input-fixes".

**How it showed.** A partner's account was in `audit` under an employee's address.

**Cause.** The check of CN48 needed the first provider to stay in the list, under its name.

**Fix.** A provider that has stood beside the first cannot become the first. Providers are known by issuer and client too. A new one may still replace the first, as when a company changes its provider.

**Cost.** To promote a provider on purpose takes two files.

**Test.** `state.TestASecondProviderNeverInheritsTheFirstOnesNames`
