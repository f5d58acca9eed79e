# TR9. `Depends-On` in the first paragraph is missed

Found by a tester (a model), in "trains".

## How it showed

With the trailer right below the subject, or indented by a squash, a commit shipped without the held one that it named.

## Cause

Only the later paragraphs were searched, and only at the start of a line.

## Fix

The whole message is, and the trailer may be indented, listed or folded.

## Cost

None.

## Test

`TestTrailersAndRevertsAreReadAsGitWritesThem` in internal/builder.
