# K56. Three things that 0.3.0 newly refused

**Found by** a model that read the journal.

- A health check whose redirect needs a cookie now passes: `TestWhatTheTargetOfARedirectShows`.
- `grep x f | wc -l` fails a build if nothing matches. That is `pipefail`, which builds are meant to have, and the log names the line.
- The `http` front answers 400 to a stray `%`. Go's parser of requests refuses it, for both versions of HTTP, before any handler runs. To pass it on would take a parser of our own, which has not been tried. See `knownbugs/K56`.
