# Finds in the fixes for input, keys and uploads

## Leads
Seen once:
- A `limits set --key` of a4cc6e51, repeated after the upgrade, exits with 4.
- `window: {zone: Europe/Paris}` is taken without days or times.
- The API takes `command: [""]`, and a token for the name " ". `limits set --link` takes a misspelt region.

Only read:
- A `leave` that is killed in mid-call writes no `asked-to-leave`, so its repeat would exit with 4.
- A node whose flags have an empty value would not start after its upgrade.
