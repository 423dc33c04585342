package s3

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// readTries bounds the requests for one read that have failed or are under way.
const readTries = 3

// attempt is one of those requests.
type attempt struct {
	*progress
	cancel context.CancelFunc
	data   []byte
	err    error
}

func (a *attempt) arriving() bool { return a.answered.Load() && a.silence() < secondOpinionAfter }

// cancelAfter gives up the attempts that are later than one. An earlier one may be nearly done.
func cancelAfter(tries []*attempt, last int) []*attempt {
	for _, a := range tries[last+1:] {
		a.cancel()
	}
	return tries[:last+1]
}

// ReadAt fills p from an object, with bytes that verify accepts. It calls verify in the
// caller's goroutine. The error is errs.Corrupt if every answer was that the bytes are
// missing, or failed the check.
func (b *Bucket) ReadAt(ctx context.Context, name string, off int64, p []byte, verify func([]byte) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, ended, began, timeout := make(chan *attempt), make(chan struct{}), time.Now(), b.hedge.After(len(p))
	defer close(ended)
	hedge := time.NewTimer(timeout)
	defer hedge.Stop()
	var tries []*attempt
	askAgain := func() {
		a := new(attempt)
		ctx, cancel := context.WithCancel(ctx)
		ctx, a.progress = watched(ctx)
		a.cancel, tries = cancel, append(tries, a)
		hedge.Reset(timeout * time.Duration(len(tries)))
		go func() {
			defer cancel()
			a.data, a.err = b.Get(ctx, name, off, len(p))
			select {
			case answers <- a:
			case <-ended:
			}
		}()
	}

	var doubt error
	for failed := 0; failed < readTries; {
		if i := slices.IndexFunc(tries, (*attempt).arriving); i >= 0 { // Others would only take its bandwidth.
			tries = cancelAfter(tries, i)
			hedge.Reset(timeout)
		} else if failed+len(tries) < readTries {
			askAgain()
		} else {
			hedge.Reset(timeout)
		}
		select {
		case <-hedge.C:
			continue
		case a := <-answers:
			i := slices.Index(tries, a)
			if i < 0 {
				continue
			}
			tries = slices.Delete(tries, i, i+1)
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
