# Bugs that fault tests and checks found

One line each: what was wrong, how it was found, and the fix.

- A store on S3 listed a build whose object was damaged, if another store refilled its wiped cache before it had read that object. Found by `TestS3`. Now only objects that the process has written or read back count.
