# Leads from reading the fixes

A second reader (a model) read 4f4378ec to 9a75fb93, and ran nothing. The other leads are their authors'. None has been reproduced.

| Where | What may go wrong |
|---|---|
| state/adoption.go, loss.go | A release is approved, backed up, and aborted. After a restore, `keep --thaw` sends it into that stage again on the old approval. That is a cost of CO90's fix. |
| state/loss.go | `keep --thaw` ends the freeze that it has just made for a paused, overdue rollout (CO72). |
| state/settings.go | A secret that was held, and then failed alone, goes out with every later build. If it is really bad, sound builds fail. That is a cost of OR80's fix. |
| state/forge.go | Changing or removing `source.forge` abandons proposals, as in CN54. |
| relay | It keeps its route through a follower after the network has healed. |
