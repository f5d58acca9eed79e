# Leads from reading the fixes

A second reader (a model) read 4f4378ec to 9a75fb93, and ran nothing. The other leads are their authors'. None has been reproduced.

| Where | What may go wrong |
|---|---|

## Seeds of `explore` that fail, and are not explained for certain

- `explore --days --seed 9203` reports that a commit never arrives. The model's operator gives only `approve --build`, while new settings wait for a plain `approve`, as the refusal says. So the fault is probably the model's.
- `explore --with outages --seed 9450032` reported P4 at commit a267e5a6. A stop-first host on a very slow link starts its last good build after 4.95 s of asking by the checker's count, and the checker wants 5 s. The host and the checker seem to count from different moments.
