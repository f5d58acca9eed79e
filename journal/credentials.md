# Credentials: everything in the certificate, and revocation in the member list

## The problem

P11 wants every connection authenticated. P10 wants clocks that are hours wrong to cost nothing, and P8 wants a cut-off
host to go on. A host also meets new peers all the time, because the swarm's neighbours change. So a peer must be able to
judge a caller with no controller at hand, and with a bad clock.

## What was chosen

- Role, name, region, rack, labels, number and address are in the certificate, as one URI that openssl prints legibly.
  Nobody looks a peer up. The price is that labels are fixed at enrolment.
- One Ed25519 key both issues certificates and signs goals. The signed text starts with the message's type name, so a
  signature on one kind of thing is none on another. [key-rotation.md](key-rotation.md) says how it is replaced.
- Certificates last a year, and renew after three months. Short ones were not tried: they would make every node depend on
  a recent majority and on its clock, and a host that was off for a week could not return unprompted. A host that is off
  for more than nine months may have to enrol again.
- So revocation does the work of expiry. Revoked keys are in the signed member list. A node checks them at each handshake and
  each HTTP request, and closes open connections when a new member list arrives. It does so even if its disk is full. A node
  that is cut off does not hear of a revocation until it is back.
- A token carries the root's fingerprint, so a node that enrols knows the controller before it gives the secret away. It
  ends in a checksum, so that a bad paste is not reported as another fleet.

## What changed on the way

Certificates were first backdated by a week. Reading the renewal code again showed a trap. A controller renews its own
certificate. With its clock half a year ahead it would find the renewal due, issue itself one that starts next year, and
be locked out by its peers even after the clock was corrected. A start date protects nothing here, so every certificate
now starts when the root does, a year before the fleet was made. `TestIssuersClockMayBeMonthsWrong` holds this.

A bad certificate fails the handshake of a stream. For HTTP it does not. In TLS 1.3 the client finishes first and has sent
its request before an alert could arrive, so an operator with a revoked key would see a broken connection, and an order of
unknown fate. Instead such a connection has no peer, and each request on it gets a refusal that says why.
