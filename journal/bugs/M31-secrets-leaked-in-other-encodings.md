# M31: Secrets leaked from a program's output in other encodings

**Found by** reading the documents.

**How it showed.** A program that logged an address with its password, or an `Authorization: Basic` header, showed the secret to every viewer.

**Cause.** Output was searched only for plain and quoted forms.

**Fix.** It is searched for percent-encoding, hex, and base64 at each of its three alignments too. No list can be whole, since a program may print any function of a secret. A service without `hosts` gives its secrets to all hosts because they all run it.

**Cost.** Up to twelve more texts to compare for each secret.

**Test.** `TestASecretIsHiddenInTheEncodingsOfCommonProtocols`.
