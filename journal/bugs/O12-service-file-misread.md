# O12. A service file with CRLF, or with a tab in a value, was misread

## How it showed

With CRLF, a quoted command that went on in the next line got a line break, and lost its last flag. A tab in an unquoted value was dropped.

## Cause

The YAML library.

## Fix

Line endings are converted, and a byte order mark is removed, before the library sees the text. A tab that it would drop, or that is in double quotes, is refused with its line.

## Cost

A file with such a tab has to be corrected.

## Tests

`servicefile.TestAFileMeansTheSameHoweverAnEditorSavesIt` and `servicefile.TestATabInAValueIsKeptOrRefused`.

## Attacked

The reproduction was run again by somebody else, and it held. No further variant was tried.
