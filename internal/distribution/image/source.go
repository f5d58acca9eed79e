package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"github.com/fleetwave/fleetwave/internal/distribution/artifact"
)

const (
	maxJSONBytes  = 16 << 20
	maxIndexDepth = 4
)

var archiveName = regexp.MustCompile(`\.(tar(\.gz|\.zst)?|tgz)$`)

// A source is an image as it was found: its configuration, and a way to read each layer, compressed or not.
type source struct {
	config *v1.ConfigFile
	layers []func() (io.ReadCloser, error)
}

// Unpack makes a build in an empty folder from an image. The reference is the path of an OCI layout or of an archive such as
// `docker save` writes, or else a name in a registry, for which Docker's and Podman's credentials are used. The platform,
// such as linux/arm64, chooses among the images of an index.
func Unpack(ctx context.Context, reference, platform, build string) error {
	wanted, err := v1.ParsePlatform(platform)
	if err != nil {
		return err
	}
	local, err := filepath.EvalSymlinks(reference)
	if err == nil {
		return UnpackInside(ctx, filepath.Dir(local), filepath.Base(local), platform, build)
	} else if filepath.IsAbs(reference) || strings.HasPrefix(reference, ".") || archiveName.MatchString(reference) {
		return err
	}
	s, err := pull(ctx, reference, *wanted)
	if err != nil {
		return fmt.Errorf("there is no such file, and no registry gave the image: %w", err)
	}
	return s.unpack(ctx, *wanted, build)
}

// UnpackInside is Unpack for a layout or an archive inside a folder that a less trusted process can change. It reads
// nothing from outside that folder.
func UnpackInside(ctx context.Context, folder, name, platform, build string) error {
	wanted, err := v1.ParsePlatform(platform)
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer root.Close()
	// Without O_NONBLOCK, a named pipe would keep the caller waiting for ever.
	const flags = os.O_RDONLY | syscall.O_NONBLOCK
	file, err := root.OpenFile(name, flags, 0)
	if err != nil {
		return invalid("%v", err)
	}
	defer file.Close()

	files := opener(func(member string) (io.ReadCloser, error) { return root.OpenFile(path.Join(name, member), flags, 0) })
	if info, err := file.Stat(); err != nil || !info.IsDir() {
		plain, err := decompressArchive(ctx, file, build)
		if err != nil {
			return err
		}
		defer plain.Close()
		if files, err = openArchive(plain); err != nil {
			return invalid("it is neither a folder nor a tar file, plain or compressed with gzip or zstd: %v", err)
		}
	}
	s, err := files.readLayout(*wanted)
	if errors.Is(err, errNoIndex) {
		s, err = files.readDockerArchive()
	}
	if err != nil {
		return invalid("%v", err)
	}
	return s.unpack(ctx, *wanted, build)
}

func pull(ctx context.Context, reference string, platform v1.Platform) (*source, error) {
	parsed, err := name.ParseReference(reference)
	if err != nil {
		return nil, err
	}
	found, err := remote.Get(parsed,
		remote.WithContext(ctx), remote.WithPlatform(platform), remote.WithAuthFromKeychain(authn.DefaultKeychain))
	if err != nil {
		return nil, err
	}
	image, err := imageIn(found, platform)
	if err != nil {
		return nil, err
	}
	s := new(source)
	if s.config, err = image.ConfigFile(); err != nil {
		return nil, err
	}
	layers, err := image.Layers()
	for _, layer := range layers {
		s.layers = append(s.layers, layer.Compressed)
	}
	return s, err
}

// imageIn returns the image that a registry has given, or the one that choose picks if it has given an index.
func imageIn(found *remote.Descriptor, platform v1.Platform) (v1.Image, error) {
	if !found.MediaType.IsIndex() {
		return found.Image()
	}
	index, err := found.ImageIndex()
	if err != nil {
		return nil, err
	}
	listed, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	chosen, err := choose(listed.Manifests, platform)
	if err != nil {
		return nil, err
	}
	return index.Image(chosen.Digest)
}

// An opener opens the members of a folder or of an archive.
type opener func(name string) (io.ReadCloser, error)

// decompressArchive returns the archive itself if it is not compressed, and otherwise a plain copy, which has no name, on a folder's disk.
func decompressArchive(ctx context.Context, archive *os.File, folder string) (*os.File, error) {
	blob := bufio.NewReaderSize(io.NewSectionReader(archive, 0, math.MaxInt64), 256<<10)
	if magic, _ := blob.Peek(len(zstdMagic)); !bytes.HasPrefix(magic, gzipMagic) && !bytes.Equal(magic, zstdMagic) {
		return archive, nil
	}
	plain, err := decompress(blob)
	if err != nil {
		return nil, invalid("%v", err)
	}
	defer plain.Close()
	copied, err := os.CreateTemp(folder, "archive")
	if err != nil {
		return nil, err
	}
	err = os.Remove(copied.Name())
	const stepBytes = 64 << 20
	for size := int64(0); err == nil; size += stepBytes {
		if size >= artifact.MaxBuildBytes {
			err = fmt.Errorf("it holds over %d bytes", size)
		} else if err = ctx.Err(); err == nil {
			_, err = io.CopyN(copied, plain, stepBytes)
		}
	}
	if err == io.EOF {
		_, err = copied.Seek(0, io.SeekStart)
		return copied, err
	}
	copied.Close()
	if _, fromDisk := errors.AsType[*fs.PathError](err); fromDisk || ctx.Err() != nil {
		return nil, err
	}
	return nil, invalid("%v", err)
}

