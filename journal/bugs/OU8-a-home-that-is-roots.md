# OU8: The upgrade lost a home that its user has by its group

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A program with a `run.user` had kept its files in a home that belongs to root. After the upgrade from 0.4.0 it started on a new, empty one.

**Cause.** A former home counted only if the user owned its top folder.

**Fix.** In a home of another owner, the files that the user owns count. A sticky folder such as `/tmp` and `/` itself still do not.

**Cost.** A user such as `www-data` that owns files in its home now makes that home data, which pauses each switch until the home is abandoned.

**Test.** `TestAUsersFilesCountInAHomeThatIsRoots`, and the script.
