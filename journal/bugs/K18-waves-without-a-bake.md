# K18. Waves without a bake get none through the API

Found by a tester (a model), in "connectors".

## How it showed

A program that lived for 4 s succeeded.

## Cause

Protobuf cannot tell a bake of zero from none.

## Fix

The JSON codec looks at the text, and fills in the default. A binary client must still state its bake: the command line of 0.3.0 sends the same bytes for `bake: 0`.

## Cost

A JSON client that wants none must say `"bakeMs": 0`.

## Test

`TestWavesGetABakeUnlessOneIsStated` in internal/transport/wire.

## Later

`knownbugs/run K18` shows what remains.
