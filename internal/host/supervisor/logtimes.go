package supervisor

import (
	"encoding/binary"
	"os"
	"sort"
	"time"
)

// A log holds what programs wrote and nothing else, so its times are in a file beside it. That has a mark for each tenth of a second in
// which something was written: the log's size before the write, and the wall clock.

const (
	timesSuffix = ".times"
	markEvery   = 100 * time.Millisecond
	markBytes   = 16
)

type mark struct{ offset, unixMs int64 }

// logTimes writes the marks of one log file. Like the log, it drops what it cannot write.
type logTimes struct {
	file *os.File
	size int64
	last time.Time
}

// openTimes opens the marks of a log that has just been opened. Any that it finds beside an empty one are another's.
func openTimes(logPath string, logIsEmpty bool) *logTimes {
	file, err := os.OpenFile(logPath+timesSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return &logTimes{}
	}
	t := &logTimes{file: file}
	if info, err := file.Stat(); err == nil && !logIsEmpty {
		t.size = info.Size() - info.Size()%markBytes
	}
	_ = file.Truncate(t.size)
	return t
}

// mark must come before each write to the log.
func (t *logTimes) mark(log *os.File, now time.Time) {
	if t.file == nil || now.Truncate(markEvery).Equal(t.last) {
		return
	}
	info, err := log.Stat()
	if err != nil {
		return
	}
	t.last = now.Truncate(markEvery)
	record := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(info.Size())), uint64(now.UnixMilli()))
	if _, err := t.file.Write(record); err != nil {
		_ = t.file.Truncate(t.size)
		return
	}
	t.size += markBytes
}

func (t *logTimes) close() {
	if t != nil && t.file != nil {
		t.file.Close()
	}
}

// marks are those of one log file, in order.
type marks []mark

// readMarks returns none if it cannot read them.
func readMarks(logPath string) (all marks) {
	data, _ := os.ReadFile(logPath + timesSuffix)
	for ; len(data) >= markBytes; data = data[markBytes:] {
		m := mark{int64(binary.LittleEndian.Uint64(data)), int64(binary.LittleEndian.Uint64(data[8:]))}
		if len(all) > 0 && m.offset < all[len(all)-1].offset {
			all = all[:0] // Somebody has emptied the log.
		}
		all = append(all, m)
	}
	return all
}

// timeAt returns when the byte at an offset was written, or zero if that is not known.
func (all marks) timeAt(offset int64) int64 {
	if i := sort.Search(len(all), func(i int) bool { return all[i].offset > offset }); i > 0 {
		return all[i-1].unixMs
	}
	return 0
}
