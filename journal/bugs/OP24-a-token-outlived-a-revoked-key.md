# OP24: A token outlived the stolen key that made it

**Found by** a tester (a model), in "operations-2".

**How it showed.** After `hosts revoke`, the token still made an admin.

**Cause.** That of [CN121](CN121-a-token-outlived-its-makers-key.md).

**Fix.** As there.

**Cost.** As there.

**Test.** As there.
