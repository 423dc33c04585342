package s3

import (
	"context"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

// Store is what an off-site copy needs of a Bucket. The simulation has its own.
type Store interface {
	Get(ctx context.Context, name string, off int64, n int) ([]byte, error)
	ReadAt(ctx context.Context, name string, off int64, p []byte, verify func([]byte) error) error
	Create(ctx context.Context, name string) Writer
	Page(ctx context.Context, folder, after string, limit int) ([]Object, error)
	Delete(ctx context.Context, names []string) error
	Unfinished(ctx context.Context) (map[string]string, error)
	Abort(ctx context.Context, name, id string) error
	Try(ctx context.Context) error
	Refusal() error
}

// Writer is an Upload.
type Writer interface {
	io.Writer
	Finish() error
	Close()
}

type openerKey struct{}

// WithOpener returns a context in which OpenStore calls open.
func WithOpener(ctx context.Context, open func(url string) Store) context.Context {
	return context.WithValue(ctx, openerKey{}, open)
}

// OpenStore is Open, unless the context has an opener.
func OpenStore(ctx context.Context, url string) (Store, error) {
	if open, ok := ctx.Value(openerKey{}).(func(string) Store); ok {
		return open(url), nil
	}
	b, err := Open(url)
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Create is Upload.
func (b *Bucket) Create(ctx context.Context, name string) Writer { return b.Upload(ctx, name) }

// Page returns, in order, the first objects in a folder whose names come after a string. It returns fewer than limit only at the end.
// The folder is any prefix, and the names are without it.
// The string must not be a subfolder's name less its slash, since SeaweedFS would pass over that subfolder.
func (b *Bucket) Page(ctx context.Context, folder, after string, limit int) (page []Object, err error) {
	prefix := b.prefix + folder
	options := minio.ListObjectsOptions{Prefix: prefix, StartAfter: prefix + after, Recursive: true, MaxKeys: limit}
	err = b.reads.pass(ctx, large, func(ctx context.Context) error {
		for o := range b.core.ListObjectsIter(ctx, b.name, options) {
			name := strings.TrimPrefix(o.Key, prefix)
			if o.Err != nil {
				return o.Err
			} else if len(page) > 0 && name <= page[len(page)-1].Name { // The store may have made several answers of it.
				return errDisorder
			}
			if page = append(page, Object{name, o.Size, o.LastModified}); len(page) == limit {
				return nil
			}
		}
		return ctx.Err()
	})
	return page, b.explain("listing", folder, err)
}
