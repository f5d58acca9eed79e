# Reading YAML, and the defaults of a file

## The problem

About 65 forms written by hand showed silent misreads. Everything after an empty document was dropped, so an access file that began with one
locked everybody out. An anchor on a key named the variable `&`. A no-break space became part of a name. The reader already had three patches for its library,
`goccy/go-yaml`: for a lost tab, a comment inside a value, and a quotation mark that begins a line.

## Which library

The same 40 short texts went through three.

| | goccy 1.19 | go.yaml.in v3 | go.yaml.in v4 |
|---|---|---|---|
| A tab inside a value | dropped | kept | kept |
| A comment inside a value of several lines | part of the value | refused | refused |
| A document after an empty one | dropped by our use of it | read | read |
| UTF-16 | one long string | read | read |
| `{listen: :80}`, `[http://a/b?c]`, JSON's `\/` | read | **refused** | read |
| `%YAML 1.2` | read | refused | refused |
| A surrogate pair in a JSON escape | read | refused | refused |

v3 was the first guess, as the best known, and would have refused files that work today. v4 was chosen. The directive is rewritten to 1.1 before parsing.
The surrogate pair stays refused, with its line: write the character itself. libyaml takes U+2028 and U+0085 for line ends and folds them in quoted text, so those are refused.

The library expands aliases and merge keys only on the way to Go values, which lose the lines of keys and turn `1.10` into 1.1. So one walk of 60 lines does it
on the nodes, under a budget of 8 MiB for a file of 1 MiB. Anchors do not reach past `---`, so a file may also be a list of services, and keys that begin with `x-` are places for anchors.

A no-break space is refused in anything unquoted, and kept in quotes, blocks and comments. Refusing it only in keys was considered, but `./server --port<NBSP>80`
is read as YAML says and still fails where nobody can see why.

## Waves and a bake by default

With one wave and no bake, a program that lived for 2 s succeeded on 4 of 4 hosts. With `[10, 100]` and 10 s it is rolled back after 8 s, from two hosts.

The first version took those values blindly. A file with only `deadline: 25s`, or only `bake: 30m`, was then refused, although it had been valid. Now what is unstated gives way:
the bakes take at most half of the time allowed.

In the API a bake of zero looks like none at all.

| Option | Why not |
|---|---|
| Make `bake_ms` optional | Stored services have none, and would gain a bake unless migrated. The field's type changes for every client. |
| A field `no_bake` | A client that sends `"bakeMs": 0`, or that reads a stored service and applies it again, would silently get 10 s. |
| Zero is believed beside waves, and otherwise both defaults apply | Chosen. Every stored service has waves. The cost: an API client that names waves and forgets the bake gets none. |

## A second reader

Ten files with awkward values went to `apply` of both versions: numbers with leading zeros, dates, `<<` and `=` as values, `?` and `:` inside braces, CRLF in block text, tabs, emoji and no final newline.
None that 0.2.0 accepted is now refused, and three that it refused are accepted. For the six that both accept, `plan` with the new command shows no change to the `run` that the old one had applied.
