# CL10: a provider that sent no ID token with a refresh got everybody signed out

**Found by** a tester (a model).

**How it showed.** Every session ended at its first recheck, with advice about scopes that were right.

**Cause.** A refresh was expected to bring an ID token, which OpenID Connect Core 12.2 does not demand. Any 4xx but 429 also counted as the end of the session, even one from a proxy.

**Fix.** Without an ID token, the leader reads the claims from the UserInfo endpoint, and they must name the same person. Only an OAuth error ends a session. Any other answer is an outage.

**Cost.** One more request for each recheck with such a provider. A claim that only its ID tokens have is lost at the first recheck, with the roles that rest on it.

**Test.** `TestARefreshWithoutAnIDTokenAsksForTheUserInfo`, and the script.
