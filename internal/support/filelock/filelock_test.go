package filelock

import (
	"errors"
	"os"
	"testing"
)

func TestOnlySharedLocksGoTogether(t *testing.T) {
	dir := t.TempDir()
	a, errA := os.Open(dir)
	b, errB := os.Open(dir)
	if err := errors.Join(errA, errB, Lock(a)); err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	if TryLock(b) != ErrHeld || TryShare(b) != ErrHeld {
		t.Error("an exclusive lock was shared")
	}
	if err := errors.Join(Unlock(a), TryShare(b), TryShare(a)); err != nil || TryLock(b) != ErrHeld {
		t.Errorf("a shared lock gave %v, or became exclusive", err)
	}
	if err := errors.Join(a.Close(), TryLock(b)); err != nil {
		t.Errorf("the lock of a closed file gave %v", err)
	}
}
