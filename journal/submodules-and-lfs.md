# The file says whether submodules and Git LFS are fetched

## The problem

Builders fetched neither. To keep an empty folder or a pointer from shipping, 390 lines watched each with inotify, and guessed from the events whether the build had needed it. The guess was wrong in both directions.
A build that wrote one file into an empty submodule shipped without the rest (CN74). One that made a folder of the same name, or edited a file that it had fetched, failed (TR107, CN186).
And the manual's advice, to fetch them in the build, failed for a relative address, since a checkout had no remote.

## The rule

`source.submodules` and `source.lfs` are `fetch` or `omit`. Without the key, a commit that has such files within `paths` is not built.

## Options

| Question | Chosen | Why not the other |
|---|---|---|
| A default | None | `omit` ships empty folders. `fetch` lets any commit use the builder's login on other repositories, and changes the bytes of builds that worked. |
| Who fetches? | The builder, into mirrors of its own | `git submodule update` in the checkout needs the login in the build's account, and fetches everything again for each build. |
| Which addresses get the login? | The protocol, host and port of `repository` | Git's own scoping covers only the login in the address. The machine's helpers, its SSH keys and its disk would be open to whatever `.gitmodules` names. |
| A key that is missing, or a server that is down | The commit fails, and is never reverted | As an error of the builder's, one stray submodule would stop every later commit. As a plain failure, a sound commit would be reverted: its control has its submodule from the cache, and passes. |
| Files outside `paths` | They need no key, and `fetch` brings them unless `!` excludes them | To demand a key lets another team stop this service. To skip them leaves an empty folder where the user has asked for files. |
| Putting the files of LFS in place | A copy that checks the SHA-256 | `git lfs checkout` needs the filter in the checkout, and may link to the cache, which a build could then change. |

Only `fetch` enters the digest of the commands. So no stored service has its builds made again, and a builder of 0.4.0 still counts for a service that says `omit`. Its builds for one that says `fetch` never count.

## What is left

A private submodule at another site cannot be fetched by the builder. The mirror of a submodule whose address has changed stays on the disk until the service is deleted. LFS over SSH has not been tried.
