// Package s3 is the one seam to S3-compatible object stores. It ends every request that
// stands still, has the store check every byte that it is sent, believes only the store's
// own answers, and keeps callers from queueing behind a store that is away.
//
// An error is errs.NotFound if the store says that it has no such object or no such
// bytes of it, and otherwise errs.Unreachable, even for a write that may yet land.
// So all writes to one name must be of the same bytes, or of bytes that are as good.
package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	// attempts at one request ride out a dropped connection or a "slow down".
	attempts = 3
	// idleConns is as many as a server has reads under way.
	idleConns = 256
	// pageNames is the most that S3 lists or deletes at once.
	pageNames = 1000
	// probeName is written to learn whether the store takes writes. It stays.
	probeName = "probe"
)

// Bucket is the objects under one prefix of a bucket. It is safe for concurrent use.
type Bucket struct {
	url, name string
	prefix    string // Empty, or ends with a slash.
	core      *minio.Core

	// A store that is full or read-only can still be read, so these are apart.
	reads, writes gate
	hedge         backoff.Hedge

	hides atomic.Bool // The last delete only hid its objects, as in a bucket with versioning.
}

// Open takes s3://BUCKET/PREFIX for Amazon's S3, and http(s)://HOST/BUCKET/PREFIX for
// any other. It sends nothing. Keys come from where the AWS tools look for them.
func Open(rawURL string) (*Bucket, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.User != nil || strings.Contains(u.Opaque, "@") || u.RawQuery != "" || u.Fragment != "" { // It is not quoted: it may hold a secret.
		return nil, errs.New(errs.Invalid, "a bucket's URL must be plain: put keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	host, within := u.Host, u.Path
	keys := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	iam := new(credentials.IAM)
	if u.Scheme == "s3" {
		host, within, keys = "s3.amazonaws.com", u.Host+u.Path, append(keys, iam)
	}
	b := &Bucket{url: rawURL}
	b.name, b.prefix, _ = strings.Cut(path.Clean("/" + within)[1:]+"/", "/")
	if !slices.Contains([]string{"s3", "http", "https"}, u.Scheme) || s3utils.CheckValidBucketName(b.name) != nil {
		return nil, errs.New(errs.Invalid, "%q names no bucket: write s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX", rawURL)
	}
	transport, err := minio.DefaultTransport(u.Scheme != "http")
	if err == nil {
		transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = idleConns, 0
		transport.DialContext = (&net.Dialer{Timeout: largeTimeout, Control: limitUnsent}).DialContext
		iam.Client = &http.Client{Transport: transport, Timeout: largeTimeout} // It does not speak to the store.
		b.core, err = minio.NewCore(host, &minio.Options{
			Creds: credentials.NewChainCredentials(keys), Secure: u.Scheme != "http", MaxRetries: attempts,
			Transport: checkedAnswers{notingProgress{transport}, b.name},
		})
	}
	if err != nil {
		return nil, errs.New(errs.Invalid, "bucket %s: %w", rawURL, err)
	}
	b.reads.probe = func(ctx context.Context) error { _, err := b.get(ctx, probeName, 0, 1); return err }
	b.writes.forWrites = true
	b.writes.probe = func(ctx context.Context) error { return b.put(ctx, probeName, []byte{'\n'}) }
	return b, nil
}

func (b *Bucket) String() string { return b.url }

// Try makes every kind of request once, and so finds a wrong name, key or right.
func (b *Bucket) Try(ctx context.Context) error {
	const name = "trial"
	if err := b.Put(ctx, name, []byte{'\n'}); err != nil {
		return err
	}
	if _, err := b.Get(ctx, name, 0, 1); err != nil && !errs.Is(err, errs.NotFound) { // Another may be trying too.
		return err
	}
	if _, err := b.Unfinished(ctx); err != nil {
		return err
	}
	inParts := name + "-" + rand.Text() // Masters that try at once must not end each other's uploads.
	made := []string{name, inParts}
	for _, last := range "52706314" { // Neither the order of their making nor a random one is likely to be that of their names.
		made = append(made, inParts+"-listed/"+string(last))
	}
	err := b.tryListing(ctx, inParts+"-listed/", made[2:])
	if err == nil {
		if err = b.tryParts(ctx, inParts); err != nil {
			err = fmt.Errorf("large files need uploads in parts of %d MiB: %w", partBytes>>20, err)
		}
	}
	if err != nil {
		b.reads.failure.Store(nil) // Or the delete would not be sent.
		_ = b.Delete(ctx, made)
		return err
	}
	// A store that keeps folders may fail to remove one that another master is writing in.
	const deletes = 6
	for i := 1; ; i++ {
		if err := b.Delete(ctx, made); err == nil || i == deletes || backoff.Sleep(ctx, probeEvery) != nil {
			return err
		}
	}
}

// tryListing sees that new objects are listed at once, and in order.
func (b *Bucket) tryListing(ctx context.Context, prefix string, names []string) error {
	if err := parallel.Try(ctx, len(names), names, func(ctx context.Context, name string) error { return b.Put(ctx, name, []byte{'\n'}) }); err != nil {
		return err
	}
	listed, err := b.Page(ctx, prefix, "", pageNames)
	if err == nil && len(listed) != len(names) {
		err = b.explain("listing", prefix, fmt.Errorf("the store lists %d of the %d objects that it has just taken", len(listed), len(names)))
	}
	return err
}

// Refusal returns why writes are being refused without being sent, or nil.
func (b *Bucket) Refusal() error { return b.explain("writing to", "", b.writes.refusal()) }

// Failing reports whether reads, and writes, have failed last time or in the last Probe.
func (b *Bucket) Failing() (reads, writes bool) { return b.reads.failing(), b.writes.failing() }

// Probe reads and writes more than a jumbo frame, side by side, and reports which have failed.
func (b *Bucket) Probe(ctx context.Context) (reads, writes bool) {
	lines := bytes.Repeat([]byte{'\n'}, 9500)
	var reading sync.WaitGroup
	reading.Go(func() {
		reads = b.reads.fails(ctx, func(ctx context.Context) error { _, err := b.get(ctx, probeName, 0, len(lines)); return err })
	})
	writes = b.writes.fails(ctx, func(ctx context.Context) error { return b.put(ctx, probeName, lines) })
	reading.Wait()
	return reads, writes
}

func (b *Bucket) explain(doing, name string, err error) error {
	if err == nil {
		return nil
	}
	kind, advice := errs.Unreachable, ""
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey, minio.InvalidRange:
		kind = errs.NotFound
	case minio.AccessDenied, "InvalidAccessKeyId", "SignatureDoesNotMatch":
		advice = " (check the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or ~/.aws/credentials, and their rights)"
	}
	return errs.New(kind, "%s %s/%s: %w%s", doing, b.url, name, err, advice)
}

// Get returns n bytes of an object, or fewer if it ends first. With an offset of -n they are its last.
func (b *Bucket) Get(ctx context.Context, name string, off int64, n int) (data []byte, err error) {
	err = b.reads.pass(ctx, n >= largeReadBytes, func(ctx context.Context) error {
		data, err = race(ctx, max(b.hedge.After(n), probeEvery), func(ctx context.Context) ([]byte, error) { return b.get(ctx, name, off, n) })
		return err
	})
	return data, b.explain("reading", name, err)
}

func (b *Bucket) get(ctx context.Context, name string, off int64, n int) ([]byte, error) {
	var options minio.GetObjectOptions
	first, last := off, off+int64(n)-1
	if off < 0 {
		first, last = 0, off
	}
	if err := options.SetRange(first, last); err != nil {
		return nil, err
	}
	body, info, _, err := b.core.GetObject(ctx, b.name, b.prefix+name, options)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	data := make([]byte, info.Size)
	_, err = io.ReadFull(body, data)
	return data, err
}

// Put stores a whole object, which appears at once or not at all.
func (b *Bucket) Put(ctx context.Context, name string, data []byte) error {
	return b.explain("writing", name, b.writes.pass(ctx, len(data) >= largeWriteBytes, func(ctx context.Context) error { return b.put(ctx, name, data) }))
}

// PutNew is Put, except that it fails with fs.ErrExist if the object exists and the store has conditional writes.
func (b *Bucket) PutNew(ctx context.Context, name string, data []byte) error {
	var exists error
	err := b.writes.pass(ctx, len(data) >= largeWriteBytes, func(ctx context.Context) error {
		var onlyNew minio.PutObjectOptions
		onlyNew.SetMatchETagExcept("*")
		switch err := b.putWith(ctx, name, data, onlyNew); minio.ToErrorResponse(err).StatusCode {
		case http.StatusPreconditionFailed:
			exists = fs.ErrExist
			return nil
		case http.StatusNotImplemented:
			return b.put(ctx, name, data)
		default:
			return err
		}
	})
	if err != nil {
		return b.explain("writing", name, err)
	}
	return exists
}

func (b *Bucket) put(ctx context.Context, name string, data []byte) error {
	return b.putWith(ctx, name, data, minio.PutObjectOptions{})
}

func (b *Bucket) putWith(ctx context.Context, name string, data []byte, o minio.PutObjectOptions) error {
	tag, err := b.send(ctx, name, data, o)
	if err == nil && tag == "" {
		return errors.New("the answer has no ETag, and so is not the store's: check what is in front of it")
	}
	return err
}

// send returns the object's ETag. A caller that does not read the object back must see that there is one.
func (b *Bucket) send(ctx context.Context, name string, data []byte, o minio.PutObjectOptions) (string, error) {
	o.DisableContentSha256 = true
	stored, err := raceWrite(ctx, len(data), func(ctx context.Context) (minio.UploadInfo, error) {
		return b.core.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), checksum(data), "", o)
	})
	return stored.ETag, err
}

