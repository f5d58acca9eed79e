// Package breakin has only tests. They attack a fleet of real processes with each credential that P11 says may be
// stolen, and with programs and images that try to reach beyond their own service. docs/SECURITY.md says what they can still do.
package breakin
