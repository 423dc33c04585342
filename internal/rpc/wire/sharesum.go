package wire

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/late"
)

// Summer makes the checksums of shares, one after another. A relay decodes cells and encodes them again,
// so the checksums of frames leave a gap there. These go from the writer to the owner.
type Summer struct{ text []byte }

// Add adds an entry, whose cells are loaded.
func (s *Summer) Add(entry block.Span) {
	var c cell.Cell
	text := appendNumbers(s.text, uint64(entry.To-entry.From))
	for i := entry.From; i < entry.To; i++ {
		entry.Block.Cell(i, &c)
		text = appendBytes(appendBytes(appendBytes(appendBytes(text, c.Row), c.Family), c.Qualifier), c.Value)
		text = binary.LittleEndian.AppendUint64(append(text, byte(c.Kind)), uint64(c.Timestamp))
	}
	s.text = text
}

// Sum ends a share. The result is never zero.
func (s *Summer) Sum(table ids.Table, share late.Name) uint64 {
	text := appendNumbers(s.text, uint64(table), share.ID, uint64(share.Until))
	s.text = text[:0]
	return xxhash.Sum64(text) | 1
}