// openArchive notes where each member of a tar file is, so that they can be read in any order.
func openArchive(file *os.File) (opener, error) {
	members, links := map[string]*io.SectionReader{}, map[string]string{}
	for archive := tar.NewReader(file); ; {
		header, err := archive.Next()
		if err == io.EOF {
			break
		} else if err != nil {
			return nil, err
		}
		offset, err := file.Seek(0, io.SeekCurrent)
		if err != nil {
			return nil, err
		}
		if name := path.Clean(header.Name); header.Typeflag == tar.TypeSymlink {
			links[name] = path.Join(path.Dir(name), header.Linkname) // Docker stores a repeated layer once.
		} else {
			members[name] = io.NewSectionReader(file, offset, header.Size)
		}
	}
	return func(name string) (io.ReadCloser, error) {
		name = path.Clean(name)
		if target, ok := links[name]; ok {
			name = target
		}
		if members[name] == nil {
			return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
		}
		return io.NopCloser(io.NewSectionReader(members[name].Outer())), nil
	}, nil
}

// digestInName matches the name of a layout's blob, or of the configuration in a docker save file.
var digestInName = regexp.MustCompile(`(?:^|[/:])([0-9a-f]{64}|[0-9a-f]{128})(?:\.json)?$`)

func (open opener) decode(name string, into any) error {
	file, err := open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxJSONBytes))
	if named := digestInName.FindStringSubmatch(name); err == nil && named != nil {
		sums := []string{fmt.Sprintf("%x", sha256.Sum256(text)), fmt.Sprintf("%x", sha512.Sum512(text))}
		if !slices.Contains(sums, named[1]) {
			err = errors.New("it is damaged, since it does not have its digest")
		}
	}
	if err := cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (open opener) source(config string, layers []string) (*source, error) {
	s := &source{config: new(v1.ConfigFile)}
	for _, layer := range layers {
		s.layers = append(s.layers, func() (io.ReadCloser, error) {
			file, err := open(layer)
			if err != nil {
				return nil, invalid("%v", err)
			}
			return file, nil
		})
	}
	return s, open.decode(config, s.config)
}

var errNoIndex = errors.New("no index.json lists an image")

// readLayout follows an OCI layout's indexes down to its one image for the platform.
func (open opener) readLayout(platform v1.Platform) (*source, error) {
	blob := func(d v1.Descriptor) string { return path.Join("blobs", d.Digest.Algorithm, d.Digest.Hex) }
	name := "index.json"
	for depth := range maxIndexDepth {
		var document struct {
			Manifests, Layers []v1.Descriptor
			Config            *v1.Descriptor
		}
		if err := open.decode(name, &document); depth == 0 && errors.Is(err, fs.ErrNotExist) {
			return nil, errNoIndex
		} else if err != nil {
			return nil, err
		}
		if depth == 0 && document.Config == nil && len(document.Manifests) == 0 {
			return nil, errNoIndex // `docker save` leaves the index empty for an image that is named by its digest.
		}
		if document.Config != nil {
			var layers []string
			for _, layer := range document.Layers {
				layers = append(layers, blob(layer))
			}
			return open.source(blob(*document.Config), layers)
		}
		chosen, err := choose(document.Manifests, platform)
		if err != nil {
			return nil, err
		}
		name = blob(chosen)
	}
	return nil, errors.New("its indexes are nested too deeply")
}

// choose returns the one entry of an index that leads to an image for a platform. Of several variants, such as amd64 and amd64/v3, it
// takes the lowest, which runs on every host.
func choose(entries []v1.Descriptor, platform v1.Platform) (v1.Descriptor, error) {
	variant := func(d v1.Descriptor) string { return d.Platform.Variant }
	var fit []v1.Descriptor
	for _, d := range entries {
		// Some tools give an image's artifact type as that of its configuration. Any other is a signature, a bill of materials or the like.
		isImage := (d.ArtifactType == "" || types.MediaType(d.ArtifactType).IsConfig()) && !isAboutAnImage(d)
		repeated := slices.ContainsFunc(fit, func(earlier v1.Descriptor) bool { return earlier.Digest == d.Digest })
		if isImage && !repeated && (d.Platform == nil || d.Platform.Satisfies(platform)) {
			fit = append(fit, d)
		}
	}
	if len(fit) > 1 && !slices.ContainsFunc(fit, func(d v1.Descriptor) bool { return d.Platform == nil }) {
		lowest := variant(slices.MinFunc(fit, func(a, b v1.Descriptor) int { return cmp.Compare(variant(a), variant(b)) }))
		fit = slices.DeleteFunc(fit, func(d v1.Descriptor) bool { return variant(d) != lowest })
	}
	if len(fit) != 1 {
		return v1.Descriptor{}, fmt.Errorf("it holds %d images for %s, and must hold one", len(fit), &platform)
	}
	return fit[0], nil
}

// cosignTag is how cosign names an image's signature, attestation or bill of materials.
var cosignTag = regexp.MustCompile(`(^|:)sha256-[0-9a-f]{64}(\.(sig|att|sbom))?$`)

// isAboutAnImage reports whether an entry's annotations say that it describes another. Docker gives those no platform and no artifact type.
func isAboutAnImage(d v1.Descriptor) bool {
	return d.Annotations["io.containerd.manifest.subject"] != "" || d.Annotations["vnd.docker.reference.digest"] != "" ||
		cosignTag.MatchString(d.Annotations["org.opencontainers.image.ref.name"])
}

func (open opener) readDockerArchive() (*source, error) {
	var images []struct {
		Config string
		Layers []string
	}
	if err := open.decode("manifest.json", &images); errors.Is(err, fs.ErrNotExist) {
		return nil, errors.New("it has neither an OCI index.json that lists an image nor the manifest.json of `docker save`")
	} else if err != nil {
		return nil, err
	}
	if len(images) != 1 {
		return nil, fmt.Errorf("it holds %d images, and must hold one", len(images))
	}
	return open.source(images[0].Config, images[0].Layers)
}
