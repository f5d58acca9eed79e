# Four shapes that the next features share

## The problem

Holding commits, probes, lost racks, pins and parts each need a way to name "what was built", "what a host runs", "which hosts" and
"why". Each could have grown its own. That has happened once already: `Commit.without`, `BuildResult.without`, `Release.without` and
`built_from` are four spellings of one idea, and `canaryrun.go` counts earlier rounds by comparing stored English sentences. So the
shapes were settled before the work was divided. Nothing here was measured. A field enters `api/` with the first code that uses it.

## A tree

    message Tree {
      string commit = 1;            // a position on the branch
      repeated string without = 2;  // commits up to there that it lacks, oldest first
      repeated string with = 3;     // later commits that are applied on top, oldest first
      string ref = 4;               // or none of those: a ref, and `commit` is what it pointed to
    }

A prefix has `commit` and perhaps `without`. A probe is a prefix that has passed, and `with`. Builds, claims and results are keyed by a
digest of the tree, which `fleet` computes. The git commit that a builder makes of a tree is a result of building it, and no part of the key.

| Considered | Why not |
|---|---|
| Git's own tree hash | Only a builder knows it, after it has done the work. The leader must name a tree in order to ask for it. |
| A position and `without` alone | It can say all that `with` can. But a probe on a base 120 commits old would list 119 commits, and be made by 119 undos. |
| Positions by `seq` | Builders, authors and git speak in ids, and a force push gives an id a new `seq`. |

## A release

A release is a build for each processor, its settings, its secrets and its parts. `Release` gains `tree`, and later `builds` by processor and
`parts` by name. Its id covers a new field only when that is set, so every stored id stays what it is.

A commit has **shipped** if the stable release's tree has it. That is a question to ask, and not a mark to keep: `shipped_seq` is wrong as soon as
a held commit ships late in a train that is then withdrawn.

Secrets belong to a release, but do not go back with its code. Going back makes a release of the older build and settings with the newest secrets.

## A selector

`Values` gains `none_of`. A host matches if, for every key, its label is one of `any_of` (where that is not empty) and none of `none_of`. The text is
`region=us-east,eu-west` and `rack!=r7`, and a bare word is a host's name. One parser in `fleet` serves flags, service files and the dashboard's search. Every order and
key that names a host or a rack takes a selector.

An expression language with "or" was considered. Two orders do the same, and a selector must stay cheap enough to test on every host for every goal.

## A reason

A reason is an enum, with typed fields beside it for its particulars: hosts, commits, counts and times. Each question has an enum of its own, as an
ending has `Cause`. Decisions read only those. Sentences are made at the edge, or kept beside the value for people to read, and may be reworded freely.

One enum for all reasons was considered. Every `switch` on it would have cases that cannot happen.
