package health

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
)

// Ask makes one request as HTTP does, but follows no redirect, and returns the beginning of the answer with its status.
func Ask(ctx context.Context, dial Dialer, address, method, path string, headers map[string]string) (status int, body string, err error) {
	header := http.Header{"User-Agent": {"fleetwave-data"}}
	for name, value := range headers {
		header.Set(name, value)
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+cmp.Or(header.Get("Host"), address)+path, nil)
	if err != nil {
		return 0, "", err
	}
	request.Header, request.Close = header, true
	conn, err := dial(ctx)
	if err != nil {
		return 0, "", fmt.Errorf("%s %s: %w", method, path, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	var response *http.Response
	in := bufio.NewReader(io.LimitReader(conn, maxResponseBytes))
	for err = request.Write(conn); err == nil && (response == nil || isInterim(response.StatusCode)); {
		response, err = http.ReadResponse(in, request)
	}
	if err != nil {
		return 0, "", fmt.Errorf("%s %s: %w", method, path, cmp.Or(context.Cause(ctx), err))
	}
	text, _ := io.ReadAll(response.Body) // A long answer is cut short.
	return response.StatusCode, string(text), nil
}
