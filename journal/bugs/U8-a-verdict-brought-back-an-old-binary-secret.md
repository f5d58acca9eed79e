# U8: a later stage's verdict brought back the old version of a binary secret

**Found by** a tester (a model).

**How it showed.** The first stage had a version that is not text, as a file. A verdict returned it to settings that have the secret in a variable, and so to the older version.

**Cause.** The version went out while a verdict could still return to those settings.

**Fix.** It waits until every stage has the file that allows it, as a version does that is kept from some hosts.

**Cost.** Such a version waits for the gates.

**Test.** `state.TestAVersionThatIsNotTextWaitsUntilNoVerdictCouldPutItInAVariable`
