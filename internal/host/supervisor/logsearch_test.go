package supervisor

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fleetwave/fleetwave/api"
)

func searchLines(t testing.TB, dir string, req *api.SearchLogRequest) (string, *api.SearchLogResponse) {
	t.Helper()
	answer, err := SearchLog(t.Context(), dir, req, regexp.MustCompile(req.Pattern))
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	for _, line := range answer.Lines {
		lines = append(lines, string(line.Text))
	}
	return strings.Join(lines, ","), answer
}

func TestALogIsSearchedByTimeAndTextAcrossItsRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, logName), []byte("error 0\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		log, began := openLog(dir), time.Now()
		at := func(minute int) int64 { return began.Add(time.Duration(minute) * time.Minute).UnixMilli() }
		for _, text := range []string{"error 1\n", strings.Repeat("filler\n", MaxLogBytes/7+1) + "err", "or 2\r\nfine\n", "error 3\n", "error 4"} {
			time.Sleep(time.Minute)
			log.Write([]byte(text))
		}
		if got, answer := searchLines(t, dir, &api.SearchLogRequest{Pattern: "^error"}); got != "error 0,error 1,error 2,error 3,error 4" || answer.More {
			t.Errorf("got %s", got)
		}
		got, answer := searchLines(t, dir, &api.SearchLogRequest{Pattern: "^error", SinceUnixMs: at(2), UntilUnixMs: at(5)})
		if got != "error 2,error 3" || !answer.LacksTimes || answer.Lines[1].UnixMs != at(4) {
			t.Errorf("got %v", answer)
		}
		got, answer = searchLines(t, dir, &api.SearchLogRequest{MaxLines: 2, Following: true})
		if got != "fine,error 3" || !answer.More {
			t.Errorf("got %v", answer)
		}
		log.Write([]byte("4\n\n"))
		if got, _ := searchLines(t, dir, &api.SearchLogRequest{After: answer.End, Following: true}); got != "error 44," {
			t.Errorf("then got %q", got)
		}
	})
}

func TestASearchGivesEveryLineThatMatchesWhole(t *testing.T) {
	dir, line := t.TempDir(), strings.Repeat("x", 30_000)+" error"
	openLog(dir).Write([]byte(strings.Repeat(line+"\n", 100)))
	if got, answer := searchLines(t, dir, &api.SearchLogRequest{Pattern: "error"}); got != strings.Repeat(","+line, 100)[1:] || answer.More {
		t.Errorf("got %d bytes in %d lines", len(got), len(answer.Lines))
	}
}

func TestAFollowerIsToldOfLinesThatHaveBeenRotatedAway(t *testing.T) {
	dir := t.TempDir()
	log := openLog(dir)
	log.Write([]byte("first\n"))
	first, _ := ReadLogAfter(dir, nil, MaxLogBytes)
	held, _ := os.Open(filepath.Join(dir, logName)) // so that no later file gets its number
	defer held.Close()
	for rotations := range 3 {
		log.Write(make([]byte, MaxLogBytes))
		next, err := ReadLogAfter(dir, first.End, 3*MaxLogBytes)
		if told := bytes.HasPrefix(next.GetText(), []byte(gapNote)); err != nil || told != (rotations == 2) {
			t.Errorf("after %d rotations there is a note: %v (error %v)", rotations, told, err)
		}
	}
}

func BenchmarkSearchOfAFullLog(b *testing.B) {
	dir := b.TempDir()
	log, line := openLog(dir), []byte("2030-01-31T12:00:00Z INFO answered GET /search?q=fleet in 12 ms, with status 200\n")
	for range 2 {
		log.Write(bytes.Repeat(line, MaxLogBytes/len(line)+1))
	}
	for _, pattern := range []string{"timeout", "(?i)timeout", `status 5\d\d|panic`} {
		b.Run(pattern, func(b *testing.B) {
			for b.Loop() {
				searchLines(b, dir, &api.SearchLogRequest{Pattern: pattern})
			}
		})
	}
}
