package tabletserver

import (
	"bytes"
	"context"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxBackupReads bounds the reads of backups, each of which costs as much as a compaction.
	maxBackupReads = 4
	// A backup is sent in blocks of about this size, which later make good batches to write.
	backupBlockBytes = 1 << 20
	backupBlockCells = 16 << 10
)

// readBackup needs no lease and no fence, since a backup never changes. If it is deleted
// meanwhile, its rows or its files are missed, and the read fails.
func (s *server) readBackup(ctx context.Context, request *wire.ReadBackupRequest, peer *rpc.Peer) error {
	record, err := s.Registry.Table(ctx, schema.BackupTable(request.Name))
	switch {
	case errs.Is(err, errs.NotFound) || err == nil && (record.ID != request.ID || record.Stage != registry.Kept):
		return errs.New(errs.NotFound, "backup %.128q has been deleted", request.Name)
	case err != nil:
		return err
	case request.Range.Empty():
		return errs.New(errs.Invalid, "malformed read: its range is empty")
	}
	env := tablet.NewEnv(s.cache, func() int64 { return record.Backup.Horizon })
	for row, err := range s.catalog.Scan(ctx, record.ID, request.Range, catalog.Skip{}) {
		if err != nil {
			return err
		}
		row.AdoptBackup(record.Table)
		cells := env.Stored(ctx, row.Contents, row.Range.Intersect(request.Range))
		if more, err := sendBlocks(cells, peer); more || err != nil {
			return err
		}
	}
	return nil
}

// sendBlocks reports whether it has stopped short of the end.
func sendBlocks(cells block.Cursor, peer *rpc.Peer) (more bool, _ error) {
	defer cells.Close()
	var b block.Block
	var chunk wire.BackupChunk
	var lastRow []byte
	sent := 0
	send := func() error {
		if chunk.Block = chunk.Block[:0]; b.Len() > 0 {
			chunk.Block = b.Encode(chunk.Block, block.Small)
		}
		sent += len(chunk.Block)
		b.Reset()
		return peer.Send(codec.Marshal(&chunk))
	}
	for span, err := range block.Spans(cells) {
		if err != nil {
			return false, err
		}
		for i := span.From; sent >= wire.BackupReadBytes && i < span.To; i++ {
			if row := span.Block.Row(i); !bytes.Equal(row, lastRow) {
				span.To, chunk.Next = i, row
			}
		}
		if span.From < span.To {
			b.AddSpan(span)
			lastRow = append(lastRow[:0], span.Block.Row(span.To-1)...)
		}
		if more = chunk.Next != nil; more || b.Size() >= backupBlockBytes || b.Len() >= backupBlockCells {
			if err := send(); more || err != nil {
				return more, err
			}
		}
	}
	return false, send()
}
