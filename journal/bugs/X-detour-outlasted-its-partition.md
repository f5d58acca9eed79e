# A relay kept its detour after the network had healed

**Found by** a second reader (a model).

**How it showed.** By reading: the leader did not count the relay as in reach, and could make way for no reason. The follower's restart cut the relay off again.

**Cause.** Nothing tried the direct route while the detour worked.

**Fix.** The node shakes hands with the leader every 4 s, and ends the detour after two in a row.

**Cost.** Those handshakes, and one new connection.

**Test.** `uplink.TestADetourEndsOnceTheLeaderIsInReach`.
