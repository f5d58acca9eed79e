package volume

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/fleetwave/fleetwave/internal/support/atomicfile"
)

// A home moves to another disk as a copy. The original is set aside before the copy gets its name, so a crash at any step leaves one folder
// that a program can be given. And since the original is set aside only once the copy is durable, its new name says that the copy is whole.

const partialSuffix, formerSuffix, spentSuffix = ".partial", ".former", ".spent"

// triedSuffix marks a home for which a program has been restarted, so that a move which keeps failing causes no more restarts.
const triedSuffix = ".tried"

// HomeAwaitsRestart reports, without waiting for a disk, whether a service's home is in the agent's data folder only because its program is
// running. It knows that once KeepsHome has been called.
func (k *Keeper) HomeAwaitsRestart(service string) bool {
	awaits, _ := k.misplaced.Load(service)
	return awaits == true
}

func (k *Keeper) noteMisplaced(service string, id uint32) {
	inData := HomeIn(UsersDir(k.DataDir), id)
	k.misplaced.Store(service, isDir(inData) && !isFile(inData+triedSuffix) && !isDir(k.usualHome(id)) && k.usualHomesLast() &&
		!onOneMount(inData, filepath.Dir(k.homesDir())) && HasKeptFiles(inData) && isSmallEnoughToCopy(inData))
}

func isSmallEnoughToCopy(dir string) bool {
	var size int64
	usage, _ := exec.Command("du", "-sk", dir).Output()
	_, err := fmt.Sscan(string(usage), &size)
	return err == nil && size<<10 <= maxCopiedHome
}

// maxCopiedHome bounds the delay of a start, and the room that a home takes from the identity's disk unasked.
const maxCopiedHome = 256 << 20

// afterMoveStep is where tests end a move, as a crash would.
var afterMoveStep = func(step string) {}

// moveAcrossDisks moves a home that no program is using. It leaves it where it is if it is large, or anything fails.
func moveAcrossDisks(from, to string) {
	if !isSmallEnoughToCopy(from) {
		return
	}
	_ = os.WriteFile(from+triedSuffix, nil, 0o600)
	partial, former := to+partialSuffix, from+formerSuffix
	if os.RemoveAll(former) != nil || atomicfile.SyncDir(filepath.Dir(from)) != nil || os.RemoveAll(partial) != nil {
		return
	}
	if exec.Command("cp", "-a", from, partial).Run() != nil || exec.Command("sync", "-f", partial).Run() != nil {
		_ = os.RemoveAll(partial)
		return
	}
	afterMoveStep("copied")
	if move(from, former) != nil {
		_ = os.RemoveAll(partial)
		return
	}
	afterMoveStep("set aside")
	finishMove(from, to)
}

// finishMove completes a move whose original has been set aside. If the copy cannot be given its name, the original gets its own back.
func finishMove(from, to string) {
	defer os.RemoveAll(from + spentSuffix)
	former := from + formerSuffix
	if !isDir(former) {
		return
	}
	if !isDir(to) && move(to+partialSuffix, to) != nil {
		_ = move(former, from)
		return
	}
	afterMoveStep("named")
	if atomicfile.SyncDir(filepath.Dir(to)) == nil && !IsEmpty(to) {
		_ = move(former, from+spentSuffix) // What a crash leaves of it must never be taken for the original.
	}
}
