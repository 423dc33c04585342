package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// The object that holds a registry.Mark.
const (
	markName     = "mark"
	markFormat   = "tern-mark 1 %d %s\n"
	maxMarkBytes = 256
)

// The object in which a cluster that may be a copy names its timeline.
const (
	noticeName   = "copy"
	noticeFormat = "tern-copy 1 %x\n"
)

// The object by which a cluster that has found another's mark stops that one's deletes. Two exact clones have all their names in common, so it names nobody.
const (
	rivalName = "rival"
	rivalText = "tern-rival 1\n"
	roomName  = "room" // The same under a name that means nothing, to see that there is room for it.
)

// ErrMayBeCopy says that the cluster must neither mark its bucket nor delete there, until ClaimBucket.
var ErrMayBeCopy = errors.New("nothing is deleted from the bucket")

// ErrUnmarked is the ErrMayBeCopy of a bucket that takes no writes, in which two clones cannot hear of each other.
var ErrUnmarked = fmt.Errorf("%w while it takes no writes", ErrMayBeCopy)

// Bucket is the sorted files that a cluster keeps in an object store.
//
// The store knows nothing of fences, so a server that has been replaced can go on
// uploading. That does no harm: no name is used twice, a file counts only once a
// conditional write has put it in the catalog, and the collector finds the rest.
type Bucket struct{ objects *s3.Bucket }

func objectName(f ids.File) string { return storefmt.Sorted(f).String() }

// BucketFailing is s3.Bucket.Failing for the cluster's. Nothing fails if there is none.
func (c *Client) BucketFailing() (reads, writes bool) {
	b, err := c.Bucket()
	if b == nil {
		return err != nil, err != nil
	}
	return b.objects.Failing()
}

// ProbeBucket is s3.Bucket.Probe, likewise.
func (c *Client) ProbeBucket(ctx context.Context) (reads, writes bool) {
	b, err := c.Bucket()
	if b == nil {
		return err != nil, err != nil
	}
	return b.objects.Probe(ctx)
}

// AdoptBucket has the cluster keep its sorted files under a URL from now on. It fails
// with a Final error if the cluster has another bucket, or this one is new and does not
// work: a slip must not be recorded for good.
func AdoptBucket(ctx context.Context, reg *registry.Registry, url string) error {
	if _, err := s3.Open(url); err != nil {
		return err
	}
	cluster, err := reg.ClusterID(ctx)
	if err != nil {
		return err
	}
	// Clusters that are given the same URL must not collect each other's files.
	url = strings.TrimRight(url, "/") + "/" + cluster
	for {
		switch recorded, err := reg.Bucket(ctx); {
		case err != nil || recorded == url:
			return err
		case recorded != "":
			return errs.New(errs.Precondition, "the cluster keeps its files under %s, which cannot change: name that bucket, or none", recorded)
		}
		objects, err := s3.Open(url)
		if err == nil {
			err = objects.Try(ctx)
		}
		if err != nil {
			return errs.New(errs.Precondition, "the bucket must exist, and work the first time that it is named: %w", err)
		}
		if err := reg.ProposeBucket(ctx, url); err != nil {
			return err
		}
	}
}

// MarkBucket fails with errs.Precondition if another cluster uses this one's folder in
// the bucket, as one does that was started from a copy of its disks. Each would take
// the other's files for garbage. It fails with ErrMayBeCopy until it is known which is the copy,
// and with ErrUnmarked if the mark, or an objection to it, could not arrive.
func (c *Client) MarkBucket(ctx context.Context) error {
	b, err := c.Bucket()
	if b == nil {
		return err
	}
	found, err := b.mark(ctx)
	if err != nil {
		return err
	}
	err = c.checkMark(ctx, b, found)
	if err == nil {
		if err := c.checkOwner(ctx, b); err != nil {
			return err
		}
		if err := b.checkRival(ctx, found); err != nil {
			return err
		}
		err = c.leaveMark(ctx, b, found)
	}
	if errs.Is(err, errs.Precondition) {
		return fmt.Errorf("%v is not this cluster's alone: %w. One of the two was started from a copy of the other's folders. "+
			"If the other is gone for good, delete the object %q there, and its newer files will be collected", b.objects, err, markName)
	}
	return err
}

