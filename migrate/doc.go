// Package migrate has only the tests of fleetwave-migrate. The script build, beside it, says where that tool's source comes from.
package migrate
