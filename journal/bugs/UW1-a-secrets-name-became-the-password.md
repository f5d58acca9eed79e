# UW1: A secret in a list `command` was passed as its name

**Found by** a tester (a model).

**How it showed.** Redis succeeded with the password `$PW`, and its health check signed in with the same text.

**Cause.** Hosts fill only ports and folders into a list, and leave any other `$` for a shell that a list does not have.

**Fix.** `apply` refuses such a list. To fill the value in was the other option. It would change what stored releases run, on whichever host is upgraded first, and so lock clients out without a rollout.

**Cost.** A file that had this mistake is refused until it is mended. A stored service goes on as it was.

**Test.** `TestAListThatNamesAVariableOfTheFileIsRefused`, and the script.
