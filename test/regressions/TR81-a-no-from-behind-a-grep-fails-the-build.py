"""In `if a | grep x | cmp - f`, the answer "they differ" fails a sound commit. Right: the `if` takes it. The control has no grep."""
from harness.builds import served_after
from harness.rig import CONTROL, main

FILTER = 'cat' if CONTROL else 'grep import'
main(lambda: not served_after(f'echo old > imports\nif ! cat app.py | {FILTER} | cmp -s - imports; then echo the imports have changed; fi'))
