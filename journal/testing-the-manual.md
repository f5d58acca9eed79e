# Testing the manual's examples

**The problem.** Every command in the manual was to be run by a test. Only the guide and the page on the API were: their `sh` blocks are played on real processes.
The other pages had over a hundred command lines and about 40 YAML blocks that nothing read. The new check caught `fleetwave freeze search` in the rewritten runbook, which lacks a required reason.

| Option | For | Against |
|---|---|---|
| Play every block word for word | It is the whole demand. | Not built. Most examples name a commit, a host or a server that does not exist, or need a lost region or an identity provider. Each would need a fleet in its own state, and CI has about a minute to spare. |
| Only parse them | It takes 0.2 s. | A flag could parse and never have been run. |
| Parse them all, require each command and flag to be in some script, and play one more page | The checks take under a second, and the two new tests of real processes 25 s and 35 s. | A line's own arguments, and its combination of flags, are not run. |

We chose the third. Of 168 commands and flags that the manual showed, 27 were in no script of `cmd/fleetwave/testdata` and on no played page. Twelve of those were run by other tests, and the rest got `manual.txtar` and a line in `data.txtar`. None of them turned out to be broken.
The check reads the scripts' text, so it does not know whether a script is skipped on some machine. Nor does it see a flag that a sentence names without its command.

**A wrong guess.** We expected that dividing the page on services would shorten it. It had 7,957 words, and the page on builds 1,220. The nine pages made from them have about 11,500, with new sections on a monorepo and on sizing, an example for each section, and facts that stood only in the changelog.
The old page was dense rather than long: spelling out its stacked conditions took more words than dropping repeats saved. To be shorter, the product needs fewer rules, above all for silent hosts, homes from earlier versions and reverts.

**A trap.** A new fleet refuses newer features for about a second, until its leader has migrated the state. A person is never that quick, but the walk-through's test is, so it first waits until `freeze --fleet` is accepted.
