# Through the API, a `drainMs` that equals the default is not stated

**Found by** a tester (a model), by reading. Any other value counts as stated.

**Why it stays so.** One caller writes the default on purpose. Another reads a service, changes a variable and applies it, with the default that was filled in. Both send the same JSON.
Taking it as stated would let the second's program be killed while it saves. As it is, the first's host waits, and says so. `drainStated` tells them apart, and the API's page now names it.
