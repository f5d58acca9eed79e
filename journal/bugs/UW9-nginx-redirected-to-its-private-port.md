# UW9: The nginx example redirected clients to a port that they cannot reach

**Found by** a tester (a model).

**How it showed.** A request for a folder without its slash got a permanent redirect to `$PORT`.

**Cause.** nginx puts its own port into `Location` by default.

**Fix.** Every example has `absolute_redirect off`, and the page on fronts says why.

**Cost.** None.

**Test.** The script.
