# CN23. `audit` was cut at 10,000, in silence

Found by a tester (a model), in "connectors".

## How it showed

Routine orders hid an order that was still kept.

## Cause

The call had a cap, and no pages.

## Fix

`ListAudit` has pages, whose token names a time so that new orders move nothing. `audit` follows them, and says when older records are left.

## Cost

The new fields `page_token`, `next_page_token` and `older`.

## Tests

`state.TestEveryAuditRecordIsOnOnePageWhileOrdersGoOn`.
