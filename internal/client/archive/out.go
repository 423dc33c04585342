package archive

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Out copies a backup to the place. It reads through the parts that are there already, and mends them: a copy
// without a manifest may be unfinished, or may be one that has lost files.
func (j *Job) Out(ctx context.Context, c *client.Client, backup string) error {
	table, tablets, err := c.BackupTable(ctx, backup)
	if err != nil {
		return err
	}
	m := &manifest{Backup: *table.Backup, Families: table.Families, NoBloomFilters: table.NoBloomFilters, TierAfter: table.TierAfter, MaxBytes: table.MaxBytes}
	m.MaxFuture = table.MaxFuture
	m.Offsets = table.Offsets
	for _, t := range tablets[1:] {
		m.Cuts = append(m.Cuts, t.Range.Start)
	}
	sealed := seal(m)
	if len(sealed) > maxFileBytes {
		return errs.New(errs.Invalid, "the bounds of the backup's %d tablets take over %d bytes, so a copy could not be read: use tern export",
			m.parts(), maxFileBytes)
	}
	if _, err := j.finished(ctx, m); err != nil {
		return err
	}
	err = j.eachPart(ctx, m, func(ctx context.Context, part index) (index, error) {
		x, err := j.verifyPart(ctx, part)
		if !errs.Is(err, errs.Precondition) { // It is there, or the place does not answer.
			return x, err
		}
		_, isNew := errors.AsType[missingIndex](err)
		x, err = j.copyPart(ctx, c, &wire.ReadBackupRequest{Name: backup, ID: table.ID, Range: part.Range}, part)
		if err != nil || isNew {
			return x, err
		}
		return j.verifyPart(ctx, part) // A bucket reads back only a file's end, which the damaged file may have too.
	})
	if err != nil {
		return err
	}
	return j.finish(ctx, m, sealed)
}

// finish writes the manifest, unless another job has done so meanwhile.
func (j *Job) finish(ctx context.Context, m *manifest, sealed []byte) error {
	if done, err := j.finished(ctx, m); done || err != nil {
		return err
	}
	return j.putManifest(ctx, m, sealed)
}

// finished reports whether the place has this backup's manifest. It fails if it has another's, or what may be one.
func (j *Job) finished(ctx context.Context, m *manifest) (bool, error) {
	var found manifest
	switch err := getRecord(ctx, j.Place, manifestName, &found); {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, errDamaged):
		return false, errs.New(errs.Precondition, "the file %s that is there is damaged, so it may be that of another backup. "+
			"If it is this backup's, delete it and run the command again, which mends the copy", manifestName)
	case err != nil:
		return false, err
	case found.id() != m.id():
		return false, errs.New(errs.Exists, "a copy of another backup is there already (%s, of table %s at %v): name a new place",
			found.Backup.Name, found.Backup.Table, time.UnixMicro(found.Backup.Started).UTC().Truncate(time.Second))
	}
	return true, nil
}

func (j *Job) copyPart(ctx context.Context, c *client.Client, request *wire.ReadBackupRequest, x index) (index, error) {
	var data []byte
	var cells int64
	store := func() error {
		p := piece{SHA256: sum(data), Bytes: int64(len(data)), Cells: cells}
		_, lookUp := j.Place.Get(ctx, x.nameOf(p), 1)
		err := j.Place.Put(ctx, x.nameOf(p), data)
		if err == nil && !errors.Is(lookUp, fs.ErrNotExist) { // What was there may be damaged, and have passed for what was sent.
			err = eachBlock(ctx, j.Place, x.nameOf(p), p, func(*block.Block) error { return nil })
		}
		x.Pieces, data, cells = append(x.Pieces, p), data[:0], 0
		return err
	}
	var next []byte
	take := func(chunk *wire.BackupChunk) error {
		if next = chunk.Next; len(chunk.Block) == 0 {
			return nil
		}
		var b block.Block
		if err := b.Open(chunk.Block); err != nil {
			return err
		}
		if data, cells = appendBlock(data, chunk.Block), cells+int64(b.Len()); len(data) < maxPieceBytes {
			return nil
		}
		return store()
	}
	for {
		stored := len(x.Pieces)
		err := c.ReadBackup(ctx, request, func() func(*wire.BackupChunk) error {
			x.Pieces, data, cells, next = x.Pieces[:stored], data[:0], 0, nil
			return take
		})
		if err == nil && len(data) > 0 {
			err = store()
		}
		if err != nil {
			return x, err
		}
		if request.Range.Start = next; len(next) == 0 {
			return x, j.Place.Put(ctx, x.Name, seal(x))
		}
	}
}
