package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/storage/storefmt"
)

func (a *app) inspectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect FILE",
		Short: "Print a log segment or a sorted file",
		Long: `Print a file from a storage node's folder: the records of a log segment, or the sections of a
sorted file, with their cells as they are stored. It needs no cluster, and changes nothing.
The exit code is 1 if the file is damaged. A copy must keep its name, which its checksums cover.`,
		Example: `  tern inspect tern-data/store-1/data/3-7-12.log0
  tern inspect --brief tern-data/store-1/data/3-7-15.sorted`,
	}
	brief := cmd.Flags().Bool("brief", false, "check the cells, but leave them out")
	return a.plainCommand(cmd, func(ctx context.Context, out *output, args []string) error {
		name, ok := storefmt.ParseName(filepath.Base(args[0]))
		if !ok {
			return fmt.Errorf("%s is not named as a storage node names its files, like 3-7-12.log0 or 3-7-15.sorted", args[0])
		}
		f, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer func() { _ = f.Close() }()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		in := &inspector{output: out, file: f, name: name, size: info.Size(), brief: *brief}
		if name.Segment {
			return in.segment(ctx)
		}
		return in.sorted(ctx)
	})
}

type inspector struct {
	*output
	file  *os.File
	name  storefmt.Name
	size  int64
	brief bool
}

func (in *inspector) segment(ctx context.Context) error {
	var cells block.Block
	records, log := 0, in.name.Log()
	merge := storefmt.NewMerge(log, storefmt.FirstPosition(in.file, log), in.size, in.file)
	end, err := merge.Run(func(r storefmt.Record, end storefmt.End, _ int) error {
		record, err := replay.Parse(r.Payload())
		if record.Table == 0 || record.Dropped != nil { // The first is padding, or only there for its header.
			cells = block.Block{}
		} else if err == nil {
			err = cells.Decode(record.Cells)
		}
		if err != nil {
			return fmt.Errorf("record %d: %w", end.Last, err)
		}
		offset := end.Bytes - int64(len(r))
		in.either(map[string]any{"record": end.Last, "offset": offset, "bytes": len(r), "table": record.Table, "cells": cells.Len()}, func() {
			in.printf("record %d at %d: %s, table %d, %s\n", end.Last, offset, count(len(r), "byte"), record.Table, count(cells.Len(), "cell"))
		})
		replay.Stamp(&cells, record.Now)
		in.cells(block.Span{Block: &cells, To: cells.Len()})
		records++
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	if end.Bytes < in.size {
		return errors.Join(fmt.Errorf("the last %s are no sound record: they are damaged, or were being written", count(int(in.size-end.Bytes), "byte")),
			merge.CheckTail())
	}
	return in.done(nil, "%s, all sound.", count(records, "record"))
}

// ReadAt makes the file a sstable.Source.
func (in *inspector) ReadAt(_ context.Context, _ ids.File, off int64, p []byte, verify func([]byte) error) error {
	if _, err := in.file.ReadAt(p, off); err != nil {
		return err
	}
	return verify(p)
}

// sorted prints all the sections that it can find, even after one that is damaged.
func (in *inspector) sorted(ctx context.Context) error {
	cache := sstable.NewCache(in, 0)
	sections, damage := cache.Sections(ctx, in.name.File, in.size-storefmt.TrailerBytes)
	for _, s := range sections {
		in.either(map[string]int64{"section": s.Offset, "bytes": s.Length}, func() {
			in.printf("section at %d: %s\n", s.Offset, count(int(s.Length), "byte"))
		})
		damage = errors.Join(damage, in.section(ctx, cache.Scan(ctx, s, keys.Range{}, sstable.ScanOptions{Bulk: true})))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return in.done(errors.Join(damage, storefmt.CopySorted(io.Discard, in.file, in.name.File)), "%s, all sound.", count(len(sections), "section"))
}

func (in *inspector) section(ctx context.Context, cursor block.Cursor) error {
	defer cursor.Close()
	for ctx.Err() == nil {
		span, err := cursor.Next()
		if err == nil {
			err = span.Block.Load()
		}
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		in.cells(span)
	}
	return nil
}

func (in *inspector) cells(s block.Span) {
	var c cell.Cell
	for i := s.From; i < s.To && !in.brief; i++ {
		s.Block.Cell(i, &c)
		kind, value := "put", keys.Escape(c.Value)
		switch c.Kind {
		case cell.Add:
			kind = "add"
		case cell.DeleteRow:
			kind = "delete-row"
		case cell.DeleteFamily:
			kind = "delete-family"
		case cell.DeleteCells:
			kind = "delete-cells"
			if _, until := c.Deleted(); until != cell.Forever {
				value = fmt.Sprint("until ", until)
			}
		}
		row, column := keys.Escape(c.Row), keys.Escape(c.Family)+":"+keys.Escape(c.Qualifier)
		in.either(map[string]any{"kind": kind, "key": row, "column": column, "timestamp": c.Timestamp, "value": value}, func() {
			in.printf("  %s  %s  %s  %d  %s\n", kind, keys.Bare(c.Row), formatColumn(keys.Escape(c.Family), c.Qualifier), c.Timestamp, value)
		})
	}
}
