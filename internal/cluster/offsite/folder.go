package offsite

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/s3"
)

const (
	// CallsAtOnce bounds one node's small requests to a folder.
	CallsAtOnce = 32
	// An object of unknown size is read in pieces that grow between these sizes, since a request's deadline goes by what it asks for.
	firstReadBytes, lastReadBytes = 512 << 10, 8 << 20
	pageNames                     = 1000
)

// Folder is one cluster's copy. Its methods fail with errs.Corrupt if an object is damaged, or is missing and should not be.
type Folder struct {
	URL string
	s3.Store
}

// Open sends nothing.
func Open(fc *files.Client, url string) (Folder, error) {
	store, err := fc.OffsiteStore(url)
	return Folder{url, store}, err
}

// Write returns once the store has shown that it has the object.
func (f Folder) Write(ctx context.Context, name string, object []byte) error {
	w := f.Create(ctx, name)
	defer w.Close()
	if _, err := w.Write(object); err != nil {
		return err
	}
	return w.Finish()
}

// Has reports whether there is such an object.
func (f Folder) Has(ctx context.Context, name string) (bool, error) {
	_, err := f.Get(ctx, name, 0, 1)
	if errs.Is(err, errs.NotFound) {
		return false, nil
	}
	return err == nil, err
}

// Require fails unless there is such an object.
func (f Folder) Require(ctx context.Context, name string) error {
	_, err := f.Get(ctx, name, 0, 1)
	return f.blame(name, err)
}

func (f Folder) read(ctx context.Context, name string) (object []byte, _ error) {
	for n := firstReadBytes; ; n = lastReadBytes {
		piece, err := f.Get(ctx, name, int64(len(object)), n)
		if errs.Is(err, errs.NotFound) && len(object) > 0 {
			return object, nil // If that was not its end, its checksum will say so.
		}
		object = append(object, piece...)
		if err != nil || len(piece) < n {
			return object, f.blame(name, err)
		}
	}
}

// errAnothers is for an object that is sound in itself, as after it was put back under the wrong name.
var errAnothers = errs.New(errs.Corrupt, "it has the bytes of another object")

// blame says which object is missing or damaged.
func (f Folder) blame(name string, err error) error {
	switch {
	case errs.Is(err, errs.NotFound):
		return errs.New(errs.Corrupt, "the object %s/%s is missing", f.URL, name)
	case errs.Is(err, errs.Corrupt):
		return fmt.Errorf("the object %s/%s is damaged: %w", f.URL, name, err)
	}
	return err
}

func load[T Point | Part](ctx context.Context, f Folder, name string) (*T, error) {
	object, err := f.read(ctx, name)
	if err != nil {
		return nil, err
	}
	v, err := Decode[T](object)
	return v, f.blame(name, err)
}

// Point reads a point, or a pin.
func (f Folder) Point(ctx context.Context, name string) (*Point, error) {
	return f.copyOf(ctx, name, name)
}

// Pinned reads the point that a source has pinned.
func (f Folder) Pinned(ctx context.Context, source registry.Source) (*Point, error) {
	return f.copyOf(ctx, source.Pin, source.Original)
}

// copyOf reads an object that must have the bytes of an original.
func (f Folder) copyOf(ctx context.Context, name, original string) (*Point, error) {
	point, err := load[Point](ctx, f, name)
	if err != nil {
		return nil, err
	}
	return point, f.blame(name, point.requireName(original))
}

// Part reads a part, and sees that it has all the log that its tablets need.
func (f Folder) Part(ctx context.Context, name Object) (*Part, error) {
	part, err := load[Part](ctx, f, name.String())
	if err != nil {
		return nil, err
	}
	if part.Seq != 0 && part.Seq != name.Seq {
		return nil, f.blame(name.String(), errAnothers)
	}
	reached := part.Through
	for i := range part.Tablets {
		reached = min(reached, part.Tablets[i].After)
	}
	for _, c := range part.Log {
		if c.First <= reached+1 {
			reached = max(reached, c.Last)
		}
	}
	if reached < part.Through {
		return nil, f.blame(name.String(), errs.New(errs.Corrupt, "its log lacks record %d", reached+1))
	}
	return part, nil
}

