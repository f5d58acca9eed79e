# CN47: a member of many groups could not sign in

**Found by** a tester (a model), in "connectors".

**How it showed.** With 300 groups, "message size 17941 is larger than configured max 16384".

**Cause.** A sign-in had the limit of every stranger's request.

**Fix.** It may use all of the 32 KiB that the server reads from a stranger in any case, which is about 550 such groups. Compressing it was tried first, and failed: strangers may not, on purpose. Beyond that, the refusal says to list fewer groups.

**Cost.** None.

**Test.** `breakin.TestAMemberOfManyGroupsSignsInOrIsToldWhyNot`
