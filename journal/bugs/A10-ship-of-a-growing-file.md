# A10. `ship` of a file that was still growing shipped its first part

## How it showed

A file of 50 MB was appended to during `ship`, as in a copy or a download. `ship` exited with 0, and the hosts got the file cut short.

## Cause

The files' sizes were taken once, before the hashing.

## Fix

The files are listed again after the hashing. The build is refused if one was added or removed, or has another size, inode or time of modification.
The time of the last change of status is not used, because a package manager that links to a file changes it.

`ship` and `publish` also refuse a file that some process has open for writing. Linux tells that to the file's owner and to root, on a local file system.
A writer that has closed the file, and opens it again later, looks the same as one that has finished.

## Cost

A second walk of the build's folder, and one more opening of each file, with no reading. A file that is kept open for writing on purpose can no longer be shipped.

## Tests

`artifact.TestCutRefusesWhatChangesWhileItIsHashed`.

## Attacked

A small file is hashed in a millisecond, so a slow or paused download was not noticed. The look for open writers was added for that (`artifact.TestCutRefusesAFileThatIsStillOpenForWriting`).
That look waited for the writer to close the file, and then accepted the half that had been hashed. The files are now compared once more after it (`artifact.TestCutNoticesAWriterThatFinishesWhileItIsWaitedFor`).
That mend held for an open file behind a symbolic link or a hard link, and for a folder that was still being filled.
