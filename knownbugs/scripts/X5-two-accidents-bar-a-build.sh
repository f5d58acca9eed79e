#!/bin/sh
# One host goes down twice while a sound build bakes, and an outage fails that build on another. The build must not be barred.
# Usage: SCRIPT PATH/TO/fleetwave, with fleetwave-lab beside it. A change to the deciding code may make this seed play otherwise.
! "$(dirname "$1")/fleetwave-lab" explore --seed 61200022 2>&1 | grep 'VIOLATION P10.*was barred'
