# A test of the late fixes

All of its finds have been fixed.
