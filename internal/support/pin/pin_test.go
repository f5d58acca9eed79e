package pin

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

const size = hugePageBytes + 5000

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// everywhere runs a test on a new file of zeros that is being filled: in memory, and wherever temporary files go.
func everywhere(t *testing.T, test func(t *testing.T, f *File, path string)) {
	for name, parent := range map[string]string{"memory": "/dev/shm", "temporary": ""} {
		t.Run(name, func(t *testing.T) {
			dir, err := os.MkdirTemp(parent, "fleetwave-pin")
			check(t, err)
			t.Cleanup(func() { os.RemoveAll(dir) })
			path := filepath.Join(dir, "file")
			check(t, errors.Join(os.WriteFile(path, nil, 0o755), os.Truncate(path, size)))
			f, err := OpenToFill(path, size)
			if err != nil {
				t.Skip("files cannot be pinned here: ", err)
			}
			defer f.Close()
			test(t, f, path)
		})
	}
}

func fill(t *testing.T, f *File) Version {
	content := bytes.Repeat([]byte{7}, size)
	check(t, f.Write(content, 0))
	version := f.Version()
	if !bytes.Equal(f.Load(0, size), content) {
		t.Fatal("the pages lack what was written")
	}
	return version
}

// mapToWrite returns a mapping, which is all that is left of its opening.
func mapToWrite(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	check(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, err)
	return mapped
}

func TestOwnWritesReadersAndNewTimesAreNoChange(t *testing.T) {
	everywhere(t, func(t *testing.T, f *File, path string) {
		version := fill(t, f)
		if f.Settled() != 0 {
			t.Error("it is settled while it is being filled")
		}
		f.Seal()
		_, err := os.ReadFile(path)
		check(t, errors.Join(err, unix.Utimes(path, []unix.Timeval{{Sec: 1}, {Sec: 1}}), os.Chmod(path, 0o555), os.Link(path, path+"2")))
		if got := f.Settled(); got != version {
			t.Errorf("the version went from %d to %d", version, got)
		}
		if err := f.Write([]byte{1}, 0); !errors.Is(err, ErrSealed) {
			t.Errorf("a write after the seal gave %v", err)
		}
	})
}

func TestEveryOtherWriterShows(t *testing.T) {
	for name, change := range map[string]func(t *testing.T, path string){
		"a write": func(t *testing.T, path string) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			check(t, err)
			_, err = file.Write([]byte{1})
			check(t, errors.Join(err, file.Close()))
		},
		"a mapping that has gone": func(t *testing.T, path string) {
			mapped := mapToWrite(t, path)
			mapped[9] = mapped[8] + 1
			check(t, unix.Munmap(mapped))
		},
		"a mapping that stays": func(t *testing.T, path string) {
			mapped := mapToWrite(t, path)
			t.Cleanup(func() { unix.Munmap(mapped) })
		},
		"a truncation that is undone": func(t *testing.T, path string) {
			check(t, errors.Join(os.Truncate(path, 100), os.Truncate(path, size)))
		},
		"another file in its place": func(t *testing.T, path string) {
			check(t, errors.Join(os.WriteFile(path+"2", make([]byte, size), 0o755), os.Rename(path+"2", path)))
		},
	} {
		for _, when := range []string{"before", "after"} {
			t.Run(name+" "+when+" the seal", func(t *testing.T) {
				everywhere(t, func(t *testing.T, f *File, path string) {
					version := fill(t, f)
					if when == "after" {
						f.Seal()
					}
					change(t, path)
					if f.Seal(); f.Settled() == version {
						t.Error("the version is the same")
					}
				})
			})
		}
	}
}

func TestATruncationShowsAlthoughTheLastWriteUndoesIt(t *testing.T) {
	everywhere(t, func(t *testing.T, f *File, path string) {
		version := fill(t, f)
		check(t, os.Truncate(path, size-200))
		check(t, f.Write(make([]byte, 100), size-100))
		if f.Seal(); f.Settled() == version {
			t.Error("the version is the same")
		}
	})
}

func TestReadingWhatHasBeenCutOffIsAnError(t *testing.T) {
	everywhere(t, func(t *testing.T, f *File, path string) {
		fill(t, f)
		check(t, os.Truncate(path, 0))
		if err := Guard(func() { copy(make([]byte, 10), f.View(5000, 10)) }); !errors.Is(err, unix.EIO) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAClosedPinProvesNothingAndStaysMappedForItsUsers(t *testing.T) {
	everywhere(t, func(t *testing.T, f *File, path string) {
		fill(t, f)
		f.Enter()
		defer f.Leave()
		f.Close()
		if f.Seal(); f.Enter() || f.Settled() != 0 || f.View(0, 1)[0] != 7 || IsUnused(path) {
			t.Error("it is not as a closed pin should be")
		}
	})
}

func TestAFileIsUnusedOnlyIfNobodyCanSeeItChange(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, make([]byte, size), 0o644))
	if !IsUnused(path) {
		t.Fatal("a new file is in use")
	}
	mapped := mapToWrite(t, path)
	if IsUnused(path) {
		t.Error("a mapped file is unused")
	}
	check(t, errors.Join(unix.Munmap(mapped), os.Link(path, path+"2")))
	if IsUnused(path) {
		t.Error("a file with two names is unused")
	}
}
