package files

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// firstSeqsInBucket is how many Seqs an incarnation may begin with, in a cluster that has a bucket.
const firstSeqsInBucket = 1 << 48

// Creator names the files of one incarnation, which must have no other. It is
// safe for concurrent use.
type Creator struct {
	client      *Client
	incarnation ids.Incarnation
	first       uint64

	mu   sync.Mutex // Guards the fields below.
	next uint64
	open map[uint64]struct{} // The Seqs of sorted files that are not yet released.
}

// NewCreator returns the Creator of an incarnation.
func (c *Client) NewCreator(incarnation ids.Incarnation) *Creator {
	first := uint64(1)
	if c.BucketURL() != "" { // A copy of the cluster gives out the same incarnations, and must not overwrite this one's files.
		first += rand.N[uint64](firstSeqsInBucket)
	}
	return &Creator{client: c, incarnation: incarnation, first: first, next: first, open: map[uint64]struct{}{}}
}

// NewOffsiteCreator is NewCreator for a cluster that has an off-site copy, in which its files' names must be as unique as in a bucket.
func (c *Client) NewOffsiteCreator(incarnation ids.Incarnation) *Creator {
	creator := c.NewCreator(incarnation)
	creator.first = 1 + rand.N[uint64](firstSeqsInBucket)
	creator.next = creator.first
	return creator
}

// NameSegment returns a name with a Seq above all earlier ones.
func (c *Creator) NameSegment(volume ids.Volume) ids.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.name(volume)
}

func (c *Creator) name(volume ids.Volume) ids.File {
	c.next++
	return ids.File{Volume: volume, Writer: c.incarnation, Seq: c.next - 1}
}

// Create begins a sorted file: in the cluster's bucket if it has one, unless the file
// has storerpc.SystemPriority. The end of ctx fails the Writer, unless Finish has returned.
func (c *Creator) Create(ctx context.Context, priority storerpc.Priority) (*Writer, error) {
	bucket, err := c.client.Bucket()
	if priority == storerpc.SystemPriority || bucket == nil && err == nil {
		return c.CreateOnNodes(ctx, priority)
	}
	if err := c.Refusal(); err != nil {
		return nil, err
	}
	w := c.begin(ids.FirstInBucket + rand.N[ids.Volume](ids.VolumesInBucket))
	w.sink = bucket.objects.Upload(ctx, objectName(w.name))
	return w, nil
}

// HasBucket reports whether the cluster is known to have a bucket. It then has one for good.
func (c *Creator) HasBucket() bool { return c.client.BucketURL() != "" }

// Refusal returns why Create is bound to fail for a file that lacks storerpc.SystemPriority, or nil.
func (c *Creator) Refusal() error {
	bucket, err := c.client.Bucket()
	if bucket == nil {
		return err
	}
	return bucket.objects.Refusal()
}

// CreateOnNodes is Create without the bucket. It waits for a volume if there is none.
func (c *Creator) CreateOnNodes(ctx context.Context, priority storerpc.Priority) (*Writer, error) {
	volume, err := c.client.Pick(ctx)
	if err != nil {
		return nil, err
	}
	w := c.begin(volume.ID)
	w.sink = c.client.newCopies(ctx, volume, w.name, priority)
	return w, nil
}

func (c *Creator) begin(volume ids.Volume) *Writer {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := &Writer{creator: c, name: c.name(volume)}
	c.open[w.name.Seq] = struct{}{}
	return w
}

// First returns the Seq of the first name that it gives out.
func (c *Creator) First() uint64 { return c.first }

// Writing tells which files may yet enter the catalog: those with a Seq of next or
// more, and those in open, which is sorted.
func (c *Creator) Writing() (next uint64, open []uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next, slices.Sorted(maps.Keys(c.open))
}

// Writer writes one sorted file, from one goroutine. After an error it is of no
// more use: release it and create another.
type Writer struct {
	creator *Creator
	name    ids.File
	digest  storefmt.Digest
	sink    sink
}

// sink is where the bytes of one file go.
type sink interface {
	io.Writer
	Finish() error
	Close() // Gives the file up, unless it is finished.
}

// Name returns the file's name.
func (w *Writer) Name() ids.File { return w.name }

// Size returns how many bytes have been written.
func (w *Writer) Size() int64 { return w.digest.Bytes }

// Write implements io.Writer.
func (w *Writer) Write(p []byte) (int, error) {
	w.digest.Add(p)
	return w.sink.Write(p)
}

// Finish returns once the file is durable.
func (w *Writer) Finish() error {
	if _, err := w.sink.Write(w.digest.Trailer(w.name)); err != nil {
		return err
	}
	return w.sink.Finish()
}

// ReadBack downloads a finished file from the bucket, and checks its name, length and checksum.
func (w *Writer) ReadBack(ctx context.Context) error {
	return w.creator.client.VerifyInBucket(ctx, w.name)
}

// Release must always be called: once the catalog names the file, or is certain
// never to. Until then the collector leaves it alone.
func (w *Writer) Release() {
	w.sink.Close()
	w.creator.mu.Lock()
	defer w.creator.mu.Unlock()
	delete(w.creator.open, w.name.Seq)
}
