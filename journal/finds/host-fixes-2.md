# Finds in the second round of fixes for hosts

Run each as root: `python3 SCRIPT PATH-OF-FLEETWAVE`. Some need `RELEASED`, the binary of 0.3.0. "Before" is 383f939c. The finds were made at 29e7df10.

## At 439cd57e

One run each. HO100 `CASE=upgrade`, HO102, and HO102 `CASE=container` still show. All other cases pass, except that HO104 `CASE=key` was not run again.
HO104 passes because b904b795 undid the fix of M33.
