package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/terntables/tern/internal/base/atomicfile"
)

// converts reports whether the export's file is made at the end, from compressed lines.
func (ex *Export) converts() bool { return ex.Format == Parquet || ex.Wide && ex.Format == CSV }

func (ex *Export) makePacker() (err error) {
	ex.packer, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(ex.Workers), zstd.WithWindowSize(chunkBytes))
	return err
}

// convert writes the export from its compressed lines.
func (ex *Export) convert(ctx context.Context, out io.Writer, packed *os.File) error {
	ex.Converting.Store(true)
	lines, err := zstd.NewReader(io.NewSectionReader(packed, 0, math.MaxInt64))
	if err != nil {
		return err
	}
	defer lines.Close()
	switch {
	case ex.Format == CSV:
		return writeWideCSV(io.MultiWriter(out, escapeWatcher{ex}), lines, ex.columns)
	case ex.Wide:
		return wideLayout(ex.columns).write(ctx, out, lines)
	}
	return cellLayout().write(ctx, out, lines)
}

// convertToFile needs the lock of packed.
func (ex *Export) convertToFile(ctx context.Context, path string, packed *os.File) error {
	draft, err := os.Create(packed.Name() + ".new")
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = draft.Close() })() // The next write then fails.
	if err := cmp.Or(ex.convert(ctx, draft, packed), draft.Sync(), draft.Close()); err != nil {
		return errors.Join(cmp.Or(context.Cause(ctx), err), os.Remove(draft.Name()))
	}
	return atomicfile.Rename(draft.Name(), path)
}

// convertLater is for a stream whose header is known only once all lines have been written.
func (ex *Export) convertLater(ctx context.Context, out io.Writer, writeLines func(io.Writer) error) error {
	packed, err := namelessFile()
	if err != nil {
		return fmt.Errorf("keeping the lines in a temporary file (TMPDIR says where): %w", err)
	}
	defer func() { _ = packed.Close() }()
	if err := ex.makePacker(); err != nil {
		return err
	}
	if err := writeLines(packed); err != nil {
		return err
	}
	return ex.convert(ctx, out, packed)
}

func namelessFile() (*os.File, error) {
	file, err := os.CreateTemp("", "tern-export-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
