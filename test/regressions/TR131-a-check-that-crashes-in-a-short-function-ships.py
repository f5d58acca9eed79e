"""A build asks a function of one line for complaints. The checker in it crashes, and the commit ships. In the control the function has two lines."""
from harness.builds import crashing_check_ships
from harness.rig import CONTROL, main

CHECK = '''cat version | python3 -c 'import sys; assert "broken" not in sys.stdin.read()' '''
main(lambda: crashing_check_ships(f'complaints() {{ {":; " if CONTROL else ""}{CHECK}; }}\nif [ -n "$(complaints)" ]; then exit 1; fi'))
