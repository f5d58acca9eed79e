# S10. One stranger kept everybody from signing in to the shared dashboard

## How it showed

A stranger asked for the front page in a loop, on four connections. None of 20 honest tries then got as far as the identity provider.

## Cause

Each sign-in cost memory, a call to the leader and one to the provider. So they had one limit of 50 a second, for all callers together.

## Fix

Beginning a sign-in costs nothing, and has no limit. The provider's details are reused for a second, and the sign-in's state is signed and travels with the browser. Finishing one has to ask
the provider, so eight do that at once and the others wait in line. A stranger can lengthen the wait, by no more than the connections that strangers are allowed.

## Cost

The `state` that the provider sees is longer, and has the query of the link that was followed. That a sign-in is finished only once now rests on the provider, which must accept each code once.

## Tests

`breakin.TestAStrangerCannotKeepPeopleFromSigningInToTheDashboard`.

## Attacked

A stranger can begin a sign-in and come back with made-up codes, and everybody then waited behind all of those. Each address now has eight of 64 places (`breakin.TestAStrangersMadeUpCodesHoldUpNobodyAtAnotherAddress`).
Behind a proxy that hides addresses there is still one line, since only the provider can tell a made-up code from a true one.
