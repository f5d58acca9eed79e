# X-typo. Some commands gave an untrue answer to a typo

## How it showed

Over 150 command lines, each with one mistake, were run against a real fleet. It had a release at a gate, a barred build and a published commit. The audit record was read before and
after each, and the exit code held against CLI.md. No command that exited with 1, 2 or 4 had changed anything, though a `backup` that cannot be written is still on record as taken. These answers were untrue:

| Command | What it did | Now |
|---|---|---|
| `where --service TYPO --wait` | Waited to the end, and said that the commit was not seen yet. | Exits with 1 at once. |
| `hosts label --remove TYPO` | Said that it had changed the labels. | Prints the labels that the host has. It still exits with 0, so that a script can repeat it. |
| `token create --hosts 0` | Made a token for 198 hosts or more. | Exits with 2. |
| `completion TYPO`, `help TYPO` | Printed help, and exited with 0. | Exit with 2. |
| `watch --revision TYPO` | Said that the revision had been replaced or held. | Also says that it may not exist. |
| `publish --help` | Promised exit code 5 for a timeout. | Says that it is 4 if nothing was published. |

## Cause

Each took "none" or "not found" for one of its ordinary cases.

## Fix

As in the table. `secret set`, `token create --service` and `limits set --link` still accept a service or a region that does not exist, since it may be about to. `doctor --host TYPO` warns, and exits with 0.
A token whose `--name` no node can have is still made.

## Cost

`where --service` makes one more call, and no longer waits for a service that has yet to be applied.

## Tests

The scripts `mistakes`, `labels` and `one-repository`. The two changes of wording have none.

## Attacked

Somebody else read it, and found no fault. No document, example or script waits with `where --service` before the service has been applied. Any failure of the extra call but "not found" is passed over, so an election does not end the wait.