// leaveMark first sees that the store takes a new object, as an objection is. One that is full may still replace an old one.
// Until then no mark but the first is recorded: a cluster whose count has run ahead would take a clone's mark for an old one of its own.
func (c *Client) leaveMark(ctx context.Context, b *Bucket, found registry.Mark) error {
	refusal := b.objects.Put(ctx, roomName, []byte(rivalText))
	if refusal == nil {
		defer func() { _ = b.objects.Delete(ctx, []string{roomName}) }() // If this fails, the next round tries again.
	}
	if refusal == nil || found == (registry.Mark{}) {
		next, err := c.registry.NextMark(ctx, found)
		if err != nil {
			return err
		}
		refusal = cmp.Or(refusal, b.objects.Put(ctx, markName, fmt.Appendf(nil, markFormat, next.Count, next.Token)))
	}
	if refusal != nil {
		return fmt.Errorf("%w, since a clone of this cluster could not object (%s). If it is full, give it room. "+
			"Or, if no other cluster will ever need its files, run tern confirm-recovery --claim-bucket", ErrUnmarked, refusal.Error())
	}
	return nil
}

// WatchBucket is the part of MarkBucket by which a cluster that is running keeps a clone from deleting its files. Failures are left for MarkBucket to report.
func (c *Client) WatchBucket(ctx context.Context) {
	if b, _ := c.Bucket(); b != nil {
		if found, err := b.mark(ctx); err == nil {
			_ = c.checkMark(ctx, b, found)
		}
	}
}

// CheckVersioning is that of s3.Bucket. Each mark deletes an object, so it tells before there is any garbage.
func (c *Client) CheckVersioning(ctx context.Context) error {
	if b, _ := c.Bucket(); b != nil {
		return b.objects.CheckVersioning(ctx)
	}
	return nil
}

// mark returns the one in the bucket, or zero.
func (b *Bucket) mark(ctx context.Context) (found registry.Mark, _ error) {
	text, err := b.objects.Get(ctx, markName, 0, maxMarkBytes)
	if errs.Is(err, errs.NotFound) {
		return found, nil
	} else if err != nil {
		return found, err
	}
	if _, err := fmt.Sscanf(string(text), markFormat, &found.Count, &found.Token); err != nil {
		return found, errs.New(errs.Corrupt, "%v/%s is damaged, or of a later version: %w", b.objects, markName, err)
	}
	return found, nil
}

// checkMark objects to another cluster's mark, unless this one may well be the copy. To have marked first does not make the other the original.
func (c *Client) checkMark(ctx context.Context, b *Bucket, found registry.Mark) error {
	err := c.registry.CheckMark(ctx, found)
	if errs.Is(err, errs.Precondition) {
		if home, failure := c.registry.Home(ctx); failure == nil && home.Owns {
			_ = b.objects.Put(ctx, rivalName, []byte(rivalText)) // If this fails, the next look tries again.
		}
	}
	return err
}

// checkRival fails with ErrMayBeCopy if another cluster has objected to this one's marks.
func (b *Bucket) checkRival(ctx context.Context, found registry.Mark) error {
	switch _, err := b.objects.Get(ctx, rivalName, 0, maxMarkBytes); {
	case errs.Is(err, errs.NotFound):
		return nil
	case err != nil:
		return err
	case found == registry.Mark{}: // A person has deleted the mark, which says that the other cluster is gone.
		return b.objects.Delete(ctx, []string{rivalName})
	}
	return fmt.Errorf("%w, since another cluster has run with %v from what seem to be the same machines and folders. One of the two is a clone. "+
		"If this is, stop it. If the other is stopped for good, run tern confirm-recovery --claim-bucket", ErrMayBeCopy, b.objects)
}

// checkOwner fails with ErrMayBeCopy in a cluster whose masters are all in new places. That one leaves a notice,
// which stops the cluster in the old places too: the new one may have replaced it, and have files that it does not know.
func (c *Client) checkOwner(ctx context.Context, b *Bucket) error {
	// The notice is read first, so that the history is late enough to have it, if it is this cluster's.
	copied, err := b.notice(ctx)
	if err != nil {
		return err
	}
	home, err := c.registry.Home(ctx)
	if err != nil {
		return err
	}
	switch {
	case !home.Owns:
		if copied != home.Current { // If this fails, the next round tries again.
			_ = b.objects.Put(ctx, noticeName, fmt.Appendf(nil, noticeFormat, uint64(home.Current)))
		}
		return fmt.Errorf("%w, since no master is known to be on the machine and in the folder where it last ran, so this may be a copy of a cluster. "+
			"If it is, stop it. If no other cluster will ever need the files in %v, run tern confirm-recovery --claim-bucket", ErrMayBeCopy, b.objects)
	case home.Foreign(copied):
		return fmt.Errorf("%w, since a copy of this cluster has been started with %v. If that one has replaced this one, stop this one. "+
			"If it is stopped for good, run tern confirm-recovery --claim-bucket", ErrMayBeCopy, b.objects)
	case copied != 0: // It is this cluster's own, or has been dealt with. A copy that still runs leaves it again.
		_ = b.objects.Delete(ctx, []string{noticeName})
	}
	return nil
}

