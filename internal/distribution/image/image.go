// Package image turns a container image into a build, and describes that build to the host that runs it.
//
// An image is unpacked once, where it is published, by applying its layers in order. The build has two parts:
//
//	rootfs/      the contents of the image's regular files, under their own paths
//	image.json   how the image is run, and every entry with its type, mode, owner, time, link and extended attributes
//
// So stores and hosts keep only plain files, which deltas handle like any others. Nothing that an image says about owners,
// set-uid bits or links ever reaches a disk: a host applies that in memory, where only the container can see it.
package image

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	// RootFS is the folder of a build that holds the contents of the image's files.
	RootFS          = "rootfs"
	descriptionName = "image.json"

	// MaxID is the highest user or group id that a container has. An image's higher ids become Nobody.
	MaxID  = 65535
	Nobody = 65534

	maxDescriptionBytes = 128 << 20
)

// ErrInvalid means that an image or a build is at fault, and not the disk or the network.
var ErrInvalid = errors.New("not a valid image")

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// kernelFolders are covered by mounts in every container.
var kernelFolders = []string{"dev", "proc", "sys"}

// Config says how an image is run.
type Config struct {
	Command    []string `json:"command"` // the entry point, followed by its arguments
	Env        []string `json:"env,omitempty"`
	WorkingDir string   `json:"working_dir,omitempty"`
	StopSignal string   `json:"stop_signal,omitempty"`
	// The image's user, as the image's own /etc/passwd and /etc/group describe it.
	UID    uint32   `json:"uid"`
	GID    uint32   `json:"gid"`
	Groups []uint32 `json:"groups,omitempty"`
	Home   string   `json:"home,omitempty"`
}

// A Type is the type of an entry. Devices, pipes and sockets are left out of a build.
type Type string

const (
	File     Type = "file"
	Folder   Type = "folder"
	Symlink  Type = "symlink"
	HardLink Type = "link" // another name for an earlier File, whose attributes it shares
)

// An Entry is one name in an image's file system.
type Entry struct {
	Path    string            `json:"path"` // relative to the root
	Type    Type              `json:"type"`
	Mode    uint32            `json:"mode,omitempty"` // the permissions, and the set-uid, set-gid and sticky bits
	UID     uint32            `json:"uid,omitempty"`
	GID     uint32            `json:"gid,omitempty"`
	ModTime int64             `json:"mtime,omitempty"` // in Unix seconds
	Target  string            `json:"target,omitempty"`
	Xattrs  map[string][]byte `json:"xattrs,omitempty"`
	// JSON and builds have only UTF-8. In place of any other name or symlink's target, Path and Target have a stand-in, and these
	// have what the container sees.
	RawName   []byte `json:"raw_name,omitempty"`
	RawTarget []byte `json:"raw_target,omitempty"`
}

// hasSoundRawName reports whether RawName, if it is set, is one name, which cannot be that of any Path.
func (e Entry) hasSoundRawName() bool {
	return len(e.RawName) == 0 || (!utf8.Valid(e.RawName) && len(e.RawName) <= maxNameLen && !bytes.ContainsAny(e.RawName, "/\x00"))
}

// A Description is everything about an image but the contents of its files.
type Description struct {
	Config  Config  `json:"config"`
	Entries []Entry `json:"entries"` // a folder comes before what is in it
}

// allowedXattr leaves out the attributes that steer the host's kernel, such as overlayfs's and SELinux's.
func allowedXattr(name string) bool {
	return name == "security.capability" || strings.HasPrefix(name, "user.")
}

// Write puts the description in a build's folder.
func (d *Description) Write(build string) error {
	if _, err := d.check(); err != nil {
		return err
	}
	if d.MemoryBytes() > MaxMemoryBytes {
		return tooLarge(MaxMemoryBytes)
	}
	var text bytes.Buffer
	if err := json.NewEncoder(&text).Encode(d); err != nil {
		return err
	}
	return errors.Join(
		os.MkdirAll(filepath.Join(build, RootFS), 0o755),
		os.WriteFile(filepath.Join(build, descriptionName), text.Bytes(), 0o644))
}

// check makes sure that the entries can be created in order, by their paths, without ever passing through a link. It returns
// the type of each path.
func (d *Description) check() (map[string]Type, error) {
	if slices.Max(append([]uint32{d.Config.UID, d.Config.GID}, d.Config.Groups...)) > MaxID {
		return nil, invalid("its user or one of that user's groups has an id above %d", MaxID)
	}
	types := map[string]Type{".": Folder}
	for _, e := range d.Entries {
		switch {
		case !fs.ValidPath(e.Path) || !utf8.ValidString(e.Target) || strings.ContainsRune(e.Path+e.Target, 0):
			return nil, invalid("%q is not a clean relative path in UTF-8", e.Path)
		case max(len(e.Path), len(e.Target)) > artifact.MaxPathBytes || len(path.Base(e.Path)) > maxNameLen:
			return nil, invalid("the path %.100q, or its link, is too long", e.Path)
		case !e.hasSoundRawName(), len(e.RawTarget) > artifact.MaxPathBytes, bytes.Contains(e.RawTarget, []byte{0}):
			return nil, invalid("the raw name or target of %q is not one", e.Path)
		case len(e.RawName) > 0 && slices.Contains(kernelFolders, e.Path):
			return nil, invalid("/%s has another name", e.Path)
		case types[e.Path] != "" || types[path.Dir(e.Path)] != Folder:
			return nil, invalid("%q is repeated, or is not in a folder of the image", e.Path)
		case !slices.Contains([]Type{File, Folder, Symlink, HardLink}, e.Type), e.Mode > 0o7777, e.UID > MaxID, e.GID > MaxID:
			return nil, invalid("%q has an unknown type, mode or owner", e.Path)
		case e.Type == HardLink && types[e.Target] != File, e.Type == Symlink && e.Target == "":
			return nil, invalid("%q is a link to %q, which is not a file of the image", e.Path, e.Target)
		case e.Type != Folder && slices.Contains(kernelFolders, e.Path):
			return nil, invalid("/%s is not a folder", e.Path)
		case slices.Contains(kernelFolders, path.Dir(e.Path)):
			return nil, invalid("%q is in a folder that the kernel fills", e.Path)
		}
		for name := range e.Xattrs {
			if !allowedXattr(name) {
				return nil, invalid("%q has the extended attribute %q, which is not allowed", e.Path, name)
			}
		}
		types[e.Path] = e.Type
	}
	return types, nil
}
