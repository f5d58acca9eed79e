# H19. Both proxies failed half-closed connections

## How it showed

Behind `http`, a client that closed its sending side after its request got a 502 or a 503. Behind `tcp`, an upload was cut 10 s after the program had
closed its own sending side.

## Cause

The `http` front took the client's FIN for a hang-up. The `tcp` front set a fixed deadline.

## Fix

The `http` front passes an HTTP/1 client's FIN on to the program, which decides what it means, as it would on a direct connection. The `tcp` front
closes only after 10 s in which no byte has moved.

## Cost

By reasoning: a request whose client has left holds a connection until the program answers, closes, or has been silent for a minute. A request that
was waiting for a program is delivered even if its client has left meanwhile, as from a backlog.

## Tests

`TestAClientThatHasFinishedSendingGetsItsAnswer`, `TestAClientMayGoOnSendingAfterTheProgramHasFinished`. `TestAProgramLearnsThatItsClientHasHungUp` is unchanged.

## Attacked

Somebody else read the fix, ran the reproduction, and ran the tests under the race detector. Nothing broke.
Another reader got the 502 with a request that offers an upgrade, as to `h2c`. That is mended (`TestAClientThatOffersAnUpgradeAndHasFinishedSendingGetsItsAnswer`). The half-close is not passed on
for such a request, so its program learns only after a minute that a client has left, and has that long to finish.
A third read that mend, and found nothing.
