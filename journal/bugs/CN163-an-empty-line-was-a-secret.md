# CN163. An empty line was taken for a secret

**Found by** a tester (a model), in "connectors-4".

**How it showed.** `echo "$UNSET" | fleetwave secret set` gave every host an empty password. A byte order mark reached programs too.

**Cause.** The length was checked with the line's end.

**Fix.** It is checked without. A value that begins with such a mark can only be a file, and the refusal names the cause.

**Cost.** Those refusals.

**Test.** `TestASecretThatAProgramWouldMisreadIsRefused`.
