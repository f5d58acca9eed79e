# O4 = S6 = T21. A commit that git could not check out never failed

Closed since: an output file that may be a copy of a pointer is refused. At the time it was partly fixed: see the last paragraph.

## How it showed

A file name of over 255 bytes kept a commit between "building" and "waiting" for ever, with no problem in `status`. The builder's jobs paused for all services, and it
kept deleting its mirror. Git LFS did the same if it was installed. If it was not, the pointers shipped in place of the files, as empty submodules did.

## Cause

Every failed checkout was taken for the builder's own fault. Such faults went only to its log, and paused the whole job.

## Fix

A checkout that fails while the disk has room, and every file of the commit can be read from the mirror, is a failed build. The trial's control guards against a broken
builder. Whatever else makes a builder let a commit go is a *setback*, which it reports. The leader gives it none of that service's commits while it backs off, and shows
the reason from the second in a row until the commit needs no build.

Checkouts never run LFS's filter. A build fails if it reads or ships a pointer or an empty submodule that `source.paths` covers. Looking only at the output would have
missed a pointer that was compiled in or compressed.

## Cost

A service whose build opens a submodule or an LFS file that it does not need stops building until `source.paths` excludes that. The failure says so. Each build runs
two more git commands. `ClaimCommitRequest` has a new field. With a leader of 0.1.0 the whole job backs off, as before.

## Tests

`builder.TestACommitThatCannotBeCheckedOutHasFailed`, `builder.TestAPlaceholderNeverShipsInPlaceOfItsFiles`, `builder.TestABuilderSaysWhyItLetsACommitGo` and
`buildqueue.TestABuilderThatKeepsLettingACommitGoIsShownAndLeavesItToOthers`. No test runs git-lfs itself.

## Attacked

A pointer that the build moved into its output still shipped, and so did a submodule that held only `.git`. A commit that added a submodule which the build never looked at failed, and so
could be reverted. The builder now has inotify tell it which placeholders the build or the hashing opens, and only those count; without inotify all do. Deleting one after
reading it no longer passes for fetching it, so `rm -r` of an empty submodule fails too. A build that fails while its mirror is replaced now blames nobody: `builder.TestABuildWhoseMirrorIsReplacedMeanwhileBlamesNobody`.
The two failing cases of `TestAPlaceholderNeverShipsInPlaceOfItsFiles` now read their placeholders, and it has ten more.
A third person broke that twice. A pointer that was copied before it was fetched or deleted still shipped, so the output is now searched for the pointers too. And once a build had touched over 8,192 placeholders,
events were lost, and a sound commit failed for one that it never opened. Each queue now has fewer watches than can fill it, and a builder that the kernel refuses a watch lets the commit go:
`builder.TestABuildThatFetchesThousandsOfFilesMayLeaveOneThatItDoesNotNeed`. The changed test was read, and is stricter than before.
That search blamed a sound commit whose output had an ordinary file with the same text as a pointer, such as a fixture. Such a file may now ship under its own name: `builder.TestAPlaceholderNeverShipsInPlaceOfItsFiles`.
That exception let a real pointer ship if a fixture had its base name, and still blamed a build that renamed the fixture. The ends of the paths now decide, and where they cannot, whether the pointer was opened. The test has four more cases.
Somebody else read that. A pointer can still ship if the repository has a fixture with the very same text, and the build copies the pointer to the fixture's path before it fetches the file.

That is now a known issue, with a reproduction in `knownbugs/O4`. No fix was written. Its output is the same, byte for byte, as that of a sound build which ships the fixture.
If the build also opens the fixture, the files that it has opened are the same too, since fetching opens the pointer. To refuse both would blame a sound commit again, and could revert it.
