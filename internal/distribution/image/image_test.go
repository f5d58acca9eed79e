package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/klauspost/compress/zstd"

	"github.com/fleetwave/fleetwave/internal/distribution/image/imagetest"
)

var file, other = imagetest.File, imagetest.Other

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func imageOf(t *testing.T, layers ...[]imagetest.Entry) (image v1.Image) {
	image = empty.Image
	for _, entries := range layers {
		image = imagetest.AddLayer(t, image, entries...)
	}
	return image
}

// listing unpacks an image, and describes each entry in a line. It fails if the build has anything but plain files.
func listing(t *testing.T, reference string) (lines []string, err error) {
	build := t.TempDir()
	if err := Unpack(t.Context(), reference, "linux/amd64", build); err != nil {
		return nil, err
	}
	check(t, filepath.WalkDir(build, func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err != nil || info.Mode()&^(fs.ModeDir|0o755) != 0 {
			t.Errorf("%s is not a plain file or folder", path)
		}
		return nil
	}))
	d, err := Read(build, MaxMemoryBytes)
	check(t, err)
	for _, e := range d.Entries {
		content, _ := os.ReadFile(filepath.Join(build, RootFS, e.Path))
		if e.Type != Folder {
			lines = append(lines, fmt.Sprint(e.Path, " ", e.Type, " ", e.Target, string(content)))
		}
	}
	return lines, nil
}

