# UW6: `set --secret` threw its reason away

**Found by** a tester (a model).

**How it showed.** The audit log lacked the text of `-m`.

**Cause.** The request had no field for it.

**Fix.** It has one, and `secret set` takes `-m` too.

**Cost.** None.

**Test.** `state.TestTheReasonForANewSecretIsRecorded`
