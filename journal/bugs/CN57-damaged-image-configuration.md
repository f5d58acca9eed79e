# CN57: a damaged configuration of an image shipped

**Found by** a tester (a model), in "connectors".

**How it showed.** One flipped bit made PRICE=10 into PRICE=90 on every host.

**Cause.** Only layers were checked.

**Fix.** Every document of a local image is checked against the digest in its name.

**Cost.** None.

**Test.** `TestADocumentMustHaveTheDigestThatNamesIt`