func TestLayersAreAppliedInOrder(t *testing.T) {
	got, err := listing(t, imagetest.Save(t, imageOf(t,
		[]imagetest.Entry{
			file("usr/lib/old", "1"), other(tar.TypeSymlink, "lib", "/usr/lib"), file("gone/file", "2"), file("opaque/d/old", "3"),
			file("a", "shared"), other(tar.TypeLink, "b", "a"), other(tar.TypeLink, "c", "a"),
		},
		[]imagetest.Entry{
			file("lib/new", "4"), file(".wh.gone", ""), file("opaque/d/new", "5"), file("opaque/.wh..wh..opq", ""),
			file("a", "replaced"),
		})))
	check(t, err)
	want := []string{
		"a file replaced", "b file shared", "c link b", "lib symlink /usr/lib", "opaque/d/new file 5", "usr/lib/new file 4",
		"usr/lib/old file 1",
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestAHostileImageTouchesNothingOutsideItsBuild(t *testing.T) {
	outside := t.TempDir()
	victim, up := filepath.Join(outside, "victim"), strings.Repeat("../", 20)
	check(t, os.WriteFile(victim, []byte("intact"), 0o600))
	setuid := file("su", "x")
	setuid.Mode, setuid.PAXRecords = 0o6777, map[string]string{"SCHILY.xattr.trusted.overlay.redirect": victim}

	for name, c := range map[string]struct {
		entries []imagetest.Entry
		refused bool
	}{
		"a path that climbs":         {entries: []imagetest.Entry{file(up+victim, "x"), file(victim, "x")}},
		"a write through a symlink":  {entries: []imagetest.Entry{other(tar.TypeSymlink, "l", outside), file("l/victim", "x")}},
		"a climbing symlink":         {entries: []imagetest.Entry{other(tar.TypeSymlink, "l", up+outside), file("l/new", "x")}},
		"a write over a symlink":     {entries: []imagetest.Entry{other(tar.TypeSymlink, "l", victim), file("l", "x")}},
		"a whiteout through a link":  {entries: []imagetest.Entry{other(tar.TypeSymlink, "l", outside), file("l/.wh.victim", "")}},
		"a whiteout of the parent":   {entries: []imagetest.Entry{file(".wh...", "")}},
		"devices and set-uid files":  {entries: []imagetest.Entry{other(tar.TypeBlock, "disk", ""), setuid}},
		"a hard link to the host":    {[]imagetest.Entry{other(tar.TypeLink, "l", up+victim)}, true},
		"a loop of symlinks":         {[]imagetest.Entry{other(tar.TypeSymlink, "l", "l"), file("l/x", "")}, true},
		"a symlink in place of proc": {[]imagetest.Entry{other(tar.TypeSymlink, "proc", "/tmp")}, true},
	} {
		_, err := listing(t, imagetest.Save(t, imageOf(t, c.entries)))
		if c.refused && !errors.Is(err, ErrInvalid) || !c.refused && err != nil {
			t.Errorf("%s: got the error %v", name, err)
		}
		entries, _ := os.ReadDir(outside)
		if text, _ := os.ReadFile(victim); string(text) != "intact" || len(entries) != 1 {
			t.Fatalf("%s has reached outside the build", name)
		}
	}
}

func TestAHandWrittenDescriptionIsNotTrusted(t *testing.T) {
	link := Entry{Path: "l", Type: Symlink, Target: "/etc"}
	for name, entries := range map[string][]Entry{
		"a path that climbs":        {{Path: "../x", Type: File}},
		"a file under a symlink":    {link, {Path: "l/x", Type: File}},
		"a folder over a symlink":   {link, {Path: "l", Type: Folder}},
		"a hard link to the host":   {link, {Path: "x", Type: HardLink, Target: "l/shadow"}},
		"another service's user":    {{Path: "x", Type: File, UID: MaxID + 1}},
		"a device in the mode":      {{Path: "x", Type: File, Mode: 0o60666}},
		"an overlayfs attribute":    {{Path: "x", Type: File, Xattrs: map[string][]byte{"trusted.overlay.redirect": nil}}},
		"a raw name that climbs":    {{Path: "x", Type: File, RawName: []byte("../\xe9")}},
		"a raw name that is proc":   {{Path: "x", Type: Symlink, Target: "/", RawName: []byte("proc")}},
		"a root that is the host's": nil,
	} {
		build := t.TempDir()
		text, _ := json.Marshal(Description{Entries: entries})
		check(t, os.WriteFile(filepath.Join(build, descriptionName), text, 0o644))
		if entries == nil {
			check(t, os.Symlink("/", filepath.Join(build, RootFS)))
		} else {
			check(t, os.Mkdir(filepath.Join(build, RootFS), 0o755))
		}
		if _, err := Read(build, MaxMemoryBytes); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
}

func TestALayoutGivesTheImageOfThePlatformAndIsChecked(t *testing.T) {
	index, dir := v1.ImageIndex(empty.Index), t.TempDir()
	blobs := map[string]string{}
	for _, processor := range []string{"arm64", "amd64"} {
		image := imageOf(t, []imagetest.Entry{file("processor", processor)})
		platform := &v1.Platform{OS: "linux", Architecture: processor}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: platform}})
		manifest, err := image.Manifest()
		check(t, err)
		blobs[processor] = filepath.Join(dir, "blobs/sha256", manifest.Layers[0].Digest.Hex)
	}
	_, err := layout.Write(dir, index)
	check(t, err)
	if got, err := listing(t, dir); err != nil || got[0] != "processor file amd64" {
		t.Fatalf("got %q and the error %v", got, err)
	}

	// A builder must not read a layer from outside the checkout, even the right one.
	elsewhere := filepath.Join(t.TempDir(), "layer")
	check(t, errors.Join(os.Rename(blobs["amd64"], elsewhere), os.Symlink(elsewhere, blobs["amd64"])))
	if err := UnpackInside(t.Context(), dir, ".", "linux/amd64", t.TempDir()); !errors.Is(err, ErrInvalid) {
		t.Errorf("a layer outside the folder gave the error %v", err)
	}
	check(t, os.Rename(blobs["arm64"], blobs["amd64"]))
	if _, err := listing(t, dir); err == nil || !strings.Contains(err.Error(), "digest") {
		t.Errorf("the wrong layer gave the error %v", err)
	}
}

func TestTheImageForEveryHostIsChosenFromAnIndex(t *testing.T) {
	amd64 := func(variant string) *v1.Platform {
		return &v1.Platform{OS: "linux", Architecture: "amd64", Variant: variant}
	}
	index, dir := v1.ImageIndex(empty.Index), t.TempDir()
	for i, d := range []v1.Descriptor{{Platform: amd64("v3")}, {ArtifactType: "application/spdx+json"}, {Platform: amd64("")}} {
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: imageOf(t, []imagetest.Entry{file("entry", fmt.Sprint(i))}), Descriptor: d})
	}
	_, err := layout.Write(dir, index)
	check(t, err)
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	inRegistry := server.Listener.Addr().String() + "/web"
	reference, err := name.ParseReference(inRegistry)
	check(t, err)
	check(t, remote.WriteIndex(reference, index))
	for _, source := range []string{dir, inRegistry} {
		if got, err := listing(t, source); err != nil || got[0] != "entry file 2" {
			t.Errorf("%s gave %q and the error %v", source, got, err)
		}
	}
}

