package s3

import (
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// readTries bounds the requests for one read, whether they are slow or fail.
const readTries = 3

// ReadAt fills p from an object, with bytes that verify accepts. It calls verify in the
// caller's goroutine. The error is errs.Corrupt if every answer was that the bytes are
// missing, or failed the check.
func (b *Bucket) ReadAt(ctx context.Context, name string, off int64, p []byte, verify func([]byte) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		data []byte
		err  error
	}
	answers, began, timeout := make(chan answer, readTries), time.Now(), b.hedge.After(len(p))
	hedge := time.NewTimer(timeout)
	defer hedge.Stop()
	asked := 0
	askAgain := func() {
		if asked++; asked <= readTries {
			hedge.Reset(timeout * time.Duration(asked))
			go func() {
				data, err := b.Get(ctx, name, off, len(p))
				answers <- answer{data, err}
			}()
		}
	}

	var doubt error
	askAgain()
	for failed := 0; failed < readTries; askAgain() {
		select {
		case <-hedge.C:
			continue
		case a := <-answers:
			if err = a.err; errs.Is(err, errs.Unreachable) {
				doubt = err
			} else if err == nil && copy(p, a.data) < len(p) {
				err = errs.New(errs.Corrupt, "it is too short")
			} else if err == nil {
				err = verify(p)
			}
		}
		if failed++; err == nil {
			b.hedge.Note(time.Since(began))
			return nil
		}
	}
	if doubt != nil {
		return doubt
	}
	return errs.New(errs.Corrupt, "%s/%s does not yield %d sound bytes at offset %d: %w", b.url, name, len(p), off, err)
}