// checksum is an MD5, the only kind that every store checks.
func checksum(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// Object is an entry in a listing.
type Object struct {
	Name  string
	Bytes int64
	// Written is by the store's clock.
	Written time.Time
}

// List yields, in order, the objects whose names come after a string.
func (b *Bucket) List(ctx context.Context, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for {
			page, err := b.Page(ctx, "", after, pageNames)
			if err != nil {
				yield(Object{}, err)
				return
			}
			for _, o := range page {
				if after = o.Name; !yield(o, nil) {
					return
				}
			}
			if len(page) < pageNames {
				return
			}
		}
	}
}

// Delete removes objects. One that is missing is no error. It goes through the gate
// for reads, since deleting is the cure for a store that is too full to take writes.
func (b *Bucket) Delete(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, pageNames) {
		var objects []minio.ObjectInfo
		for _, name := range batch {
			objects = append(objects, minio.ObjectInfo{Key: b.prefix + name})
		}
		err := b.reads.pass(ctx, large, func(ctx context.Context) error {
			results, err := b.core.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
			if err != nil {
				return err
			}
			for result := range results {
				if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
					return result.Err
				}
				if result.Err == nil {
					b.hides.Store(result.DeleteMarker)
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return b.explain("deleting from", "", err)
		}
	}
	return nil
}