func TestWhatDockerSavesBesideAnImageIsPassedOver(t *testing.T) {
	image, dir := imageOf(t, []imagetest.Entry{file("entry", "image")}), t.TempDir()
	digest, err := image.Digest()
	check(t, err)
	index := mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: image})
	for key, value := range map[string]string{"io.containerd.manifest.subject": digest.String(), "vnd.docker.reference.digest": digest.String(),
		"org.opencontainers.image.ref.name": "sha256-" + digest.Hex + ".sig"} {
		index = mutate.AppendManifests(index, mutate.IndexAddendum{
			Add: imageOf(t, []imagetest.Entry{file("entry", key)}), Descriptor: v1.Descriptor{Annotations: map[string]string{key: value}},
		})
	}
	_, err = layout.Write(dir, index)
	check(t, err)
	if got, err := listing(t, dir); err != nil || got[0] != "entry file image" {
		t.Errorf("with attestations it gave %q and the error %v", got, err)
	}

	manifest, err := image.Manifest()
	check(t, err)
	check(t, os.WriteFile(dir+"/index.json", []byte(`{"schemaVersion": 2, "manifests": null}`), 0o644))
	check(t, os.WriteFile(dir+"/manifest.json", fmt.Appendf(nil, `[{"Config": "blobs/sha256/%s", "Layers": ["blobs/sha256/%s"]}]`,
		manifest.Config.Digest.Hex, manifest.Layers[0].Digest.Hex), 0o644))
	if got, err := listing(t, dir); err != nil || got[0] != "entry file image" {
		t.Errorf("with an empty index it gave %q and the error %v", got, err)
	}
}

func TestACompressedArchiveIsRead(t *testing.T) {
	path := imagetest.Save(t, imageOf(t, []imagetest.Entry{file("a", "text")}))
	plain, err := os.ReadFile(path)
	check(t, err)
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	w.Write(plain)
	w.Close()
	encoder, _ := zstd.NewWriter(nil)
	for _, packed := range [][]byte{zipped.Bytes(), encoder.EncodeAll(plain, nil)} {
		check(t, os.WriteFile(path, packed, 0o644))
		if got, err := listing(t, path); err != nil || got[0] != "a file text" {
			t.Errorf("got %q and the error %v", got, err)
		}
		check(t, os.WriteFile(path, packed[:len(packed)/2], 0o644))
		if _, err := listing(t, path); !errors.Is(err, ErrInvalid) {
			t.Errorf("half of it gave the error %v", err)
		}
	}
}

func TestAnImageForAnotherProcessorIsRefused(t *testing.T) {
	image := imageOf(t, []imagetest.Entry{file("a", "text")})
	config, err := image.ConfigFile()
	check(t, err)
	config.OS, config.Architecture = "linux", "arm64"
	image, err = mutate.ConfigFile(image, config)
	check(t, err)
	path := imagetest.Save(t, image)
	if _, err := listing(t, path); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "linux/arm64") {
		t.Errorf("got the error %v", err)
	}
	check(t, Unpack(t.Context(), path, "linux/arm64", t.TempDir()))
}

func TestAUserWithAHighIdKeepsItsFiles(t *testing.T) {
	own := file("own", "text")
	own.Uid = 1000650000
	image, err := mutate.Config(imageOf(t, []imagetest.Entry{own}), v1.Config{User: "1000650000"})
	check(t, err)
	build := t.TempDir()
	check(t, Unpack(t.Context(), imagetest.Save(t, image), "linux/amd64", build))
	d, err := Read(build, MaxMemoryBytes)
	check(t, err)
	if d.Config.UID != Nobody || d.Entries[0].UID != Nobody {
		t.Errorf("the user is %d, and its file's owner %d", d.Config.UID, d.Entries[0].UID)
	}
}
