# O14. `backup` to a symbolic link or a pipe said "Saved", and the backup did not arrive

## How it showed

`backup FILE`, where FILE was a link to another disk, replaced the link with a file. The other disk kept its old backup. As root,
`backup /dev/stdout | gzip` would have saved nothing, and replaced `/dev/stdout`.

## Cause

The command renames a new file over the name that it is given, so that a crash leaves one whole backup. It did not look at what had that name.

## Fix

`backupTarget` follows links, and the rename replaces the file at their end. It refuses a link that leads nowhere, as when the other disk is
not mounted, anything that is not a regular file, and the file to which the command itself prints.

## Cost

None.

## Tests

`cmd/fleetwave/testdata/backup.txtar`.

## Attacked

The fix and its test were read, and its reproduction run. Nothing broke. The report's variant, `drain` of a misspelt folder, is X-drain.
