// Package supervisor is the small process that stands between a service's clients and its programs. It holds the listening
// socket, starts programs, checks their health, moves the traffic from one to the next and stops the old one. It
// decides nothing and never starts a program unasked: the agent does that, through a Client. The supervisor has a session
// of its own, so the agent can die or be upgraded while the program serves on.
//
// A start and a switch each carry the end of a permit, on the boot clock, and neither happens after it: see launch.go
// and (*supervisor).switchTo.
package supervisor
