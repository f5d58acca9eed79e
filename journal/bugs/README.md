# Bugs

One file for each bug that independent checks found in version 0.1.0, or in a fix since: how it showed, what caused it, how it was
fixed, what that cost, and which test shows it. A file's name begins with the bug's ids. A bug that was reported twice has two.
