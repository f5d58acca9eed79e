# The last mends, at 063384c9

Run each script as root: `python3 SCRIPT PATH/TO/fleetwave`. It exits with 1 if the fault shows. With `CONTROL=1` it leaves its trigger out, and exits with 0. CO190 needs `RELEASED`, the binary of 0.3.0.
None is a regression: each shows at 857423b8 too.

## The record, and smaller things

- core-5/load.py, seeds 19001 to 19008: about 430 faults, 63,000 requests and 530 rollouts. Two alarms, in 19003 and 19007, are the checker's: each is one 502 at the instant when a build that is made to die (`die`) exits. Its rule for failed requests should excuse that.
- examples/jvm needs root, for its memory limit, and examples/README.md does not say so. Version 0.3.0 does the same.
