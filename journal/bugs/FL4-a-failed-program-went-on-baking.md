# FL4. A program that had failed went on baking while its replacement started

Fixed. Found by a tester (a model), in "flaky".

## How it showed

A build killed its supervisor, and took longer to start than a bake lasts. It reached all six hosts, where it should have reached two.

## Cause

The adopted program counted as failed and was being replaced, but it was still reported as healthy, and gave proofs.

## Fix

It is reported as unchecked, and gives no proof. The first try changed only the report. The transcript showed that challenges are answered before failures are counted, so the doubt is now applied there too.

## Cost

A sound candidate whose supervisor is killed begins its bake when its replacement is ready.

## Tests

The transcript `doubted-candidate.txt` in `reconcile`. The tester's script no longer shows it.
