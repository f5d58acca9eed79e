// Package health has the ways of asking a program whether it works. A new kind of check is a function here that returns
// a Check, and a case in the supervisor's checksFor, which picks a program's checks from its service's settings. The
// supervisor decides when checks run, how long they may take, and how many failures make a program unhealthy. It
// also runs health commands itself, because they are contained like the program.
package health

import (
	"context"
	"net"
)

// A Check returns nil if the program is healthy. It must return soon after the context ends.
type Check func(context.Context) error

// A Dialer connects to the program.
type Dialer func(context.Context) (net.Conn, error)

// TCP passes if the program accepts a connection.
func TCP(dial Dialer) Check {
	return func(ctx context.Context) error {
		conn, err := dial(ctx)
		if err == nil {
			conn.Close()
		}
		return err
	}
}
