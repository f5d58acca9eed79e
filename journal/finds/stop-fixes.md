# Finds against the fixes for stopping, homes and fronts

## HO74. A switch cuts a request within its drain
REGRESSION of 49e0c071. With `stop-first`, `drain: 2m` and the http front, a POST of 40 s gets 502 some 30 s into a switch, with or without data.
Breaks E58: GUARANTEES and the section on fronts still give requests half of `drain`, though the section on stop-first now says 15 s twice.
Cause: `stop` and `makeWay` call `hurryClients(shortPatience)`. Only `shutDown` exempts the http front. 2 of 2. Not with start-first, nor in 0.3.0.
