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

// addLargeCell writes the span's block at once, and keeps no memory of its size.
func (w *Writer) addLargeCell(s block.Span) error {
	if s.Block.Parked() {
		leave, err := w.Room(int64(s.Block.Size()) * largeCellCopies)
		if err != nil {
			return err
		}
		defer leave()
		defer s.Block.Unload()
	}
	if err := s.Block.Load(); err != nil {
		return err
	}
	return w.add(s, s.Block.EncodeUpTo(nil, block.Small, w.Blocks))
}
