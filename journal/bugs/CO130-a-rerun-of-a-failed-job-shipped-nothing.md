# CO130. A rerun of a failed job shipped nothing

**Found by** a tester (a model), by reading. It was mended before its script ran.

It has the cause, the fix and the test of [TR105](TR105-a-failure-was-put-on-an-earlier-commit.md).
