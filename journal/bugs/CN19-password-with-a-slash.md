# CN19: a repository's password with a slash was shown to viewers

**Found by** a tester (a model), in "connectors".

**How it showed.** `status` had it in git's error.

**Cause.** The builder's pattern for logins ended at a slash, so git got the whole address, and quoted it.

**Fix.** Such an address is refused when it is applied, since it can be read in two ways. For a stored one the builder hides the password, unless its start could be a port.

**Cost.** Such an address must be escaped.

**Test.** `TestWhatWouldBeDroppedOrMisreadIsRefused`

## The forms that remained

The builder now also hides logins in git's own errors. Git may still name the digits as the port to which it could not connect. Test: `TestAPasswordThatBeginsLikeAPortIsNotQuoted`.
