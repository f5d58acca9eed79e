package image

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/moby/sys/user"
)

// unpack applies the layers in order, and writes the result as a build.
func (s *source) unpack(ctx context.Context, platform v1.Platform, build string) error {
	// Some tools leave the platform out.
	system, processor := cmp.Or(s.config.OS, platform.OS), cmp.Or(s.config.Architecture, platform.Architecture)
	if system != platform.OS || processor != platform.Architecture {
		return invalid("it is for %s/%s, and not for %s. If the hosts have that processor, name it with --platform, or in source.platform",
			system, processor, &platform)
	}
	digests := s.config.RootFS.DiffIDs
	if len(digests) != len(s.layers) {
		return invalid("it has %d layers, and its configuration lists %d", len(s.layers), len(digests))
	}
	contents, err := os.MkdirTemp(build, "contents")
	if err != nil {
		return err
	}
	defer os.RemoveAll(contents)

	files := newFileSystem(contents)
	for i, open := range s.layers {
		if err := applyLayer(ctx, files, open, digests[i].Hex); err != nil {
			return fmt.Errorf("layer %d of %d: %w", i+1, len(s.layers), err)
		}
	}
	d := new(Description)
	if d.Config, err = s.runConfig(files); err != nil {
		return err
	}
	if err := files.addMissingFolders(d.Config.WorkingDir); err != nil {
		return err
	}
	if d.Entries, err = files.moveTo(filepath.Join(build, RootFS)); err != nil {
		return err
	}
	return d.Write(build)
}

// applyLayer also checks the layer against the digest of its uncompressed bytes.
func applyLayer(ctx context.Context, files *fileSystem, open func() (io.ReadCloser, error), digest string) error {
	blob, err := open()
	if err != nil {
		return err
	}
	defer blob.Close()
	plain, err := decompress(bufio.NewReaderSize(blob, 256<<10))
	if err != nil {
		return invalid("%v", err)
	}
	defer plain.Close()

	hash := sha256.New()
	hashed := io.TeeReader(plain, hash)
	files.layer++
	for archive := tar.NewReader(hashed); ctx.Err() == nil; {
		header, err := archive.Next()
		if err == io.EOF {
			break
		}
		if err == nil {
			err = files.apply(header, archive)
		}
		if _, fromDisk := errors.AsType[*fs.PathError](err); fromDisk || errors.Is(err, ErrInvalid) {
			return err
		} else if err != nil {
			return invalid("%v", err)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	const maxPaddingBytes = 16 << 20
	if _, err := io.Copy(io.Discard, io.LimitReader(hashed, maxPaddingBytes)); err != nil || fmt.Sprintf("%x", hash.Sum(nil)) != digest {
		return invalid("it does not have the digest that the image's configuration gives")
	}
	return nil
}

var gzipMagic, zstdMagic = []byte{0x1f, 0x8b}, []byte{0x28, 0xb5, 0x2f, 0xfd}

func decompress(blob *bufio.Reader) (io.ReadCloser, error) {
	switch magic, _ := blob.Peek(4); {
	case bytes.HasPrefix(magic, gzipMagic):
		return gzip.NewReader(blob)
	case bytes.Equal(magic, zstdMagic):
		decoder, err := zstd.NewReader(blob)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(blob), nil
}

// runConfig takes what a host needs from the image's configuration, and looks the image's user up in the image.
func (s *source) runConfig(files *fileSystem) (Config, error) {
	c := s.config.Config
	account, err := user.GetExecUser(c.User, &user.ExecUser{Home: "/"}, files.read("etc/passwd"), files.read("etc/group"))
	if err != nil {
		return Config{}, invalid("its user %q: %v", c.User, err)
	}
	config := Config{
		Command: slices.Concat(c.Entrypoint, c.Cmd), Env: c.Env, WorkingDir: c.WorkingDir, StopSignal: c.StopSignal,
		UID: containerID(account.Uid), GID: containerID(account.Gid), Home: account.Home,
	}
	for _, gid := range account.Sgids {
		config.Groups = append(config.Groups, containerID(gid))
	}
	return config, nil
}
