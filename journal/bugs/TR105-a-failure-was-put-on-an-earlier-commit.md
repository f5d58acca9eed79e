# TR105. The failure of an ignored commit was put on an earlier one

**Found by** a tester (a model), by reading. It was mended before its script ran.

**How it showed.** CI built every commit. One of documents failed, and the sound commit before it, which was still being built, was shown as failed.

**Cause.** A fix of CN164 guessed whose the failure was.

**Fix, cost and test.** As [there](CN164-the-failure-of-an-ignored-tip-was-dropped.md).
