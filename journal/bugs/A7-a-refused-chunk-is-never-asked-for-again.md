# A7. A chunk that a store had refused once was never asked for again

## How it showed

The first store was without file descriptors for one second. The second never finished the build, which so never became ready.

## Cause

A refusal was taken to mean that the peer had lost the chunk. The peer still had it, so it never announced it again, and stores stay connected.

## Fix

Only a `Lost` message says that a peer lacks a chunk. A refused chunk is set aside, and is asked for again when the download has had nothing for 4 s.
That holds for hosts as well as stores, and for a refusal that arrives after the chunk's repair was announced. Asking again at once would spin against a peer that keeps refusing.

## Cost

None while anything is arriving.

## Tests

`store.TestAChunkThatWasRefusedOnceIsAskedForAgain`.

## Attacked

Somebody else ran the reproduction again, and read the fix against the report. Nothing broke. No new case was run.
