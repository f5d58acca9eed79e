# CN50: providers that share an issuer were confused

**Found by** a tester (a model), in "connectors".

**How it showed.** A person's token with both audiences was refused.

**Cause.** The first match won.

**Fix.** The provider whose client the token was issued to comes first.

**Cost.** None.

**Test.** `TestProvidersWithOneIssuerAreToldApartByTheAudience`
