# Git as users have it

Other projects' bug reports were tried on Fleetwave. These showed a fault in the builder.

## Merges ignored `.gitattributes`

With `CHANGELOG.md merge=union`, three sound commits were reverted with a culprit that `git revert` takes out alone. `merge-tree` in a bare repository reads no attributes.

| Option | |
|---|---|
| `--attr-source` | It needs git 2.41, and Debian 12 has 2.39. |
| `core.attributesFile` with the top file | It misses those in folders, whose patterns would have to be rewritten. |
| A whole checkout for each merge | It is slow, and runs filters. |
| **A work tree that has only the attribute files** | It is one way for every version, and was tested on 2.39 and 2.56. |

They are taken from our side of the merge, as in a clone. They apply to every merge, and not only after a conflict, since `-merge` turns a clean merge into a conflict.

## Tags vanished under reftables

A checkout's tags are written as `packed-refs`, which a repository with reftables ignores. `git update-ref --stdin` would serve both formats, but makes a file for each tag in the old one. A checkout now states its format.

## `Depends-On` that names a request

Only ids were read, and the rest of the line was dropped. A request is now found by the line that its forge writes into the merge or the squash. What cannot be found, an unknown id included, is kept with the commit, and `where` shows it.
To let such a commit wait for every held one was rejected: it would also be reverted with any culprit, for naming another repository's request.

## `.git` in a build

With `output: .` hosts served the repository. It is left out wherever a build is cut, so `ship .` and `cp -r . out` are covered too. An image keeps its files, since they must match its index.

## An expired token

Polls went on each second, and GitLab's rule banned the builder after 25 s. A pause in the watcher was the first plan. It misses fetches for builds and reverts, and a hundred services with one token.
So refusals are counted for the whole process, by site and login. A refused login rests for 4 to 30 s, and for longer if the site refuses several. After five refusals in a row it rests at the site's other repositories too.
A new token is another login, and is tried at once. Pushes are not counted: they are few, and reads that succeed come between them.

Systemd gives a service of root's no `HOME`, so git missed the logins that worked at a prompt. The builder now looks its home up, which also covers containers.

## A build's tree

A builder that stopped between its upload and its report left a build that looked like one made by hand, and `ship --build` took it although it lacked a commit (TR151). The builder now names the tree when it registers the build.
