# The operator's tools

## Leads
These were only read.
- OP2 should also follow an expired certificate, or relays that were all replaced.
- A key that runs only `doctor` never renews, so `keys retire` or a year should shut it out.
- Tokens that an admin made outlive that admin's revocation.
- A controller that is added during a rotation lacks the former key, so as leader it should sign webhooks only once.
- Uploads and `--fetch-base` may cross regions without regard to `limits`.
- `FleetwaveHostsTroubled` needs ten minutes without a rollout, which the brief's rate never gives. `store_regions` counts a store that cannot keep builds.
- An agent that enrols in a new fleet with its old `--data` may ignore goals with lower epochs.
