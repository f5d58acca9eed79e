// Package supervisor is the small process that runs one service's programs on a host. It starts them, checks their
// health, moves the traffic from one to the next through package proxy, and stops the old one. It makes no decisions
// and never starts a program by itself: the agent gives it orders through a Client. It runs in its own Unix session, so
// the agent can die or be upgraded while the program goes on serving. If the supervisor itself is killed, the next one adopts that program: see adopt.go.
//
// An order to start or to switch carries the time at which its permit ends, on the boot clock, and is never carried out
// after that time: see starter.go and (*supervisor).switchTo. A program's life is told in (*supervisor).run.
package supervisor
