# OP34. A home that was moved behind a link was lost with `--data`

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The program started on an empty home.

**Cause.** A link in a home's place was not followed.

**Fix.** It is.

**Cost.** None.

**Test.** That of [OP32](OP32-a-home-was-lost-after-a-new-identity-folder.md).
