"""A script whose \\n reaches `echo` through `export`, `local` or an argument ships a file with a backslash in it.
Right: a line break, as under 0.3.0 and as with a plain assignment, which is the control."""
from harness.builds import served_after
from harness.rig import CASE, CONTROL, main

LINES = {
    '': r'export TEXT="a=1\nb=2"; echo "$TEXT" > version',
    'local': r'settings() { local text="a=1\nb=2"; echo "$text"; }; settings > version',
    'argument': r'put() { echo "$2" > "$1"; }; put version "a=1\nb=2"',
}
main(lambda: served_after(r'TEXT="a=1\nb=2"; echo "$TEXT" > version' if CONTROL else LINES[CASE]) != 'a=1\nb=2')
