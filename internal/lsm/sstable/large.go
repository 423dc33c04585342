package sstable

import "github.com/terntables/tern/internal/model/block"

const (
	// A cell of over largeCellBytes is held only while it is written.
	largeCellBytes = 256 << 10
	// largeCellCopies are those that reading, decoding, compressing and writing it make, with their garbage.
	largeCellCopies = 8
)

// Room waits until a merge may hold so many bytes, which it may until it calls leave. It asks for no more meanwhile.
type Room func(bytes int64) (leave func(), err error)

func isLargeCell(b *block.Block) bool { return b.Len() == 1 && b.Size() > largeCellBytes }

// addLargeCell writes the span's block at once. Of a parked one it keeps no memory.
func (w *Writer) addLargeCell(s block.Span) error {
	if s.Block.Parked() {
		leave, err := w.Room(int64(s.Block.Size()) * largeCellCopies)
		if err != nil {
			return err
		}
		defer leave()
		defer s.Block.Unload()
		defer func() { w.largeCell = nil }()
	}
	if err := s.Block.Load(); err != nil {
		return err
	}
	w.largeCell = s.Block.EncodeUpTo(w.largeCell[:0], block.Small, w.Blocks)
	return w.add(s, w.largeCell)
}
