package store

import (
	"testing"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/disk"
	"github.com/terntables/tern/internal/storage/storefmt"
)

func BenchmarkReadFromThePageCache(b *testing.B) {
	folder, err := disk.Open(b.TempDir())
	testkit.Check(b, err)
	defer func() { _ = folder.Close() }()
	s, name, block := &store{Config: Config{FS: folder}}, storefmt.Sorted(ids.File{Volume: 1, Writer: 1, Seq: 1}), make([]byte, 24<<10)
	testkit.Check(b, touch(folder, name.String(), block))
	defer s.openFiles.dropAll()
	for way, open := range map[string]func() (disk.File, error){
		"opened": func() (disk.File, error) { return s.open(name) },
		"kept":   func() (disk.File, error) { return s.openFiles.get(name, s.open) },
	} {
		b.Run(way, func(b *testing.B) {
			for b.Loop() {
				f, err := open()
				testkit.Check(b, err)
				_, err = f.ReadAt(block, 0)
				testkit.Check(b, err)
				_ = f.Close()
			}
		})
	}
}
