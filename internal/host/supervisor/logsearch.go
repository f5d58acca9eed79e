package supervisor

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/fleetwave/fleetwave/api"
)

const (
	defaultSearchLines, maxSearchLines = 100, 100_000
	// A follower is given a line that is not finished once it has maxUnfinishedBytes.
	maxUnfinishedBytes = 1 << 20
)

// A logPart is what a search has read of one of a log's two files.
type logPart struct {
	end   *api.LogPosition
	size  int64 // how much of the end has been read
	marks marks
}

// A logText is the end of a log. A line may begin in the older part and end in the newer.
type logText struct {
	text  []byte
	parts []logPart // oldest first
	// lacksBeginning says that what was asked for may have begun in a file that is gone.
	lacksBeginning bool
}

// readLogText reads all of a log that follows a position, which may be nil.
func readLogText(dir string, after *api.LogPosition) (*logText, error) {
	log := &logText{}
	for _, name := range []string{logName, logName + olderSuffix} {
		path := filepath.Join(dir, name)
		text, end, err := readEnd(path, after, 2*MaxLogBytes)
		switch {
		case os.IsNotExist(err):
			continue
		case err != nil:
			return nil, err
		case len(log.parts) > 0 && end.File == log.parts[0].end.File:
			return readLogText(dir, after) // The file that was just read has been rotated meanwhile, and its marks with it.
		}
		part := logPart{end: end, size: int64(len(text))}
		if len(text) > 0 {
			part.marks = readMarks(path)
		}
		log.text, log.parts = append(text, log.text...), slices.Insert(log.parts, 0, part)
		if end.File == after.GetFile() {
			return log, nil
		}
	}
	log.lacksBeginning = len(log.parts) > 1
	return log, nil
}

// place returns the part that a place in the text is in, and its offset in that file.
func (log *logText) place(i int) (logPart, int64) {
	rest := int64(i)
	for n, part := range log.parts {
		if rest < part.size || n == len(log.parts)-1 {
			return part, part.end.Offset - part.size + rest
		}
		rest -= part.size
	}
	return logPart{}, 0
}

func (log *logText) timeAt(i int) int64 {
	part, offset := log.place(i)
	return part.marks.timeAt(offset)
}

// SearchLog returns the newest lines that match in the log in a supervisor's folder, whether or not the supervisor is running.
// The lines are whole, so the answer may be as large as the log.
func SearchLog(ctx context.Context, dir string, req *api.SearchLogRequest, pattern *regexp.Regexp) (*api.SearchLogResponse, error) {
	log, err := readLogText(dir, req.After)
	if err != nil || len(log.parts) == 0 {
		return &api.SearchLogResponse{}, err
	}
	text := log.text
	if finished := bytes.LastIndexByte(text, '\n') + 1; req.Following && len(text)-finished < maxUnfinishedBytes {
		text = text[:finished]
	}
	part, offset := log.place(len(text))
	answer := &api.SearchLogResponse{End: &api.LogPosition{File: part.end.File, Offset: offset}}
	most, bounded := int(min(cmp.Or(req.MaxLines, defaultSearchLines), maxSearchLines)), req.SinceUnixMs != 0 || req.UntilUnixMs != 0
	for len(text) > 0 && !answer.More && ctx.Err() == nil {
		text = bytes.TrimSuffix(text, []byte("\n"))
		start := bytes.LastIndexByte(text, '\n') + 1
		line, atMs := bytes.TrimSuffix(text[start:], []byte("\r")), log.timeAt(start)
		switch text = text[:start]; {
		case atMs != 0 && (atMs < req.SinceUnixMs || req.UntilUnixMs != 0 && atMs >= req.UntilUnixMs):
		case !pattern.Match(line):
		case atMs == 0 && bounded:
			answer.LacksTimes = true
		case len(answer.Lines) == most:
			answer.More = true
		default:
			answer.Lines = append(answer.Lines, &api.LogLine{UnixMs: atMs, Text: line})
		}
	}
	slices.Reverse(answer.Lines)
	if oldest := log.timeAt(0); log.lacksBeginning && !answer.More && (bounded || req.After != nil) && oldest > req.SinceUnixMs {
		answer.KeptSinceUnixMs = oldest
	}
	return answer, ctx.Err()
}
