package files

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// offsiteStores are the off-site copies that a client has opened. Each has its own connections.
type offsiteStores struct {
	byURL    sync.Map
	byVolume sync.Map
	read     atomic.Bool // Some file has been read from one.
}

// OffsiteName returns the name of a sorted file in an off-site copy. It has no volume, since a restore gives the file another.
func OffsiteName(f ids.File) string { return fmt.Sprintf("files/%d-%d", f.Writer, f.Seq) }

// OffsiteStore opens the off-site copy at a URL.
func (c *Client) OffsiteStore(url string) (s3.Store, error) {
	store, known := c.offsite.byURL.Load(url)
	if !known {
		opened, err := s3.OpenStore(c.ctx, url)
		if err != nil {
			return nil, err
		}
		store, _ = c.offsite.byURL.LoadOrStore(url, opened)
	}
	return store.(s3.Store), nil
}

// objectOf returns where a file is whose volume is InBucket.
func (c *Client) objectOf(ctx context.Context, f ids.File) (_ s3.Store, name string, _ error) {
	if !f.Volume.Offsite() {
		bucket, err := c.knownBucket()
		if err != nil {
			return nil, "", err
		}
		return bucket.objects, objectName(f), nil
	}
	if store, known := c.offsite.byVolume.Load(f.Volume); known {
		return store.(s3.Store), OffsiteName(f), nil
	}
	source, err := c.registry.Source(ctx, f.Volume)
	if err != nil {
		return nil, "", errs.New(errs.Unreachable, "the masters have not told of the off-site copy that has file %v: %w", f, err)
	}
	store, err := c.OffsiteStore(source.URL)
	if err != nil {
		return nil, "", errs.New(errs.Unreachable, "the off-site copy that has file %v cannot be opened: %w", f, err)
	}
	c.offsite.byVolume.Store(f.Volume, store)
	c.offsite.read.Store(true)
	return store, OffsiteName(f), nil
}

// ObjectReader reads an object that should exist. A read of bytes that it lacks altogether fails with errs.Corrupt.
func ObjectReader(ctx context.Context, store s3.Store, name string) io.ReaderAt {
	return storerpc.ReaderFunc(func(p []byte, off int64) (int, error) {
		data, err := store.Get(ctx, name, off, len(p))
		if errs.Is(err, errs.NotFound) {
			err = errs.New(errs.Corrupt, "%w", err)
		}
		return copy(p, data), err
	})
}

// Copies returns a reader of each copy of a sorted file, in the order to try them. They are for storefmt.CopySorted.
func (c *Client) Copies(ctx context.Context, f ids.File) (copies []io.ReaderAt, _ error) {
	if f.Volume.InBucket() {
		store, name, err := c.objectOf(ctx, f)
		if err != nil {
			return nil, err
		}
		return append(copies, ObjectReader(ctx, store, name)), nil
	}
	volume, err := c.Volume(ctx, f.Volume)
	if err != nil {
		return nil, err
	}
	for _, n := range readOrder(volume.Keepers(), f) {
		copies = append(copies, storerpc.Reader(ctx, c.pool, n.Node, storefmt.Sorted(f)))
	}
	return copies, nil
}
