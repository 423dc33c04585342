package world

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/storage/s3"
)

const (
	// bucketLatency is how long a request takes to reach a bucket.
	bucketLatency = 30 * time.Millisecond
	// bucketTimeout is that of package s3. It is shorter than Lateness, so a Late write lands after its caller has given up.
	bucketTimeout = 5 * time.Second
)

// BucketFault is what a bucket does with a request.
type BucketFault uint8

// The faults.
const (
	BucketWorks   BucketFault = iota
	BucketHangs               // It neither carries the request out nor answers.
	BucketRefuses             // As when it is full.
	BucketIsMute              // It carries the request out, and the answer is lost.
	BucketIsSlow              // It answers just in time, and a trial takes minutes, as over a narrow link.
)

// Bucket is an object store. It belongs to no world, so it outlives a site. Its objects are named by their URLs.
type Bucket struct {
	mu      sync.Mutex
	objects map[string][]byte
	times   map[string]time.Time // When each was last written.
	faults  []*func(what, name string) BucketFault
	written func(name string)
}

// NewBucket returns an empty bucket.
func NewBucket() *Bucket { return &Bucket{objects: map[string][]byte{}, times: map[string]time.Time{}} }

// Clone returns a bucket with the same objects, and no faults.
func (b *Bucket) Clone() *Bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	return &Bucket{objects: maps.Clone(b.objects), times: maps.Clone(b.times)}
}

// Objects returns those whose names have a prefix. Nobody may change their bytes.
func (b *Bucket) Objects(prefix string) map[string][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	found := map[string][]byte{}
	for name, data := range b.objects {
		if strings.HasPrefix(name, prefix) {
			found[name] = data
		}
	}
	return found
}

// Set replaces an object, or with nil deletes it.
func (b *Bucket) Set(name string, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects[name], b.times[name] = data, time.Now(); data == nil {
		delete(b.objects, name)
		delete(b.times, name)
	}
}

// AfterWrite has f called as soon as each object has been stored.
func (b *Bucket) AfterWrite(f func(name string)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.written = f
}

// Fail has f decide what becomes of each request, until stop is called. It is told the Step's What and On.
func (b *Bucket) Fail(f func(what, name string) BucketFault) (stop func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.faults = append(b.faults, &f)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.faults = slices.DeleteFunc(b.faults, func(other *func(string, string) BucketFault) bool { return other == &f })
	}
}

func (b *Bucket) fault(what, name string) (worst BucketFault) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.faults {
		worst = max(worst, (*f)(what, name))
	}
	return worst
}

// Open is an opener for s3.WithOpener, whose requests take no time and meet no fault.
func (b *Bucket) Open(url string) s3.Store { return store{bucket: b, prefix: url + "/"} }

// Opener returns the process's way to a bucket. Each request is a Step.
func (p *Process) Opener(b *Bucket) func(url string) s3.Store {
	return func(url string) s3.Store { return store{b, url + "/", p} }
}

type store struct {
	bucket  *Bucket
	prefix  string
	process *Process // May be nil.
}

func (s store) do(ctx context.Context, what, name string, request func()) error {
	p := s.process
	if p == nil {
		request()
		return nil
	}
	failure := errs.New(errs.Unreachable, "%s %s%s: the store does not answer", what, s.prefix, name)
	fate := p.step(Step{Host: p.host, What: what, On: s.prefix + name})
	if ctx.Err() != nil || fate == Lose || !p.host.world.await(p.ctx, p.host.awake) { // A process that wakes sends what it was about to.
		return failure
	}
	fault, delay := s.bucket.fault(what, s.prefix+name), bucketLatency
	if fault == BucketIsSlow {
		fault, delay = BucketWorks, bucketTimeout-time.Second
	}
	if fate == Late {
		delay += Lateness
	}
	arrived := make(chan struct{})
	time.AfterFunc(delay, func() {
		if fault == BucketWorks || fault == BucketIsMute {
			request()
		}
		if fault != BucketHangs {
			close(arrived)
		}
	})
	select {
	case <-arrived:
		if p.host.world.await(p.ctx, p.host.awake) && fault == BucketWorks {
			return nil
		}
	case <-time.After(bucketTimeout):
	case <-ctx.Done():
	}
	return failure
}

func (s store) Get(ctx context.Context, name string, off int64, n int) ([]byte, error) {
	var data []byte
	err := s.do(ctx, "bucket.get", name, func() {
		s.bucket.mu.Lock()
		defer s.bucket.mu.Unlock()
		data = s.bucket.objects[s.prefix+name]
	})
	if err != nil {
		return nil, err
	}
	if off < 0 {
		off = max(int64(len(data))+off, 0)
	}
	if off >= int64(len(data)) {
		return nil, errs.New(errs.NotFound, "there is no byte %d of %s%s", off, s.prefix, name)
	}
	return bytes.Clone(data[off:min(int(off)+n, len(data))]), nil
}

func (s store) ReadAt(ctx context.Context, name string, off int64, p []byte, verify func([]byte) error) error {
	data, err := s.Get(ctx, name, off, len(p))
	if errs.Is(err, errs.Unreachable) {
		return err
	}
	if copy(p, data) < len(p) || verify(p) != nil {
		return errs.New(errs.Corrupt, "%s%s does not yield %d sound bytes at offset %d", s.prefix, name, len(p), off)
	}
	return nil
}

func (s store) Page(ctx context.Context, folder, after string, limit int) (page []s3.Object, _ error) {
	var objects map[string][]byte
	if err := s.do(ctx, "bucket.list", folder, func() { objects = s.bucket.Objects(s.prefix + folder) }); err != nil {
		return nil, err
	}
	s.bucket.mu.Lock()
	defer s.bucket.mu.Unlock()
	for _, url := range slices.Sorted(maps.Keys(objects)) {
		if name := strings.TrimPrefix(url, s.prefix+folder); name > after && len(page) < limit {
			page = append(page, s3.Object{Name: name, Bytes: int64(len(objects[url])), Written: s.bucket.times[url]})
		}
	}
	return page, nil
}

func (s store) Delete(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return s.do(ctx, "bucket.delete", names[0], func() {
		for _, name := range names {
			s.bucket.Set(s.prefix+name, nil)
		}
	})
}

func (store) Unfinished(context.Context) (map[string]string, error) { return nil, nil }
func (store) Abort(context.Context, string, string) error           { return nil }
func (store) Refusal() error                                        { return nil }

func (s store) Try(ctx context.Context) error {
	if s.bucket.fault("bucket.try", s.prefix) == BucketIsSlow {
		return backoff.Sleep(ctx, 2*time.Minute)
	}
	return backoff.Sleep(ctx, bucketLatency)
}

func (s store) Create(ctx context.Context, name string) s3.Writer {
	return &upload{store: s, ctx: ctx, name: name}
}

type upload struct {
	bytes.Buffer
	store store
	ctx   context.Context
	name  string
}

func (*upload) Close() {}

func (u *upload) Finish() error {
	return u.store.do(u.ctx, "bucket.put", u.name, func() {
		b, name := u.store.bucket, u.store.prefix+u.name
		b.mu.Lock()
		b.objects[name], b.times[name] = u.Bytes(), time.Now()
		written := b.written
		b.mu.Unlock()
		if written != nil {
			written(name)
		}
	})
}
