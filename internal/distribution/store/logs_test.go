package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/fleetwave/fleetwave/api"
	"github.com/fleetwave/fleetwave/api/apiconnect"
	"github.com/fleetwave/fleetwave/internal/distribution/publish"
	"github.com/fleetwave/fleetwave/internal/fleet"
	"github.com/fleetwave/fleetwave/internal/transport/identity"
	"github.com/fleetwave/fleetwave/internal/transport/wire"
)

// awaitLog returns the log of commit "abc", once it has this ending.
func awaitLog(t *testing.T, id *identity.Identity, ending string) string {
	var text bytes.Buffer
	await(t, "the log", func() bool {
		text.Reset()
		return publish.ReadLog(t.Context(), id, "search", "abc", false, &text) == nil && strings.HasSuffix(text.String(), ending)
	})
	return text.String()
}

func TestALogIsFollowedAcrossALostStore(t *testing.T) {
	r, east, _, _ := twoStores(t)
	viewer := r.member("viewer", api.Role_ROLE_VIEW, "east")
	if err := publish.ReadLog(t.Context(), viewer, "search", "abc", true, io.Discard); !errors.Is(err, publish.ErrNoLog) {
		t.Errorf("before the build: %v", err)
	}
	log := publish.OpenLog(r.builder, "search", "abc")
	fmt.Fprintln(log, "compiling")
	for _, s := range r.stores {
		await(t, "the log to reach "+s.node.Name, func() bool {
			text, _ := os.ReadFile(s.cfg.DataDir + "/logs/" + logName("search", "abc"))
			return len(text) > 0
		})
	}
	from, to := io.Pipe()
	go func() { to.CloseWithError(publish.ReadLog(t.Context(), viewer, "search", "abc", true, to)) }()
	lines := bufio.NewReader(from)
	if line, err := lines.ReadString('\n'); line != "compiling\n" {
		t.Fatalf("got %q, %v", line, err)
	}
	east.stop()
	fmt.Fprintln(log, "linking")
	log.Close()
	if rest, err := io.ReadAll(lines); string(rest) != "linking\n" || err != nil {
		t.Errorf("got %q, %v", rest, err)
	}
}

func TestARestartedStoreKnowsWhichLogsAreCut(t *testing.T) {
	r, east, _, _ := twoStores(t)
	whole := publish.OpenLog(r.builder, "search", "whole")
	fmt.Fprintln(whole, "done")
	whole.Close()
	cut := publish.OpenLog(r.builder, "search", "cut")
	defer cut.Close()
	fmt.Fprintln(cut, "compiling")

	var restarted *logs
	await(t, "the end of one log, and the beginning of the other", func() bool {
		var err error
		restarted, err = openLogs(east.cfg.DataDir + "/logs")
		must(t, err)
		return len(restarted.finished) == 2 && !restarted.isTruncated(logName("search", "whole"))
	})
	if !restarted.isTruncated(logName("search", "cut")) {
		t.Error("a log that never ended passes for a whole one")
	}
}

func TestALongLogKeepsBothEnds(t *testing.T) {
	r, _, _, _ := twoStores(t)
	log := publish.OpenLog(r.builder, "search", "abc")
	fmt.Fprint(log, "first ")
	for range 3 * fleet.MaxBuildLogBytes / 5000 {
		fmt.Fprint(log, strings.Repeat("blah ", 1000))
	}
	fmt.Fprint(log, "last")
	log.Close()
	text := awaitLog(t, r.member("viewer", api.Role_ROLE_VIEW, "east"), "last")
	if !strings.HasPrefix(text, "first") || !strings.Contains(text, "left out") || len(text) > fleet.MaxBuildLogBytes {
		t.Errorf("the log has %d bytes, and begins %.20q", len(text), text)
	}
}

func TestWhoMayUseLogs(t *testing.T) {
	r, east, _, _ := twoStores(t)
	host := r.member("host", api.Role_ROLE_HOST, "east")
	if err := publish.ReadLog(t.Context(), host, "search", "abc", false,
		io.Discard); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a host reading: %v", err)
	}
	stream, err := apiconnect.NewBuildLogsClient(wire.HTTPClient(host), "https://"+east.node.Address).WriteLog(t.Context())
	must(t, err)
	stream.Send(&api.WriteLogRequest{Service: "search", Commit: "abc"})
	if _, err := stream.CloseAndReceive(); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("a host writing: %v", err)
	}
}

func TestTheOldestLogsGo(t *testing.T) {
	l, err := openLogs(t.TempDir())
	must(t, err)
	for _, name := range []string{"a", "b", "a", "c"} {
		file, log, err := l.begin(name)
		must(t, err)
		file.Close()
		l.end(log, finishedLog{name: name, bytes: maxAllLogsBytes / 2})
	}
	if left, _ := os.ReadDir(l.dir); len(left) != 2 || left[0].Name() != "a" || left[1].Name() != "c" {
		t.Errorf("left %v", left)
	}
}

func TestAStoreThatMissedARebuildIsNotAskedForItsLog(t *testing.T) {
	r, east, west, _ := twoStores(t)
	path := func(s *rigStore) string { return s.cfg.DataDir + "/logs/" + logName("search", "abc") }
	must(t, os.WriteFile(path(east), []byte("failed"), wholeLogMode))
	must(t, os.Chtimes(path(east), time.Time{}, time.Now().Add(-time.Minute)))
	must(t, os.WriteFile(path(west), []byte("built"), wholeLogMode))
	awaitLog(t, r.member("viewer", api.Role_ROLE_VIEW, "east"), "built")
}

func TestALogThatArrivesLateIsAsOldAsItsBuild(t *testing.T) {
	r, east, _, _ := twoStores(t)
	client := wire.HTTPClient(r.builder, api.Role_ROLE_STORE)
	defer client.CloseIdleConnections()
	stream, err := apiconnect.NewBuildLogsClient(client, "https://"+east.node.Address).WriteLog(t.Context())
	must(t, err)
	began := time.Now().Add(-time.Hour).Truncate(time.Second)
	must(t, stream.Send(&api.WriteLogRequest{Service: "search", Commit: "abc", BeganUnixMs: began.UnixMilli()}))
	must(t, stream.Send(&api.WriteLogRequest{Text: []byte("failed")}))
	_, err = stream.CloseAndReceive()
	must(t, err)
	info, err := os.Stat(east.cfg.DataDir + "/logs/" + logName("search", "abc"))
	if must(t, err); !info.ModTime().Equal(began) {
		t.Errorf("its time is %v, want %v", info.ModTime(), began)
	}
}
