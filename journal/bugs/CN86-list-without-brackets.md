# CN86: a list without brackets was taken for one value

**Found by** a tester (a model), in "connectors".

**How it showed.** With `notify: URL1, URL2`, the first receiver was sent the second's address as a path.

**Cause.** A URL could have spaces, and the values of labels were not checked.

**Fix.** Both are refused.

**Cost.** Such a file must be mended before it is applied again.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`
