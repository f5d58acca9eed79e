# Where Fleetwave misread other systems

Each of these was found by holding the code against what the other system does. GitHub, GitLab and S3 were stand-ins.

## `source.paths`

Patterns went to git as pathspecs. People copy them from a CI system's filters, and `**.py`, `*.{py,html}` and an entry after an exclusion matched nothing, so commits were ignored in silence.
A path inside a submodule missed its new versions too. Refusing all of those was the smaller change, but pathspecs cannot include a file again, which is a thing that people need.
So git now lists the changed files, and `fleet.Paths` picks among them with doublestar. The last matching entry decides.

A list that begins with an exclusion and goes on to include is refused: `["!docs", "docs/api"]` and `["!web/docs", "web"]` have the same shape, and their authors mean opposite things.
A misspelt folder still matches nothing. Building every commit when an entry matches no file was considered, and would punish a list that names an optional file.

## Tags

A checkout had none, so `git describe --always` silently gave another version than its author got. They are now fetched with the branch, in the same request, and pruned.
Git's own following of tags would spare those of other branches, but never moves or removes one, so an old builder and a new one would differ for good. Fetching them again before each build
would see a tag that was pushed after its commit, and would stop builds while git is down. `source.tags: false` is for a repository with very many.

## Prometheus

A warning means that a source was missing, except for those that begin with "PromQL info:", which some versions put in the same list for a counter whose name lacks `_total`. Taking all warnings as
missing data would have stopped those users' rollouts for good. A partial answer that is *above* the limit is missing data too, since a ratio with half its denominator can be anything.

`if_missing: pass` at first passed all of these, as canaries did, since they counted as missing data. A review found that a partial answer then passed whatever it showed, and that a query with one series for each host passed for ever.
Such answers are now *unusable*: they blame nothing, and never pass. No series and NaN, which is 0/0, are what a quiet service gives, and may still pass. So may a query that fails, as the released manual has it.

A token or a tenant's header comes from a secret, under the rule that a forge's token already had: no program gets it, and the first `apply` ties it to one site. A file on the controllers was
the other option, and would let any deployer send it to a server of their own.

## Forges

A redirect is followed only on the forge's own scheme, host and folder, so the token goes nowhere else. Following it was not enough: GitHub finds a pull request by `OWNER:BRANCH`, so after a transfer
an open one would have been taken for deleted. The owner is asked for whenever a call was redirected.

GitHub allows 500 calls an hour that create content. Whether statuses count is not known here. A second, fixed limit on writes could not be lifted if they do not, so the default of
`calls_per_hour` is 480 on its sites instead. Corvane's 208 final statuses an hour fit, and the steps in between give way.

## Images

| Form | Now | Not chosen |
|---|---|---|
| For another processor | Refused, unless `--platform` or `source.platform` names it. | Asking the hosts: a service may have none yet, or both kinds. |
| An index with amd64 and amd64/v3 | The lowest variant, from a registry too, where the library took the first. | |
| A user id above 65535 | It becomes 65534, as its files already did. | Wider id ranges would renumber the data of running services. |
| A name in Latin-1 | The build has a stand-in, and the host renames it in the attribute layer, with a redirect and a whiteout. An agent of 0.2.0 shows the stand-in. | Leaving the file out is a silent change. Raw names in manifests would change what old agents can fetch. |

## S3

Writing 640 small objects to a stand-in that answers a share of requests with 503, by `BenchmarkWritingABuildToAnS3ThatAsksToSlowDown`, on a busy machine. The first column is one run, and the second the mean of three.
Neither has the store's own pause after a failed pass.

| Share | The SDK's 3 tries, with pauses from 1 s | 16 tries, with pauses from 100 ms up to 2 s |
|--:|--:|--:|
| 0% | 0.1 s | 0.1 s |
| 5% | 5.0 s | 0.3 s |
| 20% | 5.2 s, 1 failed pass | 0.9 s |
| 40% | 8.2 s, 5 failed passes | 3.5 s |

Keeping 64 idle connections in place of 10 is a separate change: five rounds of 64 requests made 280 connections before it, and the benchmark now makes 64.

A restarted store was seen to read 245 MB back from a bucket of 210 MB. By the code, that is the one reading with which it proves that the bucket is whole, and the start of the first scrub. It was left as it is.
