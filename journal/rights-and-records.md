# Rights need a record, and tokens need a clock

## Whoever a restore forgets

An admin who enrolled after the backup still gave orders after a restore, and `hosts revoke` answered that there was no such node. A certificate was
enough, and only a key on record can be revoked.

| Considered | |
|---|---|
| Take them back from the member list, as servers are | It has admins' keys but not their names, and no other operators. |
| Rotate the fleet's keys at each restore | A fleet has 29 rotations, and it reopens every connection in an emergency. |
| **The leader serves no operator or builder that is not on record** | Chosen. The first admin, a controller's own folder and sessions are the exceptions. |
| **And the member list names the range of key serials that the restore skipped** | Chosen too. Relays, stores and agents have no record to ask, and would go on showing status, builds and logs. |

The range is not merged from an older member list: a later restore of a newer backup has those people on record again. A controller without a state
cannot check anybody, so a forgotten admin can still order the restore, and is shut out by it. The exception that put such an admin on record for
ordering a rotation is gone.

## A fast wall clock

The fleet's clock stands still while every controller is down, so a token also expired by the wall clock, a day later. A leader whose clock was more than
a day fast therefore ended every live token, and the next `token create` deleted them for good.

| Considered | |
|---|---|
| The fleet's clock alone | A token that leaked before a month's shutdown, or is in an old backup, would work again. |
| The median of the controllers' wall clocks | A new exchange between controllers, which a fleet with one cannot make. |
| **Ask the wall clock only at the start of a term before which the fleet's clock may have stood still** | Chosen. The controllers already keep bounds on the leader's clock, and have none only if all of them have restarted. |

What is left is a true pair of histories: every controller has restarted, and the clock says that a week has passed. Ending the tokens is the safe side.

## Builds without a proof

A role that is limited to some services must always prove that it has a build's bytes. The states *unproven*, *disputed* and *questioned* existed only
because the command of 0.1.0 sent no proof, and are gone. The migration drops each registration that no store has ever had, unless a builder or an unlimited
key made it. An upload of a limited role that is under way at the upgrade must be repeated.
