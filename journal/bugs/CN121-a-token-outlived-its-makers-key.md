# CN121: A retired admin returned with a token made earlier

**Found by** a tester (a model).

**How it showed.** An admin made a token and was retired. The token still enrolled an admin.

**Cause.** A token did not record its maker.

**Fix.** It does. Unused tokens for operators end whenever their maker's key does. Those for machines may be in daily use, so they end only with `hosts revoke`.

**Cost.** One stored field. Tokens that 0.3.0 made last as before, for up to 30 days.

**Test.** `TestTokensEndWithTheirMakersKey`.

**Later.** A token that names no maker now counts as every admin's, so the first admin to be retired or revoked ends those of 0.3.0. That costs new tokens for machines after such a `hosts revoke`.
Tokens for machines outlive `retire` on purpose: they are handed to machines, and were never the maker's alone.
