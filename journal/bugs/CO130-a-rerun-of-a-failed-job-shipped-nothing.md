# CO130. A rerun of a failed job shipped nothing

**Found by** a tester (a model), in "core-fixes-2".

It has the cause, the fix and the test of [TR105](TR105-a-failure-was-put-on-an-earlier-commit.md).
