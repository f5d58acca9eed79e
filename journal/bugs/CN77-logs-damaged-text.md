# CN77. `logs build` damaged text that was not ASCII

Found by a tester (a model), in "connectors-2".

## How it showed

A character across two reads became three U+FFFD.

## Cause

Each read was decoded by itself.

## Fix

The output goes through x/text's UTF-8 decoder, which waits for the end of a character.

## Cost

None.

## Tests

`cli.TestALogKeepsCharactersThatLieAcrossTwoReads`.
