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

The reproduction was run again by somebody else, and it held.
Then 22,000 random values, in every style and with both line endings, were compared with what another parser reads. A comment after a line that begins with a dash became part of an unquoted value, so a shell skipped the flags after it, and a space was
lost after a quotation mark that begins a line. Both are now refused (`servicefile.TestAValueOverSeveralLinesIsReadAsWrittenOrRefused`). The two parsers still differ in blanks at the ends of lines, and in lines of only blanks, in values of several lines.
Somebody else read the two refusals for a sound file that they would catch, and found none: an unquoted value cannot have a blank before a `#`.
