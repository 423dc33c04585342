package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// partBytes is the same for all parts but the last, as some stores require. S3 allows
// 10,000 parts, so an object can have 78 GiB.
const partBytes = 8 << 20

// shownBytes of an upload are read back. They cover a sorted file's trailer, which has its name and checksum.
const shownBytes = 64

// Upload writes an object whose size is not known beforehand, from one goroutine. It
// sends one part while the next fills, and an object of one part in one request.
//
// One that fails or is dropped may leave parts behind, just as a crash would. Nothing
// here tidies up: see Unfinished.
type Upload struct {
	ctx    context.Context
	cancel context.CancelFunc
	bucket *Bucket
	name   string

	filling, sent []byte
	bytes         int64
	// The fields below are the sending goroutine's until sending.Wait has returned.
	sending errgroup.Group
	id      string
	parts   []minio.CompletePart
}

// Upload begins an object, and sends nothing yet.
func (b *Bucket) Upload(ctx context.Context, name string) *Upload {
	ctx, cancel := context.WithCancel(ctx)
	return &Upload{ctx: ctx, cancel: cancel, bucket: b, name: name}
}

// Close must always be called. It breaks off an upload that is not finished.
func (u *Upload) Close() { u.cancel() }

// Write implements io.Writer.
func (u *Upload) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(u.filling) == partBytes {
			if err := u.sending.Wait(); err != nil {
				return 0, u.bucket.explain("writing", u.name, err)
			}
			part := u.filling
			u.filling, u.sent = u.sent[:0], part
			u.sending.Go(func() error { return u.send(part) })
		}
		n := min(len(rest), partBytes-len(u.filling))
		if need := len(u.filling) + n; need > cap(u.filling) { // Append would grow in many small steps.
			u.filling = append(make([]byte, 0, min(4*need, partBytes)), u.filling...)
		}
		u.filling, rest = append(u.filling, rest[:n]...), rest[n:]
	}
	u.bytes += int64(len(p))
	return len(p), nil
}

func (u *Upload) send(part []byte) error {
	b := u.bucket
	return b.writes.pass(u.ctx, len(part) >= largeWriteBytes, func(ctx context.Context) (err error) {
		if u.id == "" {
			if u.id, err = b.core.NewMultipartUpload(ctx, b.name, b.prefix+u.name, minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		number := len(u.parts) + 1
		sent, err := raceWrite(ctx, len(part), func(ctx context.Context) (minio.ObjectPart, error) {
			return b.core.PutObjectPart(ctx, b.name, b.prefix+u.name, u.id, number, bytes.NewReader(part), int64(len(part)),
				minio.PutObjectPartOptions{Md5Base64: checksum(part), DisableContentSha256: true})
		})
		u.parts = append(u.parts, minio.CompletePart{PartNumber: number, ETag: sent.ETag})
		return err
	})
}

// Finish returns once the store has the whole object, and has shown its end. Any web server can say 200.
func (u *Upload) Finish() error {
	if err := u.complete(); err != nil || u.bytes == 0 {
		return err
	}
	return u.bucket.ReadBack(u.ctx, u.name, u.bytes, u.filling)
}

// ReadBack fails as a write does, unless an object that has just been stored has that size, and ends as last does.
func (b *Bucket) ReadBack(ctx context.Context, name string, size int64, last []byte) error {
	end := last[max(len(last)-shownBytes, 0):]
	return b.explain("writing", name, b.writes.pass(ctx, small, func(ctx context.Context) error {
		shown, err := b.get(ctx, name, size-int64(len(end)), len(end)+1)
		if err == nil && !bytes.Equal(shown, end) {
			err = errors.New("it has other bytes")
		}
		if err != nil { // Not wrapped: that the object is missing is here a failure of the store.
			return errors.New("the store took the object, but its end could not be read back: " + err.Error())
		}
		return nil
	}))
}

func (u *Upload) complete() error {
	b := u.bucket
	if u.sent == nil {
		return b.explain("writing", u.name, b.writes.pass(u.ctx, len(u.filling) >= largeWriteBytes, func(ctx context.Context) error {
			_, err := b.send(ctx, u.name, u.filling, minio.PutObjectOptions{})
			return err
		}))
	}
	err := u.sending.Wait()
	if err == nil {
		err = u.send(u.filling)
	}
	if err == nil {
		// Some stores copy all the parts now.
		err = b.writes.pass(u.ctx, large, func(ctx context.Context) error {
			_, err := b.core.CompleteMultipartUpload(ctx, b.name, b.prefix+u.name, u.id, u.parts, minio.PutObjectOptions{})
			return err
		})
	}
	return b.explain("writing", u.name, err)
}

// tryParts finishes one upload in parts, and gives up another.
func (b *Bucket) tryParts(ctx context.Context, name string) error {
	part := []byte{'\n'}
	finished, dropped := b.Upload(ctx, name), b.Upload(ctx, name)
	defer finished.Close()
	defer dropped.Close()
	finished.filling, finished.sent, finished.bytes = part, []byte{}, 1 // As if a part had gone before.
	if err := finished.Finish(); err != nil {
		if finished.id != "" {
			_ = b.Abort(ctx, name, finished.id)
		}
		return err
	}
	err := b.explain("writing", name, dropped.send(make([]byte, partBytes))) // No request is larger.
	if dropped.id == "" {
		return err
	}
	return cmp.Or(err, b.Abort(ctx, name, dropped.id))
}

// Unfinished returns the names of the uploads in parts that are under way or were given
// up, by their IDs. No listing shows those, and yet they take room until Abort.
func (b *Bucket) Unfinished(ctx context.Context) (map[string]string, error) {
	names := map[string]string{}
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
		err := b.reads.pass(ctx, large, func(ctx context.Context) (err error) {
			page, err = b.core.ListMultipartUploads(ctx, b.name, b.prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", pageNames)
			return err
		})
		if err != nil {
			return nil, b.explain("listing uploads to", "", err)
		}
		for _, u := range page.Uploads {
			names[u.UploadID] = strings.TrimPrefix(u.Key, b.prefix)
		}
	}
	return names, nil
}

// Abort deletes the parts of an upload, unless it has ended.
func (b *Bucket) Abort(ctx context.Context, name, id string) error {
	return b.explain("giving up", name, b.reads.pass(ctx, large, func(ctx context.Context) error {
		if err := b.core.AbortMultipartUpload(ctx, b.name, b.prefix+name, id); minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
			return err
		}
		return nil
	}))
}
