package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// openVolume returns the folder that a program of the service "web" would get for run.data: db.
func openVolume(t *testing.T, data, volumesDir string) string {
	t.Helper()
	dir, err := findVolume(filepath.Join(data, "volumes/web/db"), volumesDir)
	if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAVolumeOutlivesTheAgentsDataFolder(t *testing.T) {
	for _, volumesDir := range []string{"", t.TempDir()} {
		data := t.TempDir()
		first := openVolume(t, data, volumesDir)
		// An agent of an earlier version goes by this path.
		if err := os.WriteFile(filepath.Join(data, "volumes/web/db/orders"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o755)); err != nil {
			t.Fatal(err)
		}
		if again := openVolume(t, data, volumesDir); again != first || !isFile(again+"/orders") || !strings.HasPrefix(again, volumesDir) {
			t.Errorf("the volume was %s, and is %s", first, again)
		}
	}
}

func TestAVolumeInsideTheDataFolderIsStillFound(t *testing.T) {
	data := t.TempDir()
	old := filepath.Join(data, "volumes/web/db")
	if err := os.MkdirAll(old, 0o700); err != nil {
		t.Fatal(err)
	}
	if found := openVolume(t, data, t.TempDir()); found != old {
		t.Errorf("the program gets %s", found)
	}
}

func TestNoEmptyVolumeStandsInForOneWhoseDiskIsMissing(t *testing.T) {
	data, disk := t.TempDir(), t.TempDir()
	openVolume(t, data, disk)
	if err := os.Rename(filepath.Join(disk, "web"), filepath.Join(disk, "away")); err != nil {
		t.Fatal(err)
	}
	if dir, err := findVolume(filepath.Join(data, "volumes/web/db"), disk); err == nil {
		t.Errorf("the program gets %s", dir)
	}
}

func TestNoVolumeIsPutBesideADataFolderThatIsADiskOfItsOwn(t *testing.T) {
	if dir, err := defaultVolumesDir("/proc/volumes"); err == nil || !strings.Contains(err.Error(), "--volumes") {
		t.Errorf("got %q, %v", dir, err)
	}
}
