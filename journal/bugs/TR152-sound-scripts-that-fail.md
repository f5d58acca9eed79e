# TR152. Sound scripts that look like hidden failures

**Found by** a model, which compared 857423b8 with later commits.

**How it showed.** Three sound forms fail the build since the fixes of CN151 and CN180.

| Sound | The same form, hiding a failure |
|---|---|
| `if v=$(lsof -ti :80) && [ -n "$v" ]; then exit 1; fi` | |
| `v=$(./find-stale) && [ -n "$v" ] && exit 1 \|\| true`, where that fails if it finds nothing | `v=$(./lint) && [ -n "$v" ] && exit 1 \|\| true`, where that crashes |
| A loop with `./fetch && break \|\| sleep 1`, and then `[ -e got ] \|\| ./fallback` | A loop with `./check && break \|\| sleep 1`, and then `[ -e out ] \|\| mkdir out` |

**Cause.** A command that feeds a check must not fail, and nor must a loop's last try.

**Fix.** `lsof` and `fuser` count as look-ups, like `pgrep`. That mends the first.

**What has no fix.** The other pairs differ only in their names, and in what their authors mean. To pass one would ship the other, so both fail. The remedies are `v=$(./find-stale || true)`, and `( for ... done ) || ./fallback`.

**Cost.** None.

**Test.** `script.TestACommandThatSavesItsOutputForACheckMustNotFail`. `knownbugs/run TR152` shows the rest.
