# CN41: a secret that a program logged as JSON was shown to viewers

**Found by** a tester (a model), in "connectors".

**How it showed.** Python's `json.dumps` wrote its "ä" by number, and `logs program` showed that.

**Cause.** Only Go's quoting was known.

**Fix.** So are those of the common JSON libraries, and of `repr`.

**Cost.** A secret with such characters has up to 14 more forms to look for.

**Test.** `TestASecretIsHiddenAsOtherLanguagesQuoteIt`
