package proxy

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
)

func TestAnUploadThatTheProgramRefusesAtItsHeadIsNeverAskedFor(t *testing.T) {
	url, _, _ := serveBehind(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	for _, framing := range []string{"Content-Length: 1000000", "Transfer-Encoding: chunked"} {
		conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "PUT / HTTP/1.1\r\nHost: web\r\nExpect: 100-continue\r\n%s\r\n\r\n", framing)
		if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusUnauthorized {
			t.Errorf("with %s, the first answer is %v, and the error %v", framing, answer, err)
		}
	}
}

func TestAHeldBodyIsReadUnlessTheProgramRefusesIt(t *testing.T) {
	for statuses, want := range map[[2]int]string{{103, 103}: "body", {100, 500}: "body", {103, 200}: "body", {103, 413}: "", {0, 0}: ""} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := http.NewRequest(http.MethodPut, "/", strings.NewReader("body"))
			r.Header.Set("Expect", "100-Continue")
			r, answered := holdBody(r)
			answered(statuses[0])
			answered(statuses[1])
			if got, _ := io.ReadAll(r.Body); string(got) != want {
				t.Errorf("after %v the program is sent %q", statuses, got)
			}
		})
	}
}
