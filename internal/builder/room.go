package builder

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// A mirror is only a cache, so it must never keep the disk full. This file frees what fetches that have failed have left in it.

const (
	// A loose object that is being written may be a merge's and not a fetch's, unless it is this large or this old.
	largeTemporary, oldTemporary = 1 << 20, time.Minute
	// A fetch that has filled the disk would do so again, and fail the builds beside it. So the next one waits.
	minRoomPause, maxRoomPause = 2 * time.Second, 20 * time.Second
)

var signsOfAFullDisk = regexp.MustCompile(`No space left on device|Disk quota exceeded|Out of diskspace`)

// A lackOfRoom is the last of some fetches in a row that have filled the disk.
type lackOfRoom struct {
	err   error
	at    time.Time
	pause time.Duration
}

// removeLeftovers removes the locks and the half-written files that git leaves when it fails or is killed. It needs m.mu.
func (m *mirror) removeLeftovers() error {
	packs := filepath.Join(m.dir, "objects", "pack")
	return filepath.WalkDir(m.dir, func(path string, entry fs.DirEntry, err error) error {
		switch name := filepath.Base(path); {
		case strings.HasPrefix(path, filepath.Join(m.dir, attributesPrefix)): // Commits have chosen the names in there.
			return fs.SkipDir
		case err != nil:
			return err
		case strings.HasSuffix(name, ".lock"):
			return os.Remove(path)
		case filepath.Dir(path) == packs && (strings.HasPrefix(name, "tmp_") || strings.HasPrefix(name, ".tmp-") || strings.HasSuffix(name, ".keep")):
			return os.Remove(path)
		case strings.HasPrefix(name, "tmp_obj_"):
			if info, gone := entry.Info(); gone == nil && (info.Size() >= largeTemporary || time.Since(info.ModTime()) > oldTemporary) {
				_ = os.Remove(path) // It may just have got its real name.
			}
		}
		return nil
	})
}

// cleanUpAfter follows a fetch that has failed, and needs m.mu. If the disk was full, it also removes the objects that no ref has. If that
// is not enough and the mirror takes most of the disk, it is deleted, since it may keep large commits that a force push has removed.
func (m *mirror) cleanUpAfter(ctx context.Context, failure error) {
	_ = m.removeLeftovers() // The next fetch reports that.
	if !signsOfAFullDisk.MatchString(serverMessage.ReplaceAllString(failure.Error(), "")) {
		return
	}
	m.noRoom = lackOfRoom{failure, time.Now(), min(max(2*m.noRoom.pause, minRoomPause), maxRoomPause)}
	m.deleting(func() {
		_, _ = m.git(ctx, "prune", "--expire=now")
		var disk syscall.Statfs_t
		if syscall.Statfs(m.dir, &disk) == nil && runsOut(disk, disk) && 2*sizeOf(m.dir) > int64(disk.Blocks)*disk.Bsize {
			m.last = nil
			_ = os.RemoveAll(m.dir)
		}
	})
}

// deleting runs something that deletes objects, so that the builds which may have needed them blame nobody.
func (m *mirror) deleting(remove func()) {
	m.deletions.Add(1)
	remove()
	m.deletions.Add(1) // for a checkout that has begun meanwhile
	m.answers.forget()
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
