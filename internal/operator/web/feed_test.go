package web_test

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"net/http/cookiejar"
	"sync"
	"testing"
	"time"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/internal/support/wait/waittest"
)

// nextEvent returns the data of a stream's next event of this name, or nil at the stream's end.
func nextEvent(stream *bufio.Reader, name string) []byte {
	for {
		line, err := stream.ReadBytes('\n')
		if err != nil {
			return nil
		}
		if string(line) == "event: "+name+"\n" {
			data, _ := stream.ReadBytes('\n')
			return data
		}
	}
}

func TestManyWatchersShareTwoStreams(t *testing.T) {
	t.Parallel()
	f := startDashboard(t, api.Role_ROLE_VIEW)
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar}
	page, err := browser.Get(<-f.links)
	if err != nil {
		t.Fatal(err)
	}
	page.Body.Close()

	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	var watchers sync.WaitGroup
	for range 200 {
		watchers.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, "GET", page.Request.URL.String()+"api/status?service=search", nil)
			response, err := browser.Do(request)
			if err != nil {
				t.Error(err)
				return
			}
			stream := bufio.NewReader(response.Body)
			for range 2 {
				if !response.Uncompressed || !bytes.Contains(nextEvent(stream, "one"), []byte(`"r332"`)) {
					t.Error("a watcher did not get every rack, compressed")
				}
			}
		})
	}
	watchers.Wait()
	eventually := waittest.Poller(10*time.Millisecond, patience)
	eventually(t, "the fleet to have two streams open", func() bool { return f.streams.Load() == 2 })
	leave()
	eventually(t, "the streams to close with their last watcher", func() bool { return f.streams.Load() == 0 })
}
