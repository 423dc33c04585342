// This file is where the copies of backups are kept: a folder on this machine, or a bucket.

package cli

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/archive"
	"github.com/terntables/tern/internal/storage/s3"
)

// bucketTimeout is how long a bucket that has been working may then be away.
const bucketTimeout = time.Minute

// openPlace takes the path of a folder, or the URL of a bucket.
func openPlace(where string) (archive.SharedPlace, error) {
	if !strings.Contains(where, "://") {
		if scheme, _, found := strings.Cut(where, ":"); where == "" || found && slices.Contains([]string{"s3", "http", "https"}, strings.ToLower(scheme)) {
			return nil, fmt.Errorf("'%s' names no place: give a folder, or s3://BUCKET/PREFIX, or https://HOST/BUCKET/PREFIX", where)
		}
		return folderPlace(where), nil
	}
	bucket, err := s3.Open(where)
	return &bucketPlace{Bucket: bucket}, err
}

// folderPlace is the path of a folder, which is made when it is first written to.
type folderPlace string

func (dir folderPlace) Get(_ context.Context, name string, limit int) ([]byte, error) {
	f, err := os.Open(filepath.Join(string(dir), name))
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	return io.ReadAll(io.LimitReader(f, int64(limit)))
}

func (dir folderPlace) Put(_ context.Context, name string, data []byte) error {
	return dir.store(atomicfile.WriteShared, name, data)
}

func (dir folderPlace) PutNew(_ context.Context, name string, data []byte) error {
	return dir.store(atomicfile.WriteNew, name, data)
}

func (dir folderPlace) store(write func(string, []byte, fs.FileMode) error, name string, data []byte) error {
	path := filepath.Join(string(dir), name)
	if err := atomicfile.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return write(path, data, 0o666)
}

// bucketPlace waits out a failure only once the bucket has answered: before that, the
// likeliest cause is a wrong name or key.
type bucketPlace struct {
	*s3.Bucket
	answered atomic.Bool
}

func (b *bucketPlace) Get(ctx context.Context, name string, limit int) (data []byte, err error) {
	err = b.patiently(ctx, func() error { data, err = b.Bucket.Get(ctx, name, 0, limit); return err })
	if errs.Is(err, errs.NotFound) {
		err = fs.ErrNotExist
	}
	return data, err
}

func (b *bucketPlace) Put(ctx context.Context, name string, data []byte) error {
	return b.store(ctx, b.Bucket.Put, name, data)
}

func (b *bucketPlace) PutNew(ctx context.Context, name string, data []byte) error {
	return b.store(ctx, b.Bucket.PutNew, name, data)
}

func (b *bucketPlace) store(ctx context.Context, put func(context.Context, string, []byte) error, name string, data []byte) error {
	return b.patiently(ctx, func() error {
		if err := put(ctx, name, data); err != nil || len(data) == 0 {
			return err
		}
		return b.ReadBack(ctx, name, int64(len(data)), data)
	})
}

func (b *bucketPlace) patiently(ctx context.Context, request func() error) error {
	began := time.Now()
	away := func(err error) bool { return errs.Is(err, errs.Unreachable) }
	worthWaiting := func(err error) bool { return away(err) && b.answered.Load() && time.Since(began) <= bucketTimeout }
	err := backoff.While(ctx, worthWaiting, request)
	if !away(err) {
		b.answered.Store(true)
	}
	return err
}
