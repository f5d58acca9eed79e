# A team sets its variables

A flag or a secret needed an admin of the whole fleet, since a service file chooses hosts, users and mounts. A freeze held a kill switch back too.

## What a deployer may send

| Option | Against |
|---|---|
| A whole file, which the controllers compare with the present one. | Every new key would be allowed or forbidden by whoever remembered to say. A deployer's copy also lacks the hidden logins. |
| **Only names and values for `run.env`.** | A flag on the command line must come from a variable. |

A deployer can ship any build, so `LD_PRELOAD` and the like give it nothing new. We read what the supervisor does with a program's variables while it is still root, and found one
that does: the folders of `PATH` are kept in the program's view when others are hidden. So `PATH` needs an admin, as a value and as a secret.

A deployer cannot name a secret in a variable, which would show it a forge's token. It can only replace one that the run section names already.

## What goes out

The first idea was to edit the file and apply it. But the file may have a change that is held for new code, has been rejected, or waits for a thaw, and a kill switch would have
taken it along. To refuse in those cases would fail exactly in a freeze, when a job that applies on every merge has left such a change. So the order makes one change on top
of what hosts are to have anyway, and repeats its edit in the files that stay behind.

A change that may pass a freeze is marked with that freeze's id. A later freeze has another id, and so stops it, as it stops a `ship`.
At first no later file could replace such a change. One of 80 days of `explore --days --with teams` then shipped a flag that a file had just taken back. Now only a file that keeps the change lets it go first.
One of the next 200 days had a change built on a file that `ship --despite-freeze` was carrying. The ship ran out of time, and the file passed the freeze with the flag.
The order is now refused until such a rollout has ended, for which it would have had to wait anyway.

With stages, new settings travel with the first stage's build. If a freeze is keeping that build from a later stage, the order is refused. Giving each stage the change on its own
build, as secrets are given, would be better, and is not built.

## Printing the file

| Option | Against |
|---|---|
| Store the text that was applied. | Services from the API or from earlier versions have none, and `set` would have to edit YAML in the controllers. |
| A second table of keys, for writing. | Every new key would need a line there. |
| **Write each field by its name and type, with a list of exceptions.** | Comments are lost. |

A test sets every field under `api.Service` by reflection, one at a time, and reads it back with the parser's own tables. So a key that needs an exception fails as soon as it is added.
`config` also parses its own output, and warns if that differs from the service.

## What a second model found

Setting a variable back while its new value was rolling out answered that nothing needed to roll out, since the stable release still had the old one. The order now compares with the
running rollout too, names that, and follows the rollout after it.
