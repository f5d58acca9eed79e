package oci

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/fleetwave/fleetwave/internal/distribution/image"
)

// BenchmarkAttributeLayer needs root.
func BenchmarkAttributeLayer(b *testing.B) {
	const folders, filesEach = 1000, 50
	build, d := b.TempDir(), new(image.Description)
	for i := range folders {
		folder := fmt.Sprint("folder", i)
		d.Entries = append(d.Entries, image.Entry{Path: folder, Type: image.Folder, Mode: 0o755})
		_ = os.MkdirAll(filepath.Join(build, image.RootFS, folder), 0o755)
		for j := range filesEach {
			file := fmt.Sprint(folder, "/file", j)
			d.Entries = append(d.Entries, image.Entry{Path: file, Type: image.File, Mode: 0o644})
			_ = os.WriteFile(filepath.Join(build, image.RootFS, file), nil, 0o644)
		}
	}
	if err := d.Write(build); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		made, err := makeLayer(build, 1<<30, image.MaxMemoryBytes)
		if err != nil {
			b.Fatal(err)
		}
		made.namespace.Close()
	}
}
