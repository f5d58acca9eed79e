# A10. `ship` of a file that was still growing shipped its first part

## How it showed

A file of 50 MB was appended to during `ship`, as in a copy or a download. `ship` exited with 0, and the hosts got the file cut short.

## Cause

The files' sizes were taken once, before the hashing.

## Fix

The files are listed again after the hashing. The build is refused if one was added or removed, or has another size, inode or time of modification.
The time of the last change of status is not used, because a package manager that links to a file changes it. A writer that is idle for the whole of the hashing
looks the same as one that has finished.

## Cost

A second walk of the build's folder, with no reading of files.

## Tests

`artifact.TestCutRefusesWhatChangesWhileItIsHashed`.
