# CN121: A retired admin returned with a token made earlier

**Found by** a tester (a model).

**How it showed.** An admin made a token and was retired. The token still enrolled an admin.

**Cause.** A token did not record its maker.

**Fix.** It does. Unused tokens for operators end whenever their maker's key does. Those for machines may be in daily use, so they end only with `hosts revoke`.

**Cost.** One stored field. Tokens that 0.3.0 made last as before, for up to 30 days.

**Test.** `TestTokensEndWithTheirMakersKey`.
