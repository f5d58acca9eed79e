# Bugs that fault tests and checks found

One line each: what was wrong, how it was found, and the fix.

