# O1. A build kept files of other commits

## How it showed

With a build that fills an ignored folder and packs all of it, as Maven, Gradle and `tsc` do, hosts ran a file that had been reverted. A sound
commit that was built in a culprit's checkout lost its trial, and was reverted. A new `.gitattributes` did not reach the files that it covered.

## Cause

A checkout was kept from one build to the next, with the files that `.gitignore` names, and with whatever a build had written under `.git`.

## Fix

Every build gets a new folder and a new `.git`. `git clean -x` would have left the line endings, and a build's hooks and attributes. The marks that said
whether a checkout could be used again are gone. The controllers now always set `clean_checkout`, so a builder of 0.1.0 does the same.
Caches belong in `$HOME`. No example relied on a kept checkout; those of the JVM and of Node had the bug, and need no change now.

## Cost

Measured on Go's own source, with 11,478 files and 156 MB: preparing a checkout takes 1.2 to 1.8 s, where it took 0.05 s. By reasoning, a tool whose
cache is in `$HOME` and goes by content (Go, Bazel, Gradle's build cache, ccache) loses only the time to hash the files again. One that goes by
times in the checkout (make, Maven's compiler, Cargo without sccache) now does a full build for every commit.

## Tests

`builder.TestABuildHasNothingOfAnotherCommit`. Three tests expected a warm checkout. `TestAFailureIsBlamedOnTheCommitOrTheBuilder` and
`TestAServiceKeepsItsUserAndCachesButNoneThatWereShared` now demand that the ignored file is gone, and `TestAnOutputThatFailsVerificationIsNeverPublished` keeps
its rotten file outside the checkout.

## Attacked

The reproduction was run again, and the three changed tests were read: they are as strict. It held.
A second attack broke it through `$HOME`. Git settings, attributes and hooks that one commit's build left there changed the files of later checkouts, and a damaged `.gitconfig` stopped them all. The checkout now ignores those, at the cost that
an operator's own must be in `/etc/gitconfig` (`builder.TestGitSettingsThatABuildLeavesDoNotReachTheNextCheckout`). Temporary files and a process that left its group did not get through.
Two tests relied on such a hook. `TestAHookThatOneServicePlantsDoesNotRunForAnother` now has the build itself run git. `TestABuildCannotAnswerAnotherServicesBuildOrTakeItsPort` lost its case of a hook in the checkout, which can no longer run.
Somebody else read that mend and the two changed tests, and found no fault.
