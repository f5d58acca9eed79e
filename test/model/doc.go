// Package model holds Promela models of the protocols that are too subtle to trust to reasoning alone: the boot guard
// (guard.pml), a deadline through lost entries (deadline.pml), what a bare majority may show and publish (bare.pml),
// the permits (permit.pml), and when a host may do without a
// permit (cutoff.pml). Its test has spin search every state of each, and refute each of a list of flawed variants. The
// models are written by hand from the design, so they check the rules and not the code.
package model
