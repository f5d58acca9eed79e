# OU6: a dead node answered through the one that had its address

**Found by** a tester (a model).

**How it showed.** `logs program` printed a new host's lines under a dead one's name, and `controllers` called a dead voter sound.

**Cause.** Calls over HTTP checked only the role in the peer's certificate.

**Fix.** A client of one node checks its name in the handshake, so `restore` and `overrule` reach no other. Clients that are shared among nodes, for logs, goals and events, check the name on each answer. Calls that any controller or relay may answer are unchanged.

**Cost.** None.

**Test.** `TestNoNodeAnswersForTheOneWhoseAddressItHas`, and the script.