// notice returns the timeline of the last cluster that has said that it may be a copy, or zero.
func (b *Bucket) notice(ctx context.Context) (copied timeline.ID, _ error) {
	text, err := b.objects.Get(ctx, noticeName, 0, maxMarkBytes)
	if errs.Is(err, errs.NotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(text), noticeFormat, &copied); err != nil {
		return 0, errs.New(errs.Corrupt, "%v/%s is damaged, or of a later version: %w", b.objects, noticeName, err)
	}
	return copied, nil
}

// ClaimBucket records a person's word that no other cluster needs the files in the bucket.
func (c *Client) ClaimBucket(ctx context.Context) error {
	b, _ := c.Bucket()
	var copied timeline.ID
	if b != nil { // If the store is away, the person is asked again about a notice there.
		copied, _ = b.notice(ctx)
		_ = b.objects.Delete(ctx, []string{rivalName})
	}
	return backoff.Insist(ctx, func() error {
		home, err := c.registry.Home(ctx)
		if err != nil {
			return err
		}
		return c.registry.ClaimBucket(ctx, home, copied)
	})
}

func (c *Client) followBucket(ctx context.Context) (err error) {
	c.bucketURL, err = c.registry.MirrorBucket(ctx)
	c.openBucket = sync.OnceValues(func() (*Bucket, error) {
		objects, err := s3.Open(c.BucketURL())
		if err != nil {
			return nil, errs.New(errs.Unreachable, "the cluster's bucket cannot be opened: %w", err)
		}
		return &Bucket{objects}, nil
	})
	return err
}

// BucketURL returns where Bucket is, or "".
func (c *Client) BucketURL() string { return cmp.Or(c.bucketURL.All()...) }

// Bucket returns nil if the cluster has none, or the client has yet to hear of it. A
// file's name says where it is, so one that goes to storage nodes meanwhile is not lost.
func (c *Client) Bucket() (*Bucket, error) {
	if c.BucketURL() == "" {
		return nil, nil
	}
	return c.openBucket()
}

// knownBucket is Bucket for a caller that has the name of a file in it.
func (c *Client) knownBucket() (*Bucket, error) {
	bucket, err := c.Bucket()
	if bucket == nil && err == nil {
		err = errs.New(errs.Unreachable, "the masters have not told of the cluster's bucket")
	}
	return bucket, err
}

// VerifyInBucket reads a file through. The error is errs.Corrupt if it is damaged or missing.
func (c *Client) VerifyInBucket(ctx context.Context, f ids.File) error {
	copies, err := c.Copies(ctx, f)
	if err != nil {
		return err
	}
	err = storefmt.CopySorted(io.Discard, copies[0], f)
	if err != nil && f.Volume.Offsite() {
		return fmt.Errorf("%s in the off-site copy: %w", OffsiteName(f), err)
	}
	return err
}

// List returns the sizes of the files in some volumes that pass a test. One whose upload is under way,
// or was given up, has a size of zero. Objects that are no sorted files are left out.
func (b *Bucket) List(ctx context.Context, first, last ids.Volume, keep func(ids.File, int64) bool) (map[ids.File]int64, error) {
	unfinished, err := b.objects.Unfinished(ctx)
	if err != nil {
		return nil, err
	}
	sizes := map[ids.File]int64{}
	add := func(object string, bytes int64) (beyond bool) {
		name, ok := storefmt.ParseName(object)
		ok = ok && !name.Segment && name.File.Volume.InBucket()
		if ok && name.File.Volume >= first && name.File.Volume <= last && keep(name.File, bytes) {
			sizes[name.File] = bytes
		}
		return ok && name.File.Volume > last
	}
	for _, name := range unfinished {
		add(name, 0)
	}
	for object, err := range b.objects.List(ctx, fmt.Sprint(first)) {
		if err != nil {
			return nil, err
		}
		if add(object.Name, object.Bytes) {
			break
		}
	}
	return sizes, nil
}

// Delete removes files, and what their uploads have left.
func (b *Bucket) Delete(ctx context.Context, doomed []ids.File) error {
	names := make([]string, len(doomed))
	for i, f := range doomed {
		names[i] = objectName(f)
	}
	slices.Sort(names)
	unfinished, err := b.objects.Unfinished(ctx)
	for id, name := range unfinished {
		if _, found := slices.BinarySearch(names, name); found && err == nil {
			err = b.objects.Abort(ctx, name, id)
		}
	}
	if err != nil {
		return err
	}
	return b.objects.Delete(ctx, names)
}
