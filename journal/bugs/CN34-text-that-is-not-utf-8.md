# CN34: text that is not UTF-8 was reported as an outage

**Found by** a tester (a model), in "connectors".

**How it showed.** A reason with half a character gave "no controller answers", and exit code 5.

**Cause.** The client took a failure to encode for a lost connection.

**Fix.** It is a refusal that names the cause.

**Cost.** None.

**Test.** `TestTextThatIsNotUTF8IsNoOutage`
