package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
)

// digest returns the sum of the hashes of a loaded block's cells. Such sums are the same however the cells are divided into blocks.
func digest(b *block.Block) (sum uint64) {
	var c cell.Cell
	var fields []byte
	for i := range b.Len() {
		b.Cell(i, &c)
		fields = binary.LittleEndian.AppendUint64(fields[:0], uint64(c.Timestamp))
		for _, field := range [...][]byte{c.Row, c.Family, c.Qualifier, c.Value} {
			fields = binary.LittleEndian.AppendUint64(fields, xxhash.Sum64(field))
		}
		sum += xxhash.Sum64(fields)
	}
	return sum
}

// digestBackup reads a backup through.
func (j *Job) digestBackup(ctx context.Context, c *client.Client, name string, id ids.Table, tablets []wire.Location) (uint64, error) {
	var total atomic.Uint64
	err := parallel.Try(ctx, cmp.Or(j.Workers, DefaultWorkers), tablets, func(ctx context.Context, t wire.Location) error {
		var sum uint64
		var next []byte
		var b block.Block
		take := func(chunk *wire.BackupChunk) error {
			if next = chunk.Next; len(chunk.Block) == 0 {
				return nil
			}
			if err := b.Decode(chunk.Block); err != nil {
				return err
			}
			sum += digest(&b)
			return nil
		}
		for request := (&wire.ReadBackupRequest{Name: name, ID: id, Range: t.Range}); ; request.Range.Start = next {
			err := c.ReadBackup(ctx, request, func() func(*wire.BackupChunk) error { sum, next = 0, nil; return take })
			if total.Add(sum); err != nil || len(next) == 0 {
				return err
			}
		}
	})
	return total.Load(), err
}
