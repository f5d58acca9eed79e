// Package breakin has only tests. They attack a fleet of real processes with each credential that P11 says may be
// stolen. docs/SECURITY.md says what a thief can still do.
package breakin