// Rows reads the rows of some tablets. It calls each, from several goroutines, with the indexes and the rows of those in one object.
func (f Folder) Rows(ctx context.Context, tablets []*Tablet, each func(ctx context.Context, indexes []int, rows []catalog.Row) error) error {
	byPack := map[Object][]int{}
	for i, t := range tablets {
		byPack[t.Row.Pack] = append(byPack[t.Row.Pack], i)
	}
	decoding := make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)) // A master's etcd needs the other cores.
	return parallel.Try(ctx, CallsAtOnce, slices.Collect(maps.Values(byPack)), func(ctx context.Context, indexes []int) error {
		first := tablets[indexes[0]]
		from, to := first.Row.Offset, uint32(0)
		for _, i := range indexes {
			from, to = min(from, tablets[i].Row.Offset), max(to, tablets[i].Row.Offset+tablets[i].Row.Length)
		}
		data, err := f.Get(ctx, first.Row.Pack.String(), int64(from), int(to-from))
		if err != nil {
			return first.Span.Explain(f.blame(first.Row.Pack.String(), err))
		}
		decoding <- struct{}{}
		rows := make([]catalog.Row, len(indexes))
		for k := 0; k < len(rows) && err == nil; k++ {
			t := tablets[indexes[k]]
			rows[k], err = t.decodeRow(data[min(int(t.Row.Offset-from), len(data)):])
			err = t.Span.Explain(f.blame(t.Row.Pack.String(), err))
		}
		<-decoding
		if err != nil {
			return err
		}
		return each(ctx, indexes, rows)
	})
}

// decodeRow takes bytes that begin with the tablet's row.
func (t *Tablet) decodeRow(data []byte) (catalog.Row, error) {
	if len(data) < int(t.Row.Length) || checksum(data[:t.Row.Length]) != t.Row.Sum {
		return catalog.Row{}, errs.New(errs.Corrupt, "the checksum of a row is wrong")
	}
	row, err := catalog.Decode[catalog.Row](data[:t.Row.Length])
	if err == nil && (row.Table != t.Span.Table || !row.Range.Equal(t.Span.Range) || !row.Contents.Valid()) {
		err = errs.New(errs.Corrupt, "it has the row of another tablet")
	}
	return row, err
}

// Explain adds the keys to an error about them.
func (s Span) Explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the keys %v: %w", s.Range, err)
}

// list yields the objects in a folder within f, in order. Their names lack that folder's.
func (f Folder) list(ctx context.Context, folder string, firstPage int) iter.Seq2[s3.Object, error] {
	return func(yield func(s3.Object, error) bool) {
		for after, limit := "", firstPage; ; limit = pageNames {
			page, err := f.Page(ctx, folder, after, limit)
			if err != nil {
				yield(s3.Object{}, err)
				return
			}
			for _, o := range page {
				if after = o.Name; !yield(o, nil) {
					return
				}
			}
			if len(page) < limit {
				return
			}
		}
	}
}

// Objects lists all that servers have uploaded.
func (f Folder) Objects(ctx context.Context) (map[Object]bool, error) {
	objects := map[Object]bool{}
	return objects, f.eachObject(ctx, func(o Object, _ time.Time) { objects[o] = true })
}

func (f Folder) eachObject(ctx context.Context, visit func(o Object, written time.Time)) error {
	for _, folder := range folders {
		for listed, err := range f.list(ctx, folder, pageNames) {
			if err != nil {
				return err
			}
			if o, ok := ParseObject(folder + listed.Name); ok {
				visit(o, listed.Written)
			}
		}
	}
	return nil
}
