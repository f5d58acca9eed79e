// Package health has the ways of asking a program whether it works. A new kind of check is a function here that returns
// a Check, and a case in the supervisor's checksFor, which picks a program's checks from its service's settings. The
// supervisor decides when checks run, how long they may take, and how many failures make a program unhealthy. It
// also runs health commands itself, because they are contained like the program.
package health

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
)

// maxResponseBytes is how much of a program's answer to an HTTP check is read.
const maxResponseBytes = 64 << 10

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

// HTTP passes if the program answers a GET of the path with a 2xx or 3xx status.
func HTTP(dial Dialer, host, path string) Check {
	return func(ctx context.Context) error {
		conn, err := dial(ctx)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()

		status, err := get(conn, "http://"+host+path)
		if err != nil {
			return fmt.Errorf("GET %s: %w", path, err)
		}
		if status < 200 || status >= 400 {
			return fmt.Errorf("GET %s answered %d", path, status)
		}
		return nil
	}
}

func get(conn net.Conn, url string) (status int, err error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	request.Close = true
	request.Header.Set("User-Agent", "fleetwave-health")
	if err := request.Write(conn); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxResponseBytes)), request)
	if err != nil {
		return 0, err
	}
	// The body is read because some servers log an error if the client hangs up before the end.
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode, nil
}
